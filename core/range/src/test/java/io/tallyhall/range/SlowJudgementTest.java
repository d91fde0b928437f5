package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.replication.LedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A split workspace whose budget is mostly held, while some of its ranges are slow to answer. */
class SlowJudgementTest {
  private final Rig rig = Rig.withLimit(1_000, 4, 5);

  @AfterEach
  void replicasAgreeAndBudgetIsConserved() {
    rig.assertSound();
  }

  @Test
  void anOverdueHoldHoldsUpOnlyTheDenialsThatItCouldChange() {
    rig.reserve(rig.keyIn(1), 900, 600_000);
    rig.reserve(rig.keyIn(3), 1, 500);
    assertThat(rig.charge(rig.keyIn(2), 500).status()).isEqualTo(Status.DENIED);
    rig.ranges.get(3).frozen = true;
    rig.skipTo(rig.millis() + 1_500);

    assertThat(rig.charge(rig.keyIn(2), 101).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge(rig.keyIn(2), 100).status()).isEqualTo(Status.BUSY);
  }

  @Test
  void aCommitThatCameInTimeIsBilledHoweverLateItIsJudged() {
    rig.reserve(rig.keyIn(1), 900, 600_000);
    Decide commit = Decide.commit(SHOP, rig.keyIn(2), tokens(500));
    rig.reserve(commit.key(), 1, 1_000);
    rig.ranges.get(3).changeLeader(true);
    rig.ranges.getFirst().changeLeader(true);
    rig.ranges.get(3).frozen = true;
    assertThat(rig.ask(commit).status()).isEqualTo(Status.UNKNOWN);
    rig.pass(5_000);
    rig.ranges.get(3).frozen = false;
    rig.pass(1_000);

    assertThat(rig.ask(commit)).isEqualTo(new Answer.Committed(tokens(100), tokens(400), true));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aWaitingCommitOutlivesItsLeader(int range) {
    Decide commit = commitThatCannotBeJudged(range);
    assertThat(rig.ask(commit).status()).isEqualTo(Status.UNKNOWN);
    rig.ranges.get(range).changeLeader(true);
    assertBilledOnceJudged(commit);
  }

  @Test
  void resendsOfAWaitingCommitDoNotKeepANewLeaderFromIt() {
    Decide commit = commitThatCannotBeJudged(2);
    rig.delivers = _ -> false;
    rig.send(commit);
    rig.settle();
    rig.ranges.get(2).changeLeader(true);
    List<List<Answer>> resends = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      resends.add(rig.send(commit));
      rig.pass(100);
      rig.delivers = _ -> true;
      rig.ranges.get(3).frozen = i < 10;
    }

    assertThat(resends.getLast())
        .containsExactly(new Answer.Committed(tokens(100), tokens(400), true));
  }

  @Test
  void aWaitingCommitIsInDoubtOnceItsLeaderIsGone() {
    Decide commit = commitThatCannotBeJudged(2);
    List<Answer> first = rig.send(commit);
    rig.settle();
    rig.ranges.get(2).changeLeader(true);
    assertThat(rig.await(first).status()).isEqualTo(Status.UNKNOWN);
    assertBilledOnceJudged(commit);
  }

  @Test
  void aCommitThatASplitKeepsBackOutlivesItsLeader() {
    rig.reserve(rig.keyIn(1), 900, 600_000);
    Decide commit = Decide.commit(SHOP, rig.keyIn(2), tokens(5));
    rig.reserve(commit.key(), 10, 1_000);
    assertThat(rig.charge(rig.keyIn(2), 500).status()).isEqualTo(Status.DENIED);
    rig.delivers = _ -> false;
    rig.charge(rig.keyIn(2), 1);
    assertThat(rig.ranges.get(2).machine.mayLogSplit()).isFalse();
    rig.send(commit);
    rig.settle();
    rig.ranges.get(2).changeLeader(true);
    rig.skipTo(rig.millis() + 5_000);
    rig.delivers = _ -> true;
    rig.pass(1_000);
    assertThat(rig.ask(commit)).isEqualTo(new Answer.Committed(tokens(5), Amounts.NONE, true));
  }

