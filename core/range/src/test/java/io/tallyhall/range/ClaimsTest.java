package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.state.LedgerState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The ways in which claims on a gathered budget could go wrong, one to a test. */
class ClaimsTest {
  private static final long FEBRUARY_MS = Instant.parse("2027-02-01T00:00:00Z").toEpochMilli();
  private static final Request READ = new Request.ReadUsage(SHOP, null);

  private final Rig rig = Rig.withLimit(1_000, 4);
  private final List<Rig.SentMessage> withheld = new ArrayList<>();

  @AfterEach
  void replicasAgreeAndBudgetIsConserved() {
    rig.assertSound();
  }

  @Test
  void aDenialTakesTwoWritesAtItsHolderAndOneAtHome() {
    gatherWithLeft(100);
    rig.reserve(rig.keyIn(1), 100, 60_000);
    rig.ranges.get(1).frozen = true;
    rig.ranges.get(3).frozen = true;
    int before = rig.entriesLogged;

    List<Answer> answer = rig.send(charge(rig.keyIn(2), 1));
    rig.settle();

    assertThat(answer).extracting(Answer::status).containsExactly(Status.DENIED);
    assertThat(rig.entriesLogged - before).isEqualTo(3);
  }

  @Test
  void aClaimThatHomeHasNotAnsweredIsUnknownAndNeverBusy() {
    gatherWithLeft(100);
    String key = rig.keyIn(2);
    rig.delivers = _ -> false;
    assertThat(rig.charge(key, 60).status()).isEqualTo(Status.UNKNOWN);

    heal();
    assertThat(((Answer.Allowed) rig.charge(key, 60)).replayed()).isTrue();
    assertThat(rig.usage().remaining()).isEqualTo(40);
  }

