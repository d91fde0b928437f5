package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HistorySum;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home that absorbs its slices. */
class MergeTest {
  private final Rig rig = Rig.withLimit(1_000, 2);
  private final List<Rig.SentMessage> sent = new ArrayList<>();

  @AfterEach
  void nothingIsMadeOrLost() {
    rig.assertSound();
  }

  @Test
  void keysHoldsAndUsageOutlastEachMerge() {
    rig.split(2);
    rig.settle();
    rig.ranges.sort(Comparator.comparing(range -> range.bounds.first()));
    List<String> charged = List.of(rig.keyIn(0), rig.keyIn(1), rig.keyIn(2));
    List<String> held = List.of(rig.keyIn(0), rig.keyIn(1), rig.keyIn(2));
    charged.forEach(key -> rig.charge(key, 10));
    held.forEach(key -> rig.reserve(key, 100, 60_000));

    while (rig.ranges.size() > 1) {
      rig.merge();
      rig.assertSound();
      charged.forEach(key -> rig.charge(key, 10));
      assertThat(rig.usage())
          .extracting(LimitUsage::used, LimitUsage::held)
          .containsExactly(30L, 300L);
    }

    held.forEach(key -> rig.ask(Request.Decide.commit(SHOP, key, tokens(20))));
    assertExactlyFree(910);
  }

  @Test
  void aGiftInTransitArrivesOnceThoughTheCutIsMadeAgain() {
    rig.delivers = mail -> mail.to().keyHigh() == 0 || !sent.add(mail);
    rig.charge(rig.keyIn(1), 240);
    rig.pass(300);
    assertThat(rig.balance(0).sent()).isGreaterThan(rig.balance(1).received());

    mergeSplitAndRepeatAllMessages();

    assertExactlyFree(760);
  }

  @Test
  void lateClaimsAndReturnsOfAnAbsorbedHolderCountForNothing() {
    rig.delivers = sent::add;
    rig.charge(rig.keyIn(1), 400);
    assertThat(rig.charge(rig.keyIn(0), 590).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.balance(1).sent()).isPositive();
    rig.pass(5_000);

    mergeSplitAndRepeatAllMessages();

    assertExactlyFree(10);
  }

  @Test
  void aLateClaimOfAnAbsorbedHolderIsNotPaidThoughThereIsRoom() {
    rig.delivers = sent::add;
    rig.charge(rig.keyIn(1), 400);

    mergeSplitAndRepeatAllMessages();

    assertExactlyFree(600);
  }

  @Test
  void aRangeWithAPendingClaimIsNotSealed() {
    rig.delivers = _ -> false;
    rig.send(Request.Decide.charge(SHOP, rig.keyIn(1), tokens(400)));
    rig.settle();

    assertThat(rig.ranges.getLast().machine.mayLogSplit()).isFalse();
  }

  @Test
  void onlyHomeAbsorbsAHolder() {
    rig.split(2);
    rig.settle();
    rig.ranges.sort(Comparator.comparing(range -> range.bounds.first()));

    assertThat(rig.ranges.get(1).machine.mayAbsorb(rig.ranges.get(2).machine)).isFalse();
  }

  @Test
  void overageOfASliceIsRepaidByWhatItsHoldGivesBackAfterTheMerge() {
    String hold = rig.keyIn(1);
    rig.reserve(hold, 900, 60_000);
    rig.ask(Request.Decide.record(SHOP, rig.keyIn(1), tokens(300)));
    assertThat(rig.usage().overage()).isEqualTo(200);

    rig.merge();
    rig.ask(Request.Decide.release(SHOP, hold));

    assertThat(rig.usage().overage()).isZero();
    assertExactlyFree(700);
  }

  @Test
  void aCutThatTheSliceHadNotHeardOfBindsAfterTheMerge() {
    rig.delivers = _ -> false;
    rig.put("tokens", 100);

    rig.merge();

    assertExactlyFree(100);
  }