  @Test
  void aWaitingCommitMovesWithItsHoldInASplit() {
    Decide commit;
    do {
      commit = Decide.commit(SHOP, rig.keyIn(0), tokens(500));
    } while (commit.position().keyHigh() < rig.ranges.getFirst().bounds.last().keyHigh() / 2);
    rig.reserve(commit.key(), 1, 3_000);
    holdMostWhereNoCensusReaches();
    List<Answer> first = rig.send(commit);
    rig.settle();
    assertThat(rig.ranges.getFirst().machine.mayLogSplit()).isTrue();
    rig.split(2);
    assertThat(rig.await(first).status()).isEqualTo(Status.UNKNOWN);
    assertBilledOnceJudged(commit);
  }

  private Decide commitThatCannotBeJudged(int range) {
    Decide commit = Decide.commit(SHOP, rig.keyIn(range), tokens(500));
    rig.reserve(commit.key(), 1, 1_000);
    holdMostWhereNoCensusReaches();
    return commit;
  }

  private void holdMostWhereNoCensusReaches() {
    rig.reserve(rig.keyIn(1), 900, 600_000);
    rig.ranges.get(3).changeLeader(true);
    rig.ranges.getFirst().changeLeader(true);
    rig.ranges.get(3).frozen = true;
  }

  private void assertBilledOnceJudged(Decide commit) {
    rig.pass(5_000);
    rig.ranges.get(3).frozen = false;
    rig.pass(1_000);
    assertThat(rig.ask(commit)).isEqualTo(new Answer.Committed(tokens(100), tokens(400), true));
  }

