package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge ends a workspace's keys, though the store still has their records. */
@ParameterizedClass
@ValueSource(ints = {1, 4})
class PurgedKeysTest {
  private static final Amounts BOTH = Amounts.of(Map.of("images", 1L, "tokens", 50L));

  private final Rig rig = new Rig();
  private final int ways;

  PurgedKeysTest(int ways) {
    this.ways = ways;
  }

  @BeforeEach
  void liveOnce() {
    rig.put("images", 100);
    rig.put("tokens", 100);
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
  }

  @AfterEach
  void replicasAgree() {
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPurgeKeepsKeysForARetentionThatWasRaised(boolean beforeThePurge) {
    long weekMs = 168 * HOUR_MS;
    rig.retentionMs = beforeThePurge ? weekMs : rig.retentionMs;
    Decide charge = Decide.charge(SHOP, rig.keyIn(ways - 1), BOTH);
    var first = (Answer.Allowed) decide(charge);
    decide(WorkspaceChange.delete(SHOP, true, 1));
    rig.retentionMs = weekMs;
    passHours(168);
    assertThat(decide(charge)).isEqualTo(new Answer.Allowed(first.decidedAtMs(), null, true));

    passHours(28);
    assertThat(decide(charge).status()).isEqualTo(Status.NO_LIMIT);
  }

  @Test
  void aPurgeKeepsTheBillOfAStreamThatExpiresWhenItsRangeReturns() {
    PlansTest.put(rig, new WorkspaceEdit(null, null, null, true, null));
    String key = rig.keyIn(ways - 1);
    decide(Decide.reserve(SHOP, key, tokens(50), HOUR_MS));
    decide(Decide.report(SHOP, key, tokens(7), HOUR_MS));
    decide(WorkspaceChange.delete(SHOP, true, 1));
    rig.pass(1_000);
    Rig.Range away = rig.ranges.getLast();
    away.machine.follow();
    passHours(60);
    away.machine.lead(away);
    rig.pass(5_000);

    passHours(23);
    assertThat(((Answer.Found) decide(Decide.lookup(SHOP, key))).billed()).isEqualTo(tokens(7));
    assertThat(feed()).anyMatch(row -> row.toString().contains(key));

    passHours(4);
    assertThat(decide(Decide.lookup(SHOP, key)).status()).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void anItemisedRefundIsRefusedIfThePurgeWouldTakeItsRowEarly() {
    PlansTest.put(rig, new WorkspaceEdit(null, null, null, true, null));
    String key = rig.keyIn(ways - 1);
    decide(Decide.charge(SHOP, key, BOTH));
    decide(WorkspaceChange.delete(SHOP, true, 1));
    passHours(23);
    // A split workspace may have holds, so its purge takes a day longer.
    assertThat(decide(Decide.refund(SHOP, key, Amounts.NONE)).status())
        .isEqualTo(ways == 1 ? Status.TOO_OLD : Status.REFUNDED);

    rig.put("tokens", 100);
    assertThat(decide(Decide.refund(SHOP, key, Amounts.NONE)).status()).isEqualTo(Status.REFUNDED);
  }

  @Test
  void everyKindOfKeyIsNewInTheNextLife() {
    List<String> keys = List.of(key(), key(), key(), key(), key(), key());
    decide(Decide.charge(SHOP, keys.get(0), BOTH));
    decide(Decide.charge(SHOP, keys.get(1), tokens(101)));
    decide(Decide.release(SHOP, keys.get(2)));
    decide(Decide.record(SHOP, keys.get(3), tokens(1)).by(Party.of("ann")));
    decide(Decide.reserve(SHOP, keys.get(4), BOTH, 1_000));
    decide(Decide.report(SHOP, keys.get(4), BOTH, 1_000));
    decide(Decide.charge(SHOP, keys.get(5), tokens(1)));
    decide(Decide.refund(SHOP, keys.get(5), Amounts.NONE));
    purge();
    rig.put("tokens", 1_000);
    rig.put("images", 1_000);

    for (String key : keys) {
      assertThat(
              List.of(
                  decide(Decide.lookup(SHOP, key)),
                  decide(Decide.refund(SHOP, key, Amounts.NONE)),
                  decide(Decide.finalReport(SHOP, key, BOTH))))
          .extracting(Answer::status)
          .containsOnly(Status.NOT_FOUND);
      Request charge = Decide.charge(SHOP, key, BOTH).by(Party.of("bob"));
      assertThat(((Answer.Allowed) decide(charge)).replayed()).isFalse();
      assertThat(((Answer.Allowed) decide(charge)).replayed()).isTrue();
      assertThat(decide(Decide.refund(SHOP, key, tokens(2))))
          .matches(it -> it instanceof Answer.Refunded refund && !refund.replayed());
    }
    assertThat(rig.usage().used()).isEqualTo(50L * keys.size());
  }

  @Test
  void theChangesOfASignUpAreMadeAgain() {
    LimitSpec monthly = LimitSpec.of("tokens", PeriodKind.MONTH);
    List<Request> signUp =
        List.of(
            WorkspaceChange.put(SHOP, EDIT.itemising(true), 0).withKey("sign-up"),
            new Request.PutLimit(SHOP, "tokens", monthly, 1_000, null, 0).withKey("sign-up"),
            new Request.Grant(SHOP, "tokens", "welcome", 500, Answer.NEVER));
    signUp.forEach(this::decide);
    purge();

    signUp.forEach(this::decide);
    signUp.forEach(this::decide);

    assertThat(rig.usage().limit()).isEqualTo(1_500);
    assertThat(PlansTest.view(rig).itemise()).isTrue();
  }

  @Test
  void aRefundDuringThePurgeIsNoRowOfTheNextLife() {
    String key = key();
    decide(WorkspaceChange.put(SHOP, EDIT.itemising(true), 0));
    decide(Decide.charge(SHOP, key, Amounts.of("images", 7)));
    decide(WorkspaceChange.delete(SHOP, true, 0));
    passHours(23);
    // Release 0.8.0 took such a refund, as a leader does that need not keep its row.
    rig.retentionMs = 0;
    assertThat(decide(Decide.refund(SHOP, key, Amounts.NONE)).status()).isEqualTo(Status.REFUNDED);
    rig.retentionMs = 24 * HOUR_MS;
    assertThat(feed()).extracting(FeedRow::type).contains(FeedRow.Type.REFUNDED);
    awaitTheEnd();

    rig.put("tokens", 100);

    assertThat(feed()).isEmpty();
  }

  @Test
  void aReaderIsToldOfRowsThatThePurgeEndedBeforeItCameBack() {
    decide(WorkspaceChange.put(SHOP, EDIT.itemising(true), 0));
    String cursor = ((FeedPage) decide(ReadFeed.of(FeedSelection.ALL, null, 10))).nextCursor();
    decide(Decide.charge(SHOP, key(), BOTH));
    purge();

    Answer answer = decide(ReadFeed.of(FeedSelection.ALL, cursor, 10));
    while (answer instanceof FeedPage page && page.hasMore()) {
      answer = decide(ReadFeed.of(FeedSelection.ALL, page.nextCursor(), 10));
    }
    assertThat(answer.status()).isEqualTo(Status.TOO_OLD);
  }

  @Test
  void whatACallGotLateInThePurgeStaysTrueForTheRetention() {
    decide(WorkspaceChange.delete(SHOP, true, 0));
    passHours(ways == 1 ? 24 : 49);
    Decide late = Decide.charge(SHOP, key(), tokens(1));
    Request again = WorkspaceChange.delete(SHOP, true, 0).withKey("again");
    decide(late.asFinishOnly());
    decide(again);
    awaitTheEnd();

    rig.put("tokens", 100);
    decide(again);

    assertThat(decide(late).status()).isEqualTo(Status.VOIDED);
    assertThat(rig.charge(key(), 1).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aPurgeThatIsCalledOffEndsNoKey() {
    String key = key();
    rig.charge(key, 5);
    decide(WorkspaceChange.delete(SHOP, true, 0));
    passHours(24);
    rig.put("tokens", 100);
    passHours(3);

    assertThat(((Answer.Allowed) rig.charge(key, 5)).replayed()).isTrue();
  }

  @Test
  void aPurgeOfPeriodsThatEndedBefore1970LeavesAnImageThatCanBeRead() {
    rig.zones = ZoneId::of;
    LimitSpec ages =
        LimitSpec.of("tokens", PeriodKind.YEAR)
            .withEvery(1_000)
            .withPer(Per.SUBJECT)
            .withCalendar("Europe/Paris", rig.millis() + HOUR_MS);
    decide(new Request.PutLimit(SHOP, "users", ages, 1, null, 0));
    decide(new ReadSubject(SHOP, Party.of("ann"), null));
    purge();

    rig.ranges.forEach(range -> range.changeLeader(true));

    assertThat(rig.put("tokens", 1).status()).isEqualTo(Status.OK);
  }

  private String key() {
    return rig.keyIn(ways - 1);
  }

  private Answer decide(Request request) {
    return PlansTest.decided(rig, request);
  }

  private void purge() {
    decide(WorkspaceChange.delete(SHOP, true, 0));
    awaitTheEnd();
  }

  private void awaitTheEnd() {
    for (int hours = 0;
        decide(new Request.ReadUsage(SHOP, null, true)).status() == Status.OK;
        hours++) {
      assertThat(hours).isLessThan(60);
      passHours(1);
    }
    passHours(1);
  }

  private void passHours(int hours) {
    for (int i = 0; i < hours; i++) {
      rig.skipTo(rig.millis() + HOUR_MS);
      rig.pass(400);
    }
  }

  private List<FeedRow> feed() {
    rig.pass(200);
    List<FeedRow> rows = new ArrayList<>();
    String cursor = null;
    for (boolean hasMore = true; hasMore; ) {
      FeedPage page = (FeedPage) rig.ask(ReadFeed.of(FeedSelection.ALL, cursor, 100));
      rows.addAll(page.rows());
      cursor = page.nextCursor();
      hasMore = page.hasMore();
    }
    return rows;
  }
}
