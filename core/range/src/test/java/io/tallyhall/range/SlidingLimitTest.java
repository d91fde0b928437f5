package io.tallyhall.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sliding windows, for a workspace in one range or several, and for each subject. */
class SlidingLimitTest {
  private static final LimitSpec SECOND = LimitSpec.of("tokens", PeriodKind.SECOND);
  private static final Party ANN = Party.of("ann");

  private Rig rig = new Rig();
  private int keys;

  private void start(Per per, int ways, long size) {
    rig = Rig.withLimit(Rules.MAX_AMOUNT, ways);
    rig.ask(new Request.PutLimit(Rig.SHOP, "rate", SECOND.withPer(per), size, null, 0));
    rig.ask(new Request.DeleteLimit(Rig.SHOP, "tokens", null, 0));
  }

  private Answer charge(long amount) {
    return rig.ask(Request.Decide.charge(Rig.SHOP, "charge" + ++keys, Rig.tokens(amount)).by(ANN));
  }

  private LimitUsage usage(Per per) {
    Request read =
        per == Per.WORKSPACE
            ? new Request.ReadUsage(Rig.SHOP, null)
            : new ReadSubject(Rig.SHOP, ANN, null);
    return ((Answer.Usage) rig.ask(read)).limits().getFirst();
  }

  @ParameterizedTest
  @CsvSource({"WORKSPACE, 1", "WORKSPACE, 32", "SUBJECT, 4"})
  void noSpanAdmitsMoreThanTheLimitAndLittleIsWasted(Per per, int ways) {
    start(per, ways, 20);
    List<Long> admittedMs = new ArrayList<>();
    while (admittedMs.size() <= 100) {
      if (charge(1) instanceof Answer.Allowed allowed) {
        admittedMs.add(allowed.decidedAtMs());
      } else {
        rig.pass(20);
      }
    }
    for (int i = 20; i < admittedMs.size(); i++) {
      assertThat(admittedMs.get(i) - admittedMs.get(i - 20)).isBetween(1_001L, 1_100L);
    }
    rig.assertSound();
  }

  @ParameterizedTest
  @CsvSource({"WORKSPACE, 1", "WORKSPACE, 4", "SUBJECT, 4"})
  void aHoldCountsWhileOpenAndItsWorkForAWindowAfterwards(Per per, int ways) {
    start(per, ways, 10);
    for (long work : List.of(4L, 10L, 25L)) {
      String key = rig.keyIn(ways - 1);
      rig.ask(Request.Decide.reserve(Rig.SHOP, key, Rig.tokens(10), 60_000).by(ANN));
      rig.pass(3_000);
      assertThat(charge(1).status()).isEqualTo(Status.DENIED);
      var committed =
          (Answer.Committed) rig.ask(Request.Decide.commit(Rig.SHOP, key, Rig.tokens(work)));
      assertThat(committed.shortfall().get("tokens")).isEqualTo(Math.max(0, work - 10));
      rig.ranges.forEach(range -> range.changeLeader(true));
      LimitUsage row = usage(per);
      assertThat(List.of(row.inWindow(), row.used(), row.held(), row.overage()))
          .containsExactly(work, 0L, 0L, 0L);
      assertThat(charge(7).status()).isEqualTo(Status.DENIED);
      rig.pass(1_100);
      assertThat(usage(per).remaining()).isEqualTo(10);
    }
    rig.assertSound();
  }

  @ParameterizedTest
  @CsvSource({
    "WORKSPACE, 1, 4",
    "WORKSPACE, 4, 4",
    "WORKSPACE, 4, 8",
    "SUBJECT, 4, 4",
    "SUBJECT, 4, 8"
  })
  void reportedWorkLeavesAWindowAfterTheExpiryHoweverLateThatIsApplied(
      Per per, int ways, long work) {
    start(per, ways, 10);
    String key = rig.keyIn(ways - 1);
    rig.ask(Request.Decide.reserve(Rig.SHOP, key, Rig.tokens(5), 500).by(ANN));
    assertThat(rig.ask(Request.Decide.report(Rig.SHOP, key, Rig.tokens(work), 1)))
        .isInstanceOf(Answer.Reported.class);
    rig.skipTo(Rig.START_MS + 3_600_000);
    rig.pass(300);
    assertThat(usage(per).remaining()).isEqualTo(10);
    rig.assertSound();
  }

  @ParameterizedTest
  @CsvSource({"WORKSPACE, 4", "SUBJECT, 4"})
  void itsWorkMayAddUpToAnyAmount(Per per, int ways) {
    start(per, ways, Rules.MAX_AMOUNT);
    for (int i = 0; i < 5; i++) {
      assertThat(charge(Rules.MAX_AMOUNT).status()).isEqualTo(Status.ALLOWED);
      rig.ask(Request.Decide.record(Rig.SHOP, "r" + i, Rig.tokens(Rules.MAX_AMOUNT)).by(ANN));
      assertThat(charge(1).status()).isEqualTo(Status.DENIED);
      rig.pass(1_100);
    }
    rig.assertSound();
  }

