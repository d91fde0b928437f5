package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.state.PartyAlerts;
import io.tallyhall.steps.Steps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many calls at once on limits with alerts take a bounded heap, and bounded work in an entry. */
class AlertFloodsTest {
  private static final LimitSpec EACH =
      LimitSpec.of("tokens", PeriodKind.MONTH)
          .withPer(Per.SUBJECT)
          .withAlertAt(LongStream.rangeClosed(1, 16).toArray());
  private static final int USERS = 1_500;
  private static final long MINUTE_MS = 60_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aBurstThatOutgrowsTheHeapLosesOnlyAlertsThatAreCountedAsDropped(int ways) {
    Rig rig = new Rig();
    rig.budgetBytes = 6 << 20;
    Set<Position> taken = new HashSet<>();
    rig.receiver =
        (alert, done) -> {
          taken.add(alert.id());
          done.accept(true);
        };
    put(rig, SHOP, "tokens", EACH);
    if (ways > 1) {
      rig.split(ways);
    }
    assertThat(mostBytesDuring(rig, billsOf(SHOP, USERS))).isLessThan(rig.budgetBytes);
    rig.pass(30_000);
    assertThat(taken).hasSizeGreaterThan(2 * USERS);
    assertThat(taken.size() + rig.alertsDropped).isGreaterThanOrEqualTo(16 * USERS);
    rig.assertSound();
  }

