package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EscrowTest {
  private static final long FEBRUARY_MS = Instant.parse("2027-02-01T00:00:00Z").toEpochMilli();

  @Test
  void tenUnitsOverThirtyTwoRangesBuyExactlyTenChargesOfOne() {
    Rig rig = withTenLeft();
    List<List<Answer>> sent =
        IntStream.range(0, 32)
            .mapToObj(range -> rig.send(Decide.charge(SHOP, rig.keyIn(range), tokens(1))))
            .toList();

    Map<Status, Long> statuses =
        sent.stream()
            .collect(
                Collectors.groupingBy(
                    answers -> rig.await(answers).status(), Collectors.counting()));
    assertThat(statuses).isEqualTo(Map.of(Status.ALLOWED, 10L, Status.DENIED, 22L));
    rig.assertSound();
  }

  @Test
  void tenUnitsOverThirtyTwoRangesBuyOneChargeOfTen() {
    Rig rig = withTenLeft();
    assertThat(rig.charge(rig.keyIn(5), 11).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge(rig.keyIn(17), 10).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.usage().remaining()).isZero();
  }

  @Test
  void budgetAtASilentHolderGivesBusyAndNeverADenial() {
    Rig rig = Rig.withLimit(800, 4);
    rig.ranges.get(3).frozen = true;
    String key = rig.keyIn(1);
    assertThat(rig.charge(key, 800).status()).isEqualTo(Status.BUSY);
    assertThat(rig.charge(rig.keyIn(2), 300).status()).isEqualTo(Status.ALLOWED);

    rig.ranges.get(3).frozen = false;
    assertThat(rig.charge(key, 500).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void anExhaustedHolderDeniesAloneUntilAGrantIsAcknowledged() {
    Rig rig = Rig.withLimit(100, 4);
    rig.charge(rig.keyIn(1), 100);
    rig.usage();
    rig.charge(rig.keyIn(2), 1);
    rig.delivers = _ -> false;
    assertThat(rig.charge(rig.keyIn(2), 1).status()).isEqualTo(Status.DENIED);

    Request grant = new Request.Grant(SHOP, "tokens", "top-up", 5);
    assertThat(rig.ask(grant).status()).as("it cannot count the usage").isEqualTo(Status.BUSY);
    rig.delivers = _ -> rig.balance(0).minted() == 100;
    assertThat(rig.ask(grant).status()).isEqualTo(Status.UNKNOWN);
    assertThat(rig.ask(grant).status())
        .as("a replay waits for the holders too")
        .isEqualTo(Status.UNKNOWN);
    rig.delivers = _ -> true;
    assertThat(rig.ask(grant).status()).isEqualTo(Status.GRANTED);
    assertThat(rig.charge(rig.keyIn(2), 5).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.usage().limit()).isEqualTo(105);
  }

  @Test
  void aProofDoesNotOutliveItsPeriod() {
    Rig rig = Rig.withLimit(100, 4);
    rig.charge(rig.keyIn(1), 100);
    assertThat(rig.charge(rig.keyIn(2), 1).status()).isEqualTo(Status.DENIED);

    rig.skipTo(FEBRUARY_MS);
    assertThat(rig.charge(rig.keyIn(2), 100).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void budgetInTransitDoesNotArriveAfterACut() {
    Rig rig = Rig.withLimit(1_000, 2);
    List<Rig.SentMessage> delayed = new ArrayList<>();
    rig.delivers = mail -> mail.to().keyHigh() == 0 || !delayed.add(mail);
    assertThat(rig.charge(rig.keyIn(1), 240).status()).isEqualTo(Status.ALLOWED);
    rig.pass(20);
    assertThat(rig.balance(0).sent() - rig.balance(1).received()).isPositive();

    rig.delivers = _ -> true;
    assertThat(rig.put("tokens", 250).status()).isEqualTo(Status.OK);
    delayed.forEach(rig::deliver);
    assertThat(rig.charge(rig.keyIn(1), 11).status()).isEqualTo(Status.DENIED);
    assertThat(rig.usage().limit()).isEqualTo(250);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_500, 15_000})
  void aChangeIsAcknowledgedThoughEveryAnswerTakesLongerThanAFirstRound(int delayMs) {
    Rig rig = Rig.withLimit(1_000, 2);
    List<Rig.SentMessage> delayed = new ArrayList<>();
    rig.delivers = mail -> mail.to().keyHigh() == 0 || !delayed.add(mail);
    assertThat(rig.put("tokens", 2_000).status()).isEqualTo(Status.UNKNOWN);

    for (int i = 0; i < 10; i++) {
      List<Rig.SentMessage> due = List.copyOf(delayed);
      delayed.clear();
      rig.pass(delayMs);
      due.forEach(rig::deliver);
    }

    assertThat(rig.put("tokens", 2_000).status()).isEqualTo(Status.OK);
    rig.assertSound();
  }

  @Test
  void aNewLeaderOfHomeFinishesACut() {
    Rig rig = Rig.withLimit(1_000, 4);
    rig.delivers = _ -> false;
    assertThat(rig.put("tokens", 10).status()).isEqualTo(Status.UNKNOWN);
    rig.ranges.getFirst().changeLeader(true);
    rig.delivers = _ -> true;
    rig.pass(400);

    assertThat(rig.charge(rig.keyIn(3), 11).status()).isEqualTo(Status.DENIED);
  }

  @Test
  void aRequestShortOnTwoLimitsIsFundedOnBothAtOnce() {
    Rig rig = Rig.withLimit(100, 4);
    rig.put("requests", 100);
    Amounts both = Amounts.of(Map.of("tokens", 100L, "requests", 100L));
    rig.ask(Decide.charge(SHOP, rig.keyIn(1), Amounts.of("requests", 0)));

    assertThat(rig.ask(Decide.charge(SHOP, rig.keyIn(2), both)).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aCommitsExcessIsFetchedInTheHoldsPeriodWhileTheHoldIsKeptOpen() {
    Rig rig = Rig.withLimit(100, 4);
    rig.skipTo(FEBRUARY_MS - 100);
    String key = rig.keyIn(2);
    rig.reserve(key, 10, 200);
    rig.pass(150);
    rig.delivers = _ -> false;
    List<Answer> commit = rig.send(Decide.commit(SHOP, key, tokens(130)));
    rig.pass(100);
    rig.delivers = _ -> true;

    assertThat(rig.await(commit)).isEqualTo(new Answer.Committed(tokens(100), tokens(30), false));
    assertThat(rig.usage().used()).isZero();
    LimitUsage january =
        ((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, FEBRUARY_MS - 1))).limits().getFirst();
    assertThat(january.used()).isEqualTo(100);
    assertThat(january.closed()).isTrue();
  }

  @Test
  void aPeriodIsNotFinalWhileAHoldThatASplitHandedOverIsOpen() {
    String key = Rig.withLimit(100, 2).keyIn(1);
    Rig rig = Rig.withLimit(100, 1);
    rig.skipTo(FEBRUARY_MS - 100);
    rig.reserve(key, 0, 60_000);
    rig.split(2);
    rig.pass(200);
    Request january = new Request.ReadUsage(SHOP, FEBRUARY_MS - 1);
    assertThat(((Answer.Usage) rig.ask(january)).limits().getFirst().closed()).isFalse();

    rig.ask(Decide.release(SHOP, key));
    assertThat(((Answer.Usage) rig.ask(january)).limits().getFirst().closed()).isTrue();
  }

  @Test
  void aCensusFindsTheHoldersOfASplitThatHomeWasNeverToldOf() {
    Rig rig = Rig.withLimit(1_000, 2);
    rig.usage();
    rig.split(4);
    rig.settle();
    for (int range = 0; range < rig.ranges.size(); range++) {
      rig.charge(rig.keyIn(range), 1);
    }
    assertThat(rig.usage().used()).isEqualTo(5);
  }

  @Test
  void aReadUsesNoCensusThatBeganBeforeIt() {
    Rig rig = Rig.withLimit(1_000, 3);
    rig.usage();
    rig.ranges.get(2).frozen = true;
    List<Answer> early = rig.send(new Request.ReadUsage(SHOP, null));
    rig.settle();
    rig.charge(rig.keyIn(1), 7);
    List<Answer> late = rig.send(new Request.ReadUsage(SHOP, null));
    rig.ranges.get(2).frozen = false;

    assertThat(rig.await(early).status()).isEqualTo(Status.OK);
    assertThat(((Answer.Usage) rig.await(late)).limits().getFirst().used()).isEqualTo(7);
  }

  @Test
  void theNextPeriodIsFundedBeforeItStarts() {
    Rig rig = Rig.withLimit(1_000_000, 4);
    rig.skipTo(FEBRUARY_MS - 1_000);
    rig.charge(rig.keyIn(2), 100);
    rig.pass(1_100);
    rig.delivers = _ -> false;

    assertThat(rig.charge(rig.keyIn(2), 100).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aParentThatHasNotAppliedItsSplitIgnoresBudgetMeantForTheChild() {
    Rig ahead = Rig.withLimit(1_000, 2);
    List<Rig.SentMessage> sent = new ArrayList<>();
    ahead.delivers = sent::add;
    ahead.charge(ahead.keyIn(1), 700);

    Rig behind = Rig.withLimit(1_000, 1);
    sent.stream().filter(mail -> mail.to().keyHigh() != 0).forEach(behind::deliver);
    assertThat(behind.charge("a", 1_001).status()).isEqualTo(Status.DENIED);
  }

  @Test
  void aHolderWithAnOlderLimitSetIgnoresANoticeMeantForItsSuccessor() {
    Rig ahead = Rig.withLimit(1_000, 2);
    ahead.put("requests", 10);
    List<Rig.SentMessage> sent = new ArrayList<>();
    ahead.delivers = sent::add;
    ahead.usage();

    Rig behind = Rig.withLimit(1_000, 2);
    sent.forEach(behind::deliver);
    assertThat(behind.usage().remaining()).isEqualTo(1_000);
  }

  @Test
  void holdersAreFundedAheadAgainRightAfterOneHugeCharge() {
    Rig rig = Rig.withLimit(1_000_000_000, 4);
    rig.charge(rig.keyIn(1), 999_000_000);
    rig.charge(rig.keyIn(2), 100);
    rig.delivers = _ -> false;

    assertThat(rig.charge(rig.keyIn(2), 100).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void everyHolderIsFundedAfterOneHugeChargeThoughNoCallFollowsIt() {
    Rig rig = Rig.withLimit(1_000_000_000, 4);
    rig.charge(rig.keyIn(1), 999_000_000);
    rig.pass(1_500);
    assertThat(rig.balance(0).free()).as("the pool").isGreaterThan(875_000);
    rig.delivers = _ -> false;

    for (int range = 0; range < 4; range++) {
      assertThat(rig.charge(rig.keyIn(range), 20_000).status()).isEqualTo(Status.ALLOWED);
    }
    rig.assertSound();
  }

  @Test
  void aBudgetThatHasDeniedSinceItsHugeChargeStaysGathered() {
    Rig rig = Rig.withLimit(1_000_000_000, 4);
    rig.charge(rig.keyIn(1), 999_000_000);
    rig.reserve(rig.keyIn(2), 999_000, 60_000);
    rig.pass(500);
    assertThat(rig.charge(rig.keyIn(3), 2_000).status()).isEqualTo(Status.DENIED);
    long round = rig.balance(0).round();

    rig.pass(5_000);

    assertThat(rig.balance(0).round()).isEqualTo(round).isOdd();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneHugeChargeAmidSmallOnesGathersNothingWhereverItLands(int range) {
    Rig rig = Rig.withLimit(1_000_000_000, 4);
    rig.charge(rig.keyIn(3), 600_000_000);
    for (int i = 0; i < 20; i++) {
      rig.charge(rig.keyIn(i % 3), 100);
      rig.pass(50);
    }
    long round = rig.balance(0).round();
    assertThat(round).as("scattered").isEven();
    long fromThePool = rig.balance(0).free() - 1_000_000;
    assertThat(rig.charge(rig.keyIn(range), fromThePool).status()).isEqualTo(Status.ALLOWED);

    for (int i = 0; i < 20; i++) {
      rig.charge(rig.keyIn(i % 3), 100);
      rig.pass(50);
      assertThat(rig.balance(0).round()).isEqualTo(round);
    }
    rig.assertSound();
  }

  private static Rig withTenLeft() {
    Rig rig = Rig.withLimit(10_000, 32);
    assertThat(rig.charge(rig.keyIn(9), 9_990).status()).isEqualTo(Status.ALLOWED);
    return rig;
  }
}