  @Test
  void neitherAFinishOnlyResendNorAReleaseVoidsAClaimedKey() {
    gatherWithLeft(100);
    Decide reserve = Decide.reserve(SHOP, rig.keyIn(2), tokens(60), 60_000);
    withholdFromHolders();
    rig.ask(reserve);

    assertThat(rig.ask(reserve.asFinishOnly()).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(Decide.release(SHOP, reserve.key())).status()).isEqualTo(Status.BUSY);
    heal();
    assertThat(rig.ask(reserve.asFinishOnly()).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aRepeatedClaimGetsItsStoredVerdictEvenFromANewHome() {
    gatherWithLeft(100);
    String key = rig.keyIn(2);
    withholdFromHolders();
    rig.charge(key, 30);
    rig.ranges.getFirst().changeLeader(true);
    rig.pass(200);

    heal();
    withheld.forEach(rig::deliver);
    assertThat(rig.charge(rig.keyIn(1), 70).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.usage().used()).isEqualTo(1_000);
  }

  @Test
  void aLostBatchIsSentAgainAsSoonAsTheNextShowsTheGap() {
    gatherWithLeft(100);
    rig.delivers = _ -> false;
    List<Answer> lost = rig.send(charge(rig.keyIn(2), 30));
    rig.settle();
    rig.pass(5);

    rig.delivers = _ -> true;
    List<Answer> next = rig.send(charge(rig.keyIn(2), 30));
    rig.settle();

    assertThat(lost).extracting(Answer::status).containsExactly(Status.ALLOWED);
    assertThat(next).extracting(Answer::status).containsExactly(Status.ALLOWED);
    assertThat(rig.usage().remaining()).isEqualTo(40);
  }

  @Test
  void aSplitsDrainRefusesNoCallOfABusyRange() {
    gatherWithLeft(100);
    rig.send(charge(rig.keyIn(2), 1));
    assertThat(rig.ranges.get(2).machine.mayLogSplit()).isFalse();
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < 1_400; i++) {
      calls.add(rig.send(charge(rig.keyIn(2), 1)));
    }
    rig.settle();

    assertThat(rig.ranges.get(2).machine.mayLogSplit()).isTrue();
    assertThat(calls).allMatch(answers -> !(rig.await(answers) instanceof Answer.Retry));
  }

  @Test
  void aSplitWaitsForPendingClaimsAndKeepsNewOnesBack() {
    gatherWithLeft(100);
    Rig.Range holder = rig.ranges.get(2);
    List<Answer> first = rig.send(charge(rig.keyIn(2), 1));
    assertThat(holder.machine.mayLogSplit()).as("a claim is in the log").isFalse();
    List<Answer> second = rig.send(charge(rig.keyIn(2), 1));
    rig.settle();

    assertThat(first).hasSize(1);
    assertThat(second).isEmpty();
    assertThat(holder.machine.mayLogSplit()).isTrue();
    assertThat(rig.await(second).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aSplitThatCannotDrainIsPutOffAndClaimsGoOn() {
    gatherWithLeft(100);
    rig.delivers = _ -> false;
    rig.send(charge(rig.keyIn(2), 1));
    assertThat(rig.ranges.get(2).machine.mayLogSplit()).isFalse();
    rig.pass(110);
    assertThat(rig.ranges.get(2).machine.mayLogSplit()).isFalse();

    rig.delivers = _ -> true;
    rig.pass(50);
    List<Answer> next = rig.send(charge(rig.keyIn(2), 1));
    rig.settle();
    assertThat(next).extracting(Answer::status).containsExactly(Status.ALLOWED);
  }

  @Test
  void theSweeperLeavesAHoldWhoseReleaseIsAtHome() {
    gatherWithLeft(100);
    String key = rig.keyIn(2);
    rig.reserve(key, 100, 200);
    withholdFromHolders();
    rig.ask(Decide.release(SHOP, key));
    rig.pass(1_000);

    heal();
    assertThat(holdOf(key)).isEqualTo(HoldState.RELEASED);
    assertThat(rig.charge(rig.keyIn(1), 101).status()).isEqualTo(Status.DENIED);
  }

  @Test
  void aClaimedCommitSurvivesHomesOutageAndItsHoldsExpiry() {
    gatherWithLeft(100);
    String key = rig.keyIn(2);
    rig.reserve(key, 100, 200);
    rig.delivers = _ -> false;
    assertThat(rig.ask(Decide.commit(SHOP, key, tokens(40))).status()).isEqualTo(Status.UNKNOWN);
    rig.pass(2_000);

    heal();
    assertThat(holdOf(key)).isEqualTo(HoldState.COMMITTED);
    assertThat(rig.usage().remaining()).isEqualTo(60);
  }

  @Test
  void aHolderDoesNotEndAHoldAloneWhileItsBudgetIsGathered() {
    gatherWithLeft(100);
    String key = rig.keyIn(2);
    rig.reserve(key, 100, 60_000);
    rig.delivers = _ -> false;

    assertThat(rig.ask(Decide.release(SHOP, key)).status()).isEqualTo(Status.UNKNOWN);
    assertThat(rig.ask(Decide.lookup(SHOP, key)).status()).isEqualTo(Status.BUSY);
    assertThat(rig.balance(2).free()).isZero();
  }

  @Test
  void aNewLeaderAnswersNoReadUntilItHasTheVerdictsThatItsPredecessorTold() {
    gatherWithLeft(100);
    Rig.Range holder = rig.ranges.get(2);
    List<Answer> answer = rig.send(Decide.reserve(SHOP, rig.keyIn(2), tokens(60), 60_000));
    while (answer.isEmpty()) {
      rig.step();
    }
    holder.changeLeader(false);
    // Its claim cannot be judged again yet, but census questions and answers still pass.
    rig.delivers = message -> !isClaims(message);

    assertThat(rig.ask(READ).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(new Request.ListHolds(SHOP, holder.bounds.first(), 10)).status())
        .isEqualTo(Status.BUSY);
    heal();
    assertThat(rig.usage().held()).isEqualTo(60);
  }

  @Test
  void homeGivesAChildNoPartOfAGatheredPool() {
    gatherWithLeft(100);
    rig.split(2);
    rig.settle();

    assertThat(rig.balance(4).free()).isZero();
    assertThat(rig.charge(rig.keyIn(1), 100).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aChildKnowsThatAnEndedPeriodIsGathered() {
    String inherited = keyInUpperHalfOfHome();
    String overshooting = rig.keyIn(2);
    rig.skipTo(FEBRUARY_MS - 100);
    rig.reserve(inherited, 100, 60_000);
    rig.reserve(overshooting, 1, 60_000);
    gatherWithLeft(0);
    rig.pass(150);
    rig.split(2);
    rig.settle();

    rig.ask(Decide.release(SHOP, inherited));
    assertThat(rig.ask(Decide.commit(SHOP, overshooting, tokens(101))))
        .isEqualTo(new Answer.Committed(tokens(101), Amounts.NONE, false));
  }

  @Test
  void gatheringCollectsBudgetThatIsInTransit() {
    withholdFromHolders();
    rig.charge(rig.keyIn(1), 100);
    rig.pass(20);
    assertThat(rig.balance(0).sent() - rig.balance(1).received()).isPositive();

    rig.delivers = _ -> true;
    assertThat(rig.charge(rig.keyIn(0), 900).status()).isEqualTo(Status.ALLOWED);
    withheld.forEach(rig::deliver);
    assertThat(rig.charge(rig.keyIn(1), 1).status()).isEqualTo(Status.DENIED);
  }

  @Test
  void aCensusThatBeganBeforeGatheringMakesNothingExact() {
    rig.usage();
    rig.ranges.get(3).frozen = true;
    rig.send(READ);
    rig.settle();
    List<Answer> answer = rig.send(charge(rig.keyIn(0), 1_000));
    rig.settle();
    rig.ranges.get(3).frozen = false;

    assertThat(rig.await(answer).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void exactnessEndsWhenTheBudgetIsScattered() {
    gatherWithLeft(100);
    rig.ask(new Request.Grant(SHOP, "tokens", "g", 1_000_000));
    rig.pass(1_100);
    rig.charge(rig.keyIn(1), 1_000);
    rig.pass(250);
    assertThat(rig.balance(1).free()).isPositive();

    assertThat(rig.charge(rig.keyIn(2), 999_100).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void homeStopsDenyingOnceItHasScatteredThoughNoCensusEnds() {
    gatherWithLeft(100);
    rig.ask(new Request.Grant(SHOP, "tokens", "g", 1_000_000));
    rig.ranges.get(3).frozen = true;
    rig.pass(1_100);
    rig.charge(rig.keyIn(1), 1_000);
    rig.pass(250);
    assertThat(rig.balance(1).free()).isPositive();
    String key = rig.keyIn(0);

    assertThat(rig.charge(key, 999_100).status()).isIn(Status.BUSY, Status.ALLOWED);
    rig.ranges.get(3).frozen = false;
    assertThat(rig.charge(key, 999_100).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void homeStopsDenyingWhenASilentHoldersHoldMayHaveExpired() {
    gatherWithLeft(100);
    rig.reserve(rig.keyIn(3), 100, 300);
    rig.ranges.get(3).frozen = true;
    assertThat(rig.charge(rig.keyIn(1), 50).status()).isEqualTo(Status.DENIED);
    rig.pass(810);

    assertThat(rig.charge(rig.keyIn(1), 50).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(Decide.check(SHOP, tokens(50))).status()).isEqualTo(Status.BUSY);
    rig.ranges.get(3).frozen = false;
    assertThat(rig.charge(rig.keyIn(1), 50).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aPeriodIsNotFinalWhileAClaimInItIsPending() {
    rig.skipTo(FEBRUARY_MS - 100);
    gatherWithLeft(100);
    rig.delivers = message -> !isClaims(message);
    rig.charge(rig.keyIn(2), 60);
    assertThat(january().closed()).isFalse();

    heal();
    assertThat(january().closed()).isTrue();
    assertThat(january().used()).isEqualTo(960);
  }

  @Test
  void aClaimOnSeveralLimitsIsPaidByAllOrNone() {
    rig.put("requests", 1_000);
    gatherWithLeft(100);

    assertThat(rig.ask(Decide.charge(SHOP, rig.keyIn(2), both(101, 400))).status())
        .isEqualTo(Status.DENIED);
    assertThat(rig.ask(Decide.charge(SHOP, rig.keyIn(2), both(100, 1_000))).status())
        .isEqualTo(Status.ALLOWED);
  }

  @Test
  void anExactBudgetAnswersACheckWithoutACensus() {
    gatherWithLeft(100);
    rig.reserve(rig.keyIn(1), 100, 60_000);
    rig.delivers = _ -> false;

    assertThat(rig.ask(Decide.check(SHOP, tokens(1))).status()).isEqualTo(Status.DENIED);
  }

  @Test
  void admissionsAreRefusedWhileHomeIsSilentButSettlementsAreStillClaimed() {
    gatherWithLeft(100);
    String held = rig.keyIn(2);
    String refused = rig.keyIn(2);
    rig.reserve(held, 10, 60_000);
    rig.delivers = _ -> false;
    rig.charge(rig.keyIn(2), 1);

    assertThat(rig.charge(refused, 1).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(Decide.release(SHOP, held)).status()).isEqualTo(Status.UNKNOWN);
    heal();
    assertThat(rig.usage().remaining()).isEqualTo(99);
  }

  @Test
  void aNewHomeAsksAllItsHoldersAtOnce() {
    gatherWithLeft(100);
    rig.ranges.getFirst().changeLeader(true);
    withholdFromHolders();
    rig.send(READ);
    rig.settle();

    assertThat(withheld.stream().map(Rig.SentMessage::to).distinct()).hasSize(3);
  }

  @Test
  void theNextBackupStartsNoLaterThanAPendingClaimsRecord() {
    gatherWithLeft(100);
    long claimedAtMs = rig.millis();
    rig.delivers = _ -> false;
    rig.charge(rig.keyIn(2), 1);
    rig.ask(Decide.lookup(SHOP, rig.keyIn(2)));

    LedgerState ledger = ((RangeMachine) rig.ranges.get(2).machine).ledger().state();
    assertThat(ledger.nextRecordsFromMs()).isEqualTo(claimedAtMs).isLessThan(ledger.timeMs());
  }

  @Test
  void aCutDoesNotStopAtAReservationThatExpiredBeforeItsVerdictArrived() {
    gatherWithLeft(100);
    rig.delivers = message -> !isVerdicts(message);
    rig.reserve(rig.keyIn(2), 100, 50);
    rig.pass(1_000);
    assertThat(rig.put("tokens", 10).status()).isEqualTo(Status.UNKNOWN);

    heal();
    assertThat(rig.usage().limit()).isEqualTo(900);
  }

  @Test
  void aRequestThatCannotFitGathersNothing() {
    assertThat(rig.charge(rig.keyIn(2), 1_001).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge(rig.keyIn(0), 1_001).status()).isEqualTo(Status.DENIED);
    rig.pass(500);

    assertThat(rig.balance(0).round()).isZero();
  }

  @Test
  void frequentReadsShareCensuses() {
    int before = rig.entriesLogged;
    List<List<Answer>> reads = new ArrayList<>();
    for (int ms = 0; ms < 2_000; ms++) {
      reads.add(rig.send(READ));
      rig.pass(1);
    }
    rig.pass(100);

    assertThat(reads)
        .allSatisfy(
            answers -> assertThat(answers).extracting(Answer::status).containsExactly(Status.OK));
    assertThat(rig.entriesLogged - before)
        .as("entries on 4 ranges for 2,000 reads")
        .isLessThan(4 * 60);
  }

  @Test
  void aReadAfterEachDecisionWaitsForNoTimer() {
    for (int used = 1; used <= 100; used++) {
      rig.charge(rig.keyIn(2), 1);
      List<Answer> read = rig.send(READ);
      rig.settle();

      assertThat(read).hasSize(1);
      assertThat(((Answer.Usage) read.getFirst()).limits().getFirst().used()).isEqualTo(used);
    }
  }

  @Test
  void readsThatShareACensusShareOnlyTheSameQuestionsAnswer() {
    rig.charge(rig.keyIn(1), 7);
    rig.skipTo(FEBRUARY_MS + 1);
    rig.charge(rig.keyIn(2), 3);
    Request ofJanuary = new Request.ReadUsage(SHOP, FEBRUARY_MS - 1);
    rig.send(READ);

    List<List<Answer>> reads = Stream.of(READ, ofJanuary, READ, ofJanuary).map(rig::send).toList();

    assertThat(reads)
        .extracting(read -> ((Answer.Usage) rig.await(read)).limits().getFirst().used())
        .containsExactly(3L, 7L, 3L, 7L);
  }

  /** No holder has that much, so home gathers the budget to pay it. */
  private void gatherWithLeft(long left) {
    assertThat(rig.charge(rig.keyIn(1), rig.usage().remaining() - left).status())
        .isEqualTo(Status.ALLOWED);
    assertThat(rig.balance(2).round()).isEqualTo(1);
  }

  private void withholdFromHolders() {
    rig.delivers = message -> message.to().keyHigh() == 0 || !withheld.add(message);
  }

  private void heal() {
    rig.delivers = _ -> true;
    rig.pass(100);
  }

  private HoldState holdOf(String key) {
    return requireNonNull(((Answer.Found) rig.ask(Decide.lookup(SHOP, key))).hold()).state();
  }

  private LimitUsage january() {
    return ((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, FEBRUARY_MS - 1)))
        .limits()
        .getFirst();
  }

  private String keyInUpperHalfOfHome() {
    String key = rig.keyIn(0);
    return Position.of(SHOP, key).keyHigh() > rig.ranges.getFirst().bounds.last().keyHigh() / 2
        ? key
        : keyInUpperHalfOfHome();
  }

  /** The second byte of a message is its type. */
  private static boolean isClaims(Rig.SentMessage message) {
    return message.message()[1] == 2;
  }

  static boolean isVerdicts(Rig.SentMessage message) {
    return message.message()[1] == 3;
  }

  private static Decide charge(String key, long amount) {
    return Decide.charge(SHOP, key, tokens(amount));
  }

  private static Amounts both(long tokens, long requests) {
    return Amounts.of(Map.of("tokens", tokens, "requests", requests));
  }
}