  @Test
  void callsThatLookAtAHoldDoNotHoldUpItsCommit() {
    String key = rig.keyIn(2);
    rig.reserve(key, 10, 1_000);
    for (int i = 0; i < 50; i++) {
      rig.send(Decide.lookup(SHOP, key));
    }
    List<Answer> commit = rig.send(Decide.commit(SHOP, key, tokens(10)));
    rig.skipTo(rig.millis() + 2_000);

    assertThat(rig.await(commit).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void aHolderWithPendingClaimsStartsFewCallsInATurnAndCountsThem() {
    Bounds holder = rig.ranges.get(2).bounds;
    rig.delivers = message -> !ClaimsTest.isVerdicts(message);
    List<Decide> calls =
        IntStream.range(0, 9_999)
            .mapToObj(i -> Decide.charge(SHOP, "k" + i, tokens(900)))
            .filter(call -> holder.contains(call.position()))
            .limit(1_001)
            .toList();
    rig.send(calls.getFirst());
    rig.settle();

    calls.stream()
        .skip(1)
        .forEach(
            call ->
                rig.service.attempt(
                    RangeAttempt.of(call, call.position(), Long.MAX_VALUE, _ -> {})));

    LedRange led = rig.service.led(rig.ranges.get(2).id);
    double claims = led.takeClaims();
    for (int turn = 0; turn < 10; turn++) {
      rig.step();
      double inTurn = led.takeClaims();
      assertThat(inTurn).as("a third of a turn's 2,048 starts").isLessThanOrEqualTo(683);
      claims += inTurn;
    }
    assertThat(claims).isEqualTo(calls.size());
  }

  @Test
  void aCallThatWaitsForItsKeyIsCountedOnce() {
    String key = rig.keyIn(2);
    for (int i = 0; i < 50; i++) {
      rig.send(Decide.lookup(SHOP, key));
    }
    rig.settle();

    assertThat(rig.service.led(rig.ranges.get(2).id))
        .extracting(led -> led.takeRequests())
        .isEqualTo(50L);
  }

  @Test
  void aCheckDoesNotAddHoldsThatWereNeverOpenTogether() {
    String first = rig.keyIn(1);
    rig.reserve(first, 100, 60_000);
    rig.pass(5_000);
    Position last = rig.ranges.get(3).bounds.first();
    rig.delivers = message -> !message.to().equals(last);
    List<Answer> check = rig.send(Decide.check(SHOP, tokens(900)));
    rig.settle();
    rig.ask(Decide.release(SHOP, first));
    assertThat(rig.reserve(rig.keyIn(3), 100, 60_000).status()).isEqualTo(Status.ALLOWED);
    rig.delivers = _ -> true;

    assertThat(rig.await(check).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.ask(Decide.check(SHOP, tokens(901))).status()).isEqualTo(Status.DENIED);
  }

  @Test
  void aCheckDoesNotAllowWhatFittedAtNoInstant() {
    String first = rig.keyIn(3);
    rig.reserve(first, 100, 60_000);
    rig.pass(5_000);
    Position last = rig.ranges.get(3).bounds.first();
    rig.delivers = message -> !message.to().equals(last);
    List<Answer> check = rig.send(Decide.check(SHOP, tokens(901)));
    rig.settle();
    assertThat(rig.reserve(rig.keyIn(1), 100, 60_000).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.ask(Decide.release(SHOP, first)).status()).isEqualTo(Status.RELEASED);
    rig.delivers = _ -> true;

    assertThat(rig.await(check).status()).isEqualTo(Status.DENIED);
  }

  @Test
  void aLateVerdictIsRememberedFromItsCopyAndKeepsItsTime() {
    String key = rig.keyIn(2);
    long claimedAtMs = rig.millis();
    rig.charge(rig.keyIn(1), 900);
    rig.delivers = _ -> false;
    assertThat(rig.charge(key, 50).status()).isEqualTo(Status.UNKNOWN);
    rig.skipTo(rig.millis() + 26 * 3_600_000L);
    long healedAtMs = rig.millis();
    rig.delivers = _ -> true;
    rig.pass(200);

    assertThat(rig.charge(key, 50)).isEqualTo(new Answer.Allowed(claimedAtMs, null, true));
    assertThat(rig.storedAtMs(key)).isGreaterThanOrEqualTo(healedAtMs);
  }

  @Test
  void aNewHomeAsksTheHoldersInItsRoutesAtOnce() {
    Rig wide = Rig.withLimit(1_000_000, 32, 5);
    wide.routes =
        position ->
            wide.ranges.stream()
                .filter(range -> range.bounds.contains(position))
                .map(range -> new Route(range.id, range.bounds, 0, 0, null, List.of()))
                .findAny()
                .orElseThrow();
    wide.ranges.getFirst().changeLeader(true);
    List<Answer> read = wide.send(new Request.ReadUsage(SHOP, null));
    for (int step = 0; step < 20; step++) {
      wide.step();
    }

    assertThat(read).extracting(Answer::status).containsExactly(Status.OK);
  }

  @Test
  void aSplitThatWasPutOffKeepsClaimsBackForLongerNextTime() {
    Rig.Range holder = rig.ranges.get(2);
    rig.delivers = _ -> false;
    rig.charge(rig.keyIn(2), 900);
    assertThat(holder.machine.mayLogSplit()).isFalse();
    rig.pass(510);
    assertThat(holder.machine.mayLogSplit()).isFalse();
    rig.pass(150);

    assertThat(rig.service.led(holder.id)).matches(led -> led.isDrainingForSplit());
  }

  @Test
  void censusesEndAfterAnAwaitedLimitIsDeleted() {
    rig.put("other", 10);
    rig.reserve(rig.keyIn(1), 1_000, 600_000);
    rig.ranges.getFirst().changeLeader(true);
    rig.ranges.get(3).frozen = true;
    assertThat(rig.charge(rig.keyIn(2), 1).status()).isEqualTo(Status.BUSY);
    rig.send(new Request.DeleteLimit(SHOP, "tokens", null, 0, ""));
    rig.pass(5_000);
    rig.ranges.get(3).frozen = false;
    rig.pass(5_000);
    int logged = rig.entriesLogged;
    rig.pass(1_000);

    assertThat(rig.entriesLogged).isEqualTo(logged);
  }

  @Test
  void aHoldEndsInAPeriodThatHomeHasForgotten() {
    Rig aged = new Rig(5);
    aged.ask(
        new Request.PutLimit(
            SHOP, "tokens", LimitSpec.of("tokens", PeriodKind.MINUTE), 1_000, null, 0));
    aged.split(2);
    aged.settle();
    aged.reserve(aged.keyIn(1), 900, 86_000_000);
    assertThat(aged.charge(aged.keyIn(1), 500).status()).isEqualTo(Status.DENIED);
    aged.delivers = _ -> false;
    for (int minute = 0; minute < 50; minute++) {
      aged.skipTo(aged.millis() + (minute < 49 ? 60_000 : 26 * 3_600_000));
      aged.charge(aged.keyIn(0), 1);
    }
    aged.delivers = message -> message.message()[1] >= 2; // Claims and verdicts, but no census.
    aged.pass(100);

    assertThat(((RangeMachine) aged.ranges.get(1).machine).openHolds()).isZero();
  }
}
