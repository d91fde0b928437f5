package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that is left for a later entry, beside hundreds of grants, changes no amount. */
@ParameterizedClass
@ValueSource(ints = {1, 3})
class PutOffCallsTest {
  private static final int HOLDS = 800;
  private static final long TTL_MS = 60_000;

  private final Rig rig = Rig.withLimit(0, 1);
  private final int ways;

  PutOffCallsTest(int ways) {
    this.ways = ways;
  }

  @BeforeEach
  void holdEachGrant() {
    long endMs = rig.millis() + 2 * TTL_MS;
    for (int i = 0; i < HOLDS; i++) {
      rig.ask(new Request.Grant(SHOP, "tokens", "g" + i, 100, endMs));
      rig.reserve("k" + i, 100, TTL_MS);
    }
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    rig.ask(new Request.Grant(SHOP, "tokens", "spare", 5 * HOLDS, endMs));
  }

  @AfterEach
  void replicasAgree() {
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitThatCameInTimeOutlastsItsHoldAndItsCredit(boolean leadersChange) {
    sendAll(i -> Decide.commit(SHOP, "k" + i, tokens(105)));
    stepUntilSomeArePutOff();

    rig.skipTo(rig.millis() + 3 * TTL_MS);
    if (leadersChange) {
      rig.ranges.forEach(range -> range.changeLeader(true));
    }
    rig.pass(5_000);

    assertRow(105L * HOLDS, 0);
  }

  @Test
  void streamsThatExpireTogetherAreBilledInFull() {
    for (int i = 0; i < HOLDS; i++) {
      rig.ask(Decide.report(SHOP, "k" + i, tokens(105), 1_000));
    }

    rig.skipTo(rig.millis() + 3 * TTL_MS);
    rig.pass(5_000);

    assertRow(105L * HOLDS, 0);
  }

  @Test
  void recordsThatAreBusyHaveBilledNothing() {
    List<List<Answer>> answers = sendAll(i -> Decide.record(SHOP, "r" + i, tokens(5 * HOLDS)));
    stepUntilSomeArePutOff();
    rig.ranges.forEach(range -> range.changeLeader(false));
    rig.pass(5_000);

    int billed = 0;
    for (int i = 0; i < HOLDS; i++) {
      boolean isBilled = rig.ask(Decide.lookup(SHOP, "r" + i)).status() == Status.FOUND;
      assertThat(answers.get(i).getFirst().status())
          .isIn(isBilled ? Status.COMMITTED : Status.BUSY, Status.UNKNOWN);
      billed += isBilled ? 1 : 0;
    }
    assertThat(rig.usage().overage()).isEqualTo(5L * HOLDS * (billed - 1));
  }

  @Test
  void whatReleasesHaveFreedIsNotDenied() {
    List<List<Answer>> releases = sendAll(i -> Decide.release(SHOP, "k" + i));
    stepUntilSomeArePutOff();
    long released =
        releases.stream()
            .flatMap(List::stream)
            .filter(it -> it.status() == Status.RELEASED)
            .count();

    assertThat(PlansTest.decided(rig, Decide.charge(SHOP, "c", tokens(100 * released + 5 * HOLDS))))
        .isInstanceOf(Answer.Allowed.class);
  }

  @Test
  void norIsWhatExpiredHoldsHave() {
    rig.skipTo(rig.millis() + TTL_MS + 2_000);

    List<Status> answers = new ArrayList<>();
    for (int i = 0; i < 5_000 && !answers.contains(Status.ALLOWED); i++) {
      List<Answer> answer = rig.send(Decide.charge(SHOP, "all", tokens(105 * HOLDS)));
      while (answer.isEmpty()) {
        rig.passWithoutRest(1);
      }
      answers.add(answer.getFirst().status());
      rig.passWithoutRest(1);
    }

    assertThat(answers).endsWith(Status.ALLOWED).doesNotContain(Status.DENIED);
    assertRow(105L * HOLDS, 0);
  }

  private List<List<Answer>> sendAll(IntFunction<Request> call) {
    return IntStream.range(0, HOLDS).mapToObj(call).map(rig::send).toList();
  }

  private void stepUntilSomeArePutOff() {
    var home = ((RangeMachine) rig.ranges.getFirst().machine).ledger().state();
    for (int ms = 0; !home.callAllowance().isSpentByAny(); ms++) {
      assertThat(ms).as("time until an allowance is spent").isLessThan(1_000);
      rig.tick(1);
      rig.step();
    }
  }

  private void assertRow(long used, long overage) {
    LimitUsage row = rig.usage();
    assertThat(List.of(row.used(), row.held(), row.overage())).containsExactly(used, 0L, overage);
  }
}
