package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecidingTest {
  private final Rig rig = Rig.withLimit(100, 1);

  @Test
  void aKeyAndItsHedgeThatBothWaitForTheDiskChargeOnce() {
    rig.slowDisk = true;
    List<Answer> original = rig.send(Decide.charge(SHOP, "a", tokens(10)));
    List<Answer> hedge = rig.send(Decide.charge(SHOP, "a", tokens(10)));
    rig.slowDisk = false;
    rig.diskReads.forEach(Runnable::run);

    assertThat(rig.await(original)).isEqualTo(new Answer.Allowed(rig.millis(), null, false));
    assertThat(rig.await(hedge)).isEqualTo(new Answer.Allowed(rig.millis(), null, true));
    assertThat(rig.usage().used()).isEqualTo(10);
  }

  @Test
  void aLookUpFromAnEarlierTermIsNotTrusted() {
    rig.slowDisk = true;
    List<Answer> stale = rig.send(Decide.charge(SHOP, "a", tokens(10)));
    rig.slowDisk = false;
    rig.ranges.getFirst().changeLeader(true);
    rig.charge("a", 10);
    rig.diskReads.forEach(Runnable::run);

    assertThat(((Answer.Allowed) rig.await(stale)).replayed()).isTrue();
    assertThat(rig.usage().used()).isEqualTo(10);
  }

  @Test
  void aLookUpFromBeforeASplitIsNotTrusted() {
    String key = Rig.withLimit(100, 2).keyIn(1);
    rig.slowDisk = true;
    List<Answer> stale = rig.send(Decide.charge(SHOP, key, tokens(10)));
    rig.slowDisk = false;
    rig.split(2);
    rig.settle();
    rig.charge(key, 10);
    rig.diskReads.forEach(Runnable::run);

    assertThat(((Answer.Allowed) rig.await(stale)).replayed()).isTrue();
    assertThat(rig.usage().used()).isEqualTo(10);
  }

  @Test
  void aResendThatOvertakesASplitChargesOnce() {
    String key = Rig.withLimit(100, 2).keyIn(1);
    rig.split(2);
    List<Answer> behindTheSplit = rig.send(Decide.charge(SHOP, key, tokens(10)));
    rig.step();
    List<Answer> atTheChild = rig.send(Decide.charge(SHOP, key, tokens(10)));

    assertThat(((Answer.Allowed) rig.await(atTheChild)).replayed()).isFalse();
    assertThat(((Answer.Allowed) rig.await(behindTheSplit)).replayed()).isTrue();
    assertThat(rig.usage().used()).isEqualTo(10);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAttemptInTheLogOfADeposedLeaderIsUnknownAndNeverMoving(boolean commits) {
    List<Answer> answers = rig.send(Decide.charge(SHOP, "a", tokens(10)));
    rig.ranges.getFirst().changeLeader(commits);

    assertThat(rig.await(answers).status()).isEqualTo(Status.UNKNOWN);
    assertThat(((Answer.Allowed) rig.charge("a", 10)).replayed()).isEqualTo(commits);
    assertThat(rig.usage().used()).isEqualTo(10);
  }

  @Test
  void aLeaderThatCannotCommitSaysNeitherNotFoundNorNoLimit() {
    rig.ranges.getFirst().frozen = true;
    List<Answer> lookup = rig.send(Decide.lookup(SHOP, "a"));
    List<Answer> typo = rig.send(Decide.charge(SHOP, "b", Amounts.of("tokenz", 1)));
    rig.pass(100);
    assertThat(lookup).isEmpty();
    assertThat(typo).isEmpty();

    rig.ranges.getFirst().frozen = false;
    assertThat(rig.await(lookup).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(rig.await(typo).status()).isEqualTo(Status.NO_LIMIT);
  }

  @Test
  void anAttemptThatTheLogNeverTookIsBusyAndChargesNothing() {
    rig.ranges.getFirst().frozen = true;
    List<Answer> last = List.of();
    for (int i = 0; i < 10; i++) {
      last = rig.send(Decide.charge(SHOP, "k" + i, tokens(1)));
    }
    assertThat(rig.await(last).status()).isEqualTo(Status.BUSY);

    rig.ranges.getFirst().frozen = false;
    assertThat(rig.ask(Decide.lookup(SHOP, "k9")).status()).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void callsOnASlowBeatDoNotWaitForEarlierEntriesUnlessTheLogHasStalled() {
    rig.ranges.getFirst().frozen = true;
    int before = rig.entriesLogged;
    for (int i = 0; i < 20; i++) {
      rig.send(Decide.charge(SHOP, "k" + i, tokens(1)));
      rig.pass(2);
    }
    assertThat(rig.entriesLogged - before).isEqualTo(5);
  }

  @Test
  void aHoldThatExpiresBetweenAReleasesLookUpAndItsApplyIsFreedOnce() {
    rig.reserve("a", 60, 1_000);
    rig.ranges.getFirst().frozen = true;
    rig.pass(1_500);
    List<Answer> release = rig.send(Decide.release(SHOP, "a"));
    rig.ranges.getFirst().frozen = false;

    assertThat(rig.await(release).status()).isEqualTo(Status.RELEASED);
    assertThat(((Answer.Found) rig.ask(Decide.lookup(SHOP, "a"))).hold().state())
        .isEqualTo(HoldState.EXPIRED);
    assertThat(rig.usage().remaining()).isEqualTo(100);
  }

  @Test
  void aFinishOnlyResendOrAReleaseClosesTheKeyBeforeALateOriginal() {
    assertThat(rig.ask(Decide.charge(SHOP, "a", tokens(10)).asFinishOnly()))
        .isEqualTo(new Answer.Closed(Status.VOIDED, false));
    assertThat(rig.ask(Decide.release(SHOP, "b")).status()).isEqualTo(Status.RELEASED);

    assertThat(rig.charge("a", 10)).isEqualTo(new Answer.Closed(Status.VOIDED, true));
    assertThat(rig.reserve("b", 10, 1_000).status()).isEqualTo(Status.VOIDED);
    assertThat(rig.usage().remaining()).isEqualTo(100);
  }

  @Test
  void aReleaseIsReplayedOnlyIfAnEarlierOneGaveTheHoldBack() {
    rig.reserve("denied", 101, 1_000);
    rig.reserve("expired", 1, 1_000);
    rig.ask(Decide.reserve(SHOP, "voided", tokens(1), 1_000).asFinishOnly());
    rig.reserve("open", 1, 60_000);
    rig.pass(2_000);

    for (String key : List.of("denied", "expired", "voided", "open")) {
      assertThat(rig.ask(Decide.release(SHOP, key)))
          .as(key)
          .isEqualTo(new Answer.Closed(Status.RELEASED, false));
    }
    assertThat(rig.ask(Decide.release(SHOP, "open")))
        .isEqualTo(new Answer.Closed(Status.RELEASED, true));
  }

  @Test
  void expiredIsMarkedEvenBeforeTheSweepHasCome() {
    rig.reserve("a", 1, 1_000);
    rig.skipTo(Rig.START_MS + 2_000);

    assertThat(rig.ask(Decide.commit(SHOP, "a", Amounts.NONE)))
        .isEqualTo(new Answer.Closed(Status.EXPIRED, true));
  }

  @Test
  void aRepeatedExpiredIsReplayed() {
    rig.reserve("a", 1, 1_000);
    rig.pass(2_000);
    Decide commit = Decide.commit(SHOP, "a", Amounts.NONE);

    assertThat(rig.ask(commit).status()).isEqualTo(Status.EXPIRED);
    assertThat(rig.ask(commit)).isEqualTo(new Answer.Closed(Status.EXPIRED, true));
  }

  @Test
  void anUnknownKeyOlderThanTheRetentionIsNotTakenForNew() {
    Decide old =
        Decide.charge(SHOP, "a", tokens(10)).firstSentAt(Rig.START_MS - Rules.MAX_TTL_MS - 1);
    assertThat(rig.ask(old).status()).isEqualTo(Status.TOO_OLD);

    rig.charge("a", 10);
    assertThat(rig.ask(old).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aHoldCannotBeExtendedBeyondADay() {
    long reservedAtMs = rig.millis();
    rig.reserve("a", 10, 60_000);
    rig.pass(500);
    assertThat(rig.ask(Decide.extend(SHOP, "a", Rules.MAX_TTL_MS)))
        .isEqualTo(new Answer.Extended(reservedAtMs + Rules.MAX_TTL_MS));
  }

  @Test
  void aLateCopyOfAPutDoesNotUndoALaterOne() {
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MONTH);
    Request early = new Request.PutLimit(SHOP, "tokens", spec, 200, 1L, 7);
    Answer answer = rig.ask(early);
    rig.put("tokens", 50);

    assertThat(rig.ask(early)).isEqualTo(answer);
    assertThat(rig.usage().limit()).isEqualTo(50);
  }

  @Test
  void aFloodFromOneWorkspaceDoesNotDelayItsNeighbourOrItsOwnSettlements() {
    rig.ask(
        new Request.PutLimit(
            "quiet", "tokens", LimitSpec.of("tokens", PeriodKind.MONTH), 1, null, 0));
    rig.reserve("held", 1, 60_000);
    List<List<Answer>> flood =
        IntStream.range(0, 50_000)
            .mapToObj(i -> rig.send(Decide.charge(SHOP, "k" + i, tokens(0))))
            .toList();
    List<Answer> neighbour = rig.send(Decide.charge("quiet", "a", tokens(1)));
    List<Answer> commit = rig.send(Decide.commit(SHOP, "held", Amounts.NONE));
    while (neighbour.isEmpty() || commit.isEmpty()) {
      rig.step();
    }

    assertThat(flood.stream().filter(List::isEmpty).count()).isGreaterThan(35_000);
    assertThat(rig.await(flood.getLast()).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aLateCopyOfARefusedDeleteDoesNotDeleteALaterLimit() {
    Request delete = new Request.DeleteLimit("new", "tokens", null, 7);
    assertThat(rig.ask(delete).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(rig.ask(new Request.ListLimits("new")).status()).isEqualTo(Status.NOT_FOUND);
    rig.ask(
        new Request.PutLimit("new", "tokens", LimitSpec.of("tokens", PeriodKind.DAY), 1, null, 8));
    rig.ranges.getFirst().changeLeader(true);

    assertThat(rig.ask(delete).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(rig.ask(Decide.check("new", tokens(1))).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aLeaderWithoutAgreedTimeDoesNotTakeAForgottenKeyForNew() {
    rig.timeAgreed = false;
    rig.skipTo(Rig.START_MS + 2 * Rules.MAX_TTL_MS);
    List<Answer> answers = rig.send(Decide.charge(SHOP, "a", tokens(1)).firstSentAt(Rig.START_MS));
    rig.timeAgreed = true;

    assertThat(rig.await(answers).status()).isEqualTo(Status.BUSY);
  }

  @Test
  void aRangesTimeNeverGoesBackAndItsChildrenInheritIt() {
    rig.skipTo(Rig.START_MS + 5_000);
    rig.charge("a", 1);
    rig.skipTo(Rig.START_MS);
    rig.split(2);
    rig.settle();
    rig.ranges.getFirst().changeLeader(true);

    for (int range = 0; range < 2; range++) {
      assertThat(((Answer.Allowed) rig.charge(rig.keyIn(range), 1)).decidedAtMs())
          .isEqualTo(Rig.START_MS + 5_000);
    }
  }

  @Test
  void anOldResendInTheLogDoesNotKeepAnOverdueHoldFromBeingSwept() {
    rig.reserve("a", 100, 1_000);
    rig.send(Decide.reserve(SHOP, "a", tokens(100), 1_000));
    rig.skipTo(Rig.START_MS + 7_000);

    assertThat(rig.charge("b", 100).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void refusedCallersGetDifferentTimesAfterTheStall() {
    rig.service.led(1).stall(1_000);
    List<Long> waits =
        IntStream.range(0, 100)
            .mapToObj(i -> ((Answer.Retry) rig.charge("k" + i, 1)).retryAfterMs())
            .toList();

    assertThat(waits).isSorted().allMatch(wait -> wait >= 1_000);
    assertThat(waits.getLast()).isGreaterThan(waits.getFirst());
  }
}