  @Test
  void neitherNewKindTakesGrantsAndAConcurrentOneTakesNoCharge() {
    start(Per.WORKSPACE, 4, 10);
    assertThat(charge(1).status()).isEqualTo(Status.ALLOWED);
    rig.ask(
        new Request.PutLimit(
            Rig.SHOP, "streams", LimitSpec.of("tokens", PeriodKind.CONCURRENT), 5, null, 0));
    for (String name : List.of("rate", "streams")) {
      assertThat(rig.ask(new Request.Grant(Rig.SHOP, name, "g", 1)).status())
          .isEqualTo(Status.INVALID);
    }
    keys = 0;
    assertThat(charge(1).status()).isEqualTo(Status.ALLOWED);
    for (int range = 0; range < 4; range++) {
      assertThat(rig.charge(rig.keyIn(range), 1).status()).isEqualTo(Status.INVALID);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSubjectsWorkCountsFromItsClaimHoweverLateTheVerdictIsCopied(boolean endsAHold) {
    start(Per.SUBJECT, 4, 10);
    // With this limit, every request is a claim.
    LimitSpec daily = LimitSpec.of("tokens", PeriodKind.DAY).withSliding(true);
    rig.ask(new Request.PutLimit(Rig.SHOP, "whole", daily, 100, null, 0));
    String key = SubjectKey.of(ANN, "k");
    if (endsAHold) {
      rig.ask(Request.Decide.reserve(Rig.SHOP, key, Rig.tokens(5), 60_000).by(ANN));
    }
    rig.delivers = _ -> false;
    List<Answer> slow =
        rig.send(
            endsAHold
                ? Request.Decide.commit(Rig.SHOP, key, Rig.tokens(4))
                : Request.Decide.charge(Rig.SHOP, key, Rig.tokens(4)).by(ANN));
    rig.pass(400);
    rig.delivers = _ -> true;
    assertThat(rig.await(slow).status()).isIn(Status.ALLOWED, Status.COMMITTED);
    rig.pass(700);

    assertThat(usage(Per.SUBJECT).remaining()).isEqualTo(10);
  }

  @Test
  void aRefundGivesNothingBack() {
    start(Per.WORKSPACE, 4, 10);
    String key = rig.keyIn(3);
    rig.charge(key, 10);
    assertThat(rig.ask(Request.Decide.refund(Rig.SHOP, key, Rig.tokens(10))).status())
        .isEqualTo(Status.REFUNDED);
    assertThat(usage(Per.WORKSPACE).limit()).isEqualTo(10);
    rig.assertSound();
  }

  @Test
  void aSlowClaimIsNotAdmittedWithinAWindowOfWorkThatHasLeftSince() {
    start(Per.WORKSPACE, 4, 10);
    var first = (Answer.Allowed) rig.charge(rig.keyIn(3), 10);
    rig.pass(990);
    rig.delivers = _ -> false;
    List<Answer> slow = rig.send(Request.Decide.charge(Rig.SHOP, rig.keyIn(3), Rig.tokens(10)));
    rig.settle();
    rig.pass(120);
    rig.delivers = _ -> true;
    assertThat(((Answer.Allowed) rig.await(slow)).decidedAtMs())
        .isGreaterThan(first.decidedAtMs() + 1_000);
  }

  /** A claim that is held back is dated like one from a range whose time lags. */
  @ParameterizedTest
  @CsvSource({"2, 0, DENIED", "70, 0, DENIED", "71, 10, ALLOWED"})
  void whatAReadSaysRemainsIsNotDeniedWhereTheTimeLags(long lagMs, long remaining, Status next) {
    start(Per.WORKSPACE, 4, 10);
    var first = (Answer.Allowed) rig.charge(rig.keyIn(3), 10);
    long lastMs = (first.decidedAtMs() / 20 + 1) * 20 + 999;
    rig.pass(lastMs - rig.millis());
    List<Rig.SentMessage> claims = new ArrayList<>();
    rig.delivers = message -> !claims.add(message);
    List<Answer> lagging = rig.send(Request.Decide.charge(Rig.SHOP, rig.keyIn(3), Rig.tokens(1)));
    rig.settle();
    rig.skipTo(lastMs + lagMs);
    rig.delivers = _ -> true;

    assertThat(usage(Per.WORKSPACE).remaining()).isEqualTo(remaining);
    claims.forEach(rig::deliver);
    assertThat(rig.await(lagging).status()).isEqualTo(next);
  }
}