  @Test
  void aRefundCountsOnlyOnTheLimitsThatItsOwnHolderKnew() {
    rig.pass(100);
    rig.delivers = _ -> false;
    rig.send(
        new Request.PutLimit(SHOP, "new", LimitSpec.of("tokens", PeriodKind.DAY), 50, null, 7));
    rig.pass(100);
    String atHome = rig.keyIn(0);
    String inSlice = rig.keyIn(1);
    rig.charge(atHome, 3);
    rig.charge(inSlice, 10);
    rig.pass(100);

    rig.merge();
    rig.pass(100);
    rig.ask(Request.Decide.refund(SHOP, atHome, Amounts.NONE));
    rig.ask(Request.Decide.refund(SHOP, inSlice, Amounts.NONE));

    assertThat(((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, null))).limits())
        .extracting(LimitUsage::name, LimitUsage::limit)
        .containsExactlyInAnyOrder(tuple("new", 53L), tuple("tokens", 1_013L));
  }

  @Test
  void everySubjectKeepsItsUsage() {
    LimitSpec each = LimitSpec.of("tokens", PeriodKind.DAY).withPer(Per.SUBJECT);
    rig.ask(new Request.PutLimit(SHOP, "each", each, 10, null, 7));
    List<String> users = List.of("ann", "bo", "cy", "di", "ed", "flo");
    users.forEach(user -> assertThat(chargeBy(user, 9)).isEqualTo(Status.ALLOWED));

    rig.merge();

    users.forEach(user -> assertThat(chargeBy(user, 2)).isEqualTo(Status.DENIED));
    users.forEach(user -> assertThat(chargeBy(user, 1)).isEqualTo(Status.ALLOWED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHistoryThatIsReadAcrossAMergeCountsEachChargeOnce(boolean splitsAgain) {
    rig.ask(WorkspaceChange.put(SHOP, WorkspaceEdit.NONE.itemising(true), 1));
    rig.charge(rig.keyIn(0), 3);
    rig.charge(rig.keyIn(1), 10);
    HistorySum sum = new HistorySum();
    ReadHistory read = new ReadHistory(SHOP, ReadHistory.Step.DAY, List.of());
    read = sum.add(read, (HistoryPage) rig.ask(read));

    rig.merge();
    if (splitsAgain) {
      rig.split(2);
      rig.settle();
    }
    while (read != null) {
      read = sum.add(read, (HistoryPage) rig.ask(read));
    }

    assertThat(sum.total().rows())
        .extracting(HistoryPage.Row::amounts)
        .containsExactly(Map.of("tokens", 13L));
  }

  @Test
  void aThresholdThatTheSliceHadReachedIsToldAfterTheMerge() {
    List<Alert> told = new ArrayList<>();
    rig.receiver = (alert, taken) -> taken.accept(told.add(alert));
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MONTH).withAlertAt(10);
    rig.ask(new Request.PutLimit(SHOP, "tokens", spec, 1_000, null, 7));
    rig.delivers = _ -> false;
    rig.charge(rig.keyIn(1), 100);

    rig.merge();
    rig.pass(10_000);

    assertThat(told).extracting(Alert::type).containsExactly(Alert.Type.THRESHOLD);
  }

  private void mergeSplitAndRepeatAllMessages() {
    rig.delivers = _ -> true;
    rig.merge();
    rig.split(2);
    rig.settle();
    sent.forEach(rig::deliver);
    rig.pass(1_000);
  }

  private Status chargeBy(String user, long amount) {
    return rig.ask(
            Request.Decide.charge(SHOP, user + amount, tokens(amount)).by(Party.of(user, null)))
        .status();
  }

  private void assertExactlyFree(long amount) {
    assertThat(rig.charge("too much", amount + 1).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge("the rest", amount).status()).isEqualTo(Status.ALLOWED);
  }
}