  @Test
  void manyWorkspacesWithNoReceiverStayWithinTheHeapsMargin() {
    Rig rig = new Rig();
    rig.budgetBytes = 6 << 20;
    List<Request> bills = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      put(rig, "w" + i, "tokens", EACH);
      bills.addAll(billsOf("w" + i, 50));
    }
    assertThat(mostBytesDuring(rig, bills)).isLessThan(rig.budgetBytes * 2);
    assertThat(rig.alertsDropped).isPositive();
  }

  @Test
  void alertsThatAPromptReceiverHasYetToTakeStopNoSignUp() {
    Rig rig = new Rig();
    rig.budgetBytes = 6 << 20;
    rig.receiver = (_, _) -> {};
    List<Request> bills = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      put(rig, "w" + i, "tokens", EACH);
      bills.addAll(billsOf("w" + i, 80));
    }
    bills.forEach(rig::ask);
    rig.passWithoutRest(300);

    assertThat(rig.ask(new Request.PutLimit("new", "tokens", EACH, 1, null, 0)).status())
        .isEqualTo(Status.OK);
  }

  /** These calls have no allowance, just as when the log of release 0.8.0 is replayed. */
  @Test
  void entriesOfFormat8StayWithinTheBoundToo() {
    Rig rig = new Rig(8);
    put(rig, SHOP, "tokens", EACH);
    rig.ranges.getFirst().frozen = true;
    billsOf(SHOP, USERS).forEach(rig::send);
    rig.ranges.getFirst().frozen = false;
    rig.settle();
    assertThat(
            ((RangeMachine) rig.ranges.getFirst().follower)
                .ledger()
                .state()
                .partyAlerts()
                .heapBytes())
        .isBetween(PartyAlerts.MOST_BYTES * 99 / 100, PartyAlerts.MOST_BYTES * 101 / 100);
    rig.pass(100);
    assertThat(rig.alertsDropped).isPositive();
  }

  /** The receiver has been silent for that long when the burst begins. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2_500})
  void aSlowReceiverDelaysNoCall(int silentMs) {
    Rig rig = new Rig();
    rig.receiver = (_, _) -> {};
    put(rig, SHOP, "tokens", EACH);
    List<Request> bills = billsOf(SHOP, USERS);
    rig.ask(bills.getFirst());
    rig.pass(silentMs);
    assertThat(bills).allMatch(bill -> rig.ask(bill).status() == Status.ALLOWED);
  }

  /** {@code ended} is the number of minutes that those holds are from. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void lateCommitsLeaveEntriesShort(int ended) {
    Steps.counting(
        () -> {
          Rig rig = new Rig();
          List<Alert> finals = new ArrayList<>();
          rig.receiver =
              (alert, done) -> {
                finals.add(alert);
                done.accept(true);
              };
          for (int i = 0; i < 8; i++) {
            put(rig, SHOP, "t" + i, LimitSpec.of("tokens", PeriodKind.MINUTE).withAlertAt(1_000));
          }
          List<Request> commits = new ArrayList<>();
          for (int minute = 0; minute < 100; minute++) {
            rig.skipTo(Rig.START_MS + minute * MINUTE_MS + 5_000);
            rig.reserve("long" + minute, 0, 200 * MINUTE_MS);
            commits.add(Decide.commit(SHOP, "long" + minute, tokens(0)));
            rig.pass(40);
          }
          commits.subList(ended == 1 ? 0 : commits.size(), commits.size()).clear();
          for (int i = 0; i < 200; i++) {
            rig.reserve("job" + i, 0, 200 * MINUTE_MS);
            commits.add(Decide.commit(SHOP, "job" + i, tokens(0)));
          }
          rig.skipTo(rig.millis() + MINUTE_MS);
          rig.pass(1_000);
          rig.applies = entry -> assertThat(Steps.of(entry)).isLessThan(20_000_000);
          rig.ranges.getFirst().frozen = true;
          mostBytesDuring(rig, commits);
          rig.pass(1_000);
          assertThat(finals).hasSize(ended == 1 ? 0 : 8 * ended);
          rig.assertSound();
        });
  }

  @Test
  void aBalanceThatOnlyALateHoldMakesLookLowCostsAChargeNoReview() {
    Rig rig = Rig.withLimit(0, 1);
    long endMs = rig.usage().periodEndMs();
    decided(rig, new Request.Grant(SHOP, "tokens", "g", 1_000, Answer.NEVER));
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MONTH).withAlertBelow(100);
    decided(rig, new Request.PutLimit(SHOP, "tokens", spec, 0, null, 0));
    rig.skipTo(endMs - 30_000);
    rig.reserve("held", 950, 600_000);
    rig.skipTo(endMs + 1_000);
    rig.pass(1_000);
    rig.charge("first", 1);

    assertThat(rig.charge("second", 1).status()).isEqualTo(Status.ALLOWED);

    var follower = (RangeMachine) rig.ranges.getFirst().follower;
    assertThat(follower.ledger().state().callAllowance().visits()).isZero();
  }

  private static void put(Rig rig, String workspace, String name, LimitSpec spec) {
    assertThat(decided(rig, new Request.PutLimit(workspace, name, spec, 100, null, 0)).status())
        .isEqualTo(Status.OK);
  }

  /** With such a name, each bill's 16 alerts take about 10 KB. */
  private static List<Request> billsOf(String workspace, int users) {
    return IntStream.range(0, users)
        .<Request>mapToObj(
            user ->
                Decide.charge(workspace, "k" + user, tokens(20))
                    .by(Party.of("%0250d".formatted(user))))
        .toList();
  }

  /** Sends them at once, and again until all are decided. */
  private static long mostBytesDuring(Rig rig, List<Request> calls) {
    long mostBytes = 0;
    List<Request> open = calls;
    for (int round = 0; !open.isEmpty(); round++) {
      assertThat(round).as("rounds of resends").isLessThan(200);
      List<List<Answer>> answers = open.stream().map(rig::send).toList();
      rig.ranges.forEach(range -> range.frozen = false);
      for (int ms = 0; ms < 300 || answers.stream().anyMatch(List::isEmpty); ms++) {
        rig.passWithoutRest(1);
        mostBytes = Math.max(mostBytes, rig.usedBytes());
      }
      open =
          IntStream.range(0, open.size())
              .filter(i -> answers.get(i).getFirst() instanceof Answer.Retry)
              .mapToObj(open::get)
              .toList();
    }
    return mostBytes;
  }
}
