package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Footprint;
import io.tallyhall.range.leader.MemoryGuard.Growth;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryTest {
  private static final long BUDGET = 1 << 20;
  private static final long HOUR_MS = 3_600_000;
  private static final long MINUTE_MS = 60_000;

  private Rig rig = withNeighbour(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void oneWorkspacesHoldsLeaveRoomForItsNeighbours(int ways) {
    rig = withNeighbour(ways);
    int held = untilRefused(n -> Request.Decide.reserve(SHOP, "h" + n, tokens(1), HOUR_MS));

    assertThat(rig.usedBytes()).isBetween(BUDGET * 4 / 10, BUDGET * 6 / 10);
    assertThat(rig.usage().held()).isEqualTo(held);
    assertThat(rig.service.refusals()).containsEntry(Growth.HOLD, 1L);
    assertOthersCanGrow();
    assertThat(rig.charge("charge", 1).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.reserve("h0", 1, HOUR_MS).status()).as("a resend").isEqualTo(Status.ALLOWED);
    assertThat(rig.put("tokens", 1L << 30).status()).as("a cut").isEqualTo(Status.OK);

    for (int n = 0; n < held / 2; n++) {
      rig.ask(new Request.Decide(Op.RELEASE, SHOP, "h" + n, Amounts.NONE, 0, false, 0));
    }
    assertThat(rig.reserve("h" + held, 1, HOUR_MS).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void holdsAreMeasuredAgainSoonAfterMemoryHasCeasedToBeAmple() {
    rig.budgetBytes = 1L << 40;
    rig.pass(10);
    assertThat(rig.reserve("first", 1, HOUR_MS).status()).isEqualTo(Status.ALLOWED);

    rig.budgetBytes = rig.usedBytes() / 2;
    rig.pass(10);

    assertThat(rig.reserve("second", 1, HOUR_MS).status()).isEqualTo(Status.BUSY);
  }

  /** Not after just one, since the last hold taken may have added a segment. */
  @Test
  void aRefusedHoldFitsOnceSomeOthersHaveEnded() {
    int held = untilRefused(n -> Request.Decide.reserve(SHOP, "h" + n, tokens(1), HOUR_MS));
    for (int n = 0; n < 64; n++) {
      rig.ask(Request.Decide.release(SHOP, "h" + n));
    }
    assertThat(rig.reserve("h" + held, 1, HOUR_MS).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aSmallWorkspaceGoesOnWhenLargeOnesHaveLeftNothing() {
    untilRefused(n -> Request.Decide.reserve(SHOP, "h" + n, tokens(1), HOUR_MS));
    Request reserve = Request.Decide.reserve("other", "k", tokens(1), HOUR_MS);
    rig.budgetBytes = rig.usedBytes() / 2;
    assertThat(rig.ask(reserve).status()).isEqualTo(Status.BUSY);
    rig.budgetBytes = rig.usedBytes() - 1;
    assertThat(rig.ask(reserve).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void oneWorkspacesGrantsLeaveRoomForItsNeighbours() {
    untilRefused(n -> new Request.Grant(SHOP, "tokens", "g" + n, 1));
    assertOthersCanGrow();
  }

  @Test
  void oneWorkspacesLimitsLeaveRoomForItsNeighbours() {
    untilRefused(
        n ->
            n % 2 == 0
                ? put(SHOP, "l" + n, PeriodKind.DAY, n + 1)
                : new Request.DeleteLimit(SHOP, "l" + (n - 1), null, n + 1));
    assertOthersCanGrow();
    assertThat(rig.put("tokens", 1L << 40).status()).as("no change").isEqualTo(Status.OK);
    assertThat(rig.ask(new Request.DeleteLimit(SHOP, "tokens", null, 0)).status())
        .isEqualTo(Status.OK);
  }

  @Test
  void signUpsStopWhileWorkspacesThatExistCanStillReserve() {
    int made = untilRefused(n -> put("w" + n, "tokens", PeriodKind.MINUTE, n + 1));

    assertThat(rig.usedBytes()).isBetween(BUDGET * 8 / 10, BUDGET * 9 / 10);
    assertThat(rig.ask(new Request.ListLimits("w" + made)).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(rig.reserve("h", 1, HOUR_MS).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void whatIsStillInTheLogCountsAndIsGivenBackIfItIsLost() {
    Rig.Range range = rig.ranges.getFirst();
    List<List<Answer>> answers = new ArrayList<>();
    for (int n = 0; n < 500; n++) {
      answers.add(rig.send(put("w" + n, "tokens", PeriodKind.DAY, n + 1)));
    }
    assertThat(answers.getLast()).extracting(Answer::status).containsExactly(Status.BUSY);
    range.changeLeader(false);
    rig.pass(100);

    untilRefused(n -> put("x" + n, "tokens", PeriodKind.DAY, n + 1));
    assertThat(rig.usedBytes()).isBetween(BUDGET * 8 / 10, BUDGET * 9 / 10);
  }

  @Test
  void callsThatChangeNothingLeaveNothing() {
    long before = rig.usedBytes();
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MONTH);
    for (String workspace : List.of(SHOP, "absent")) {
      rig.ask(new Request.DeleteLimit(workspace, "none", null, 1));
      rig.ask(new Request.PutLimit(workspace, "tokens", spec, 1, 99L, 2));
      rig.ask(new Request.Grant(workspace, "none", "g", 1));
      rig.ask(new Request.ReadUsage(workspace, null));
      rig.ask(new Request.Decide(Op.RELEASE, workspace, "unseen", Amounts.NONE, 0, false, 0));
    }
    rig.ask(new Request.PutLimit(SHOP, "tokens", spec, 1L << 40, null, 3));
    assertThat(rig.usedBytes()).isEqualTo(before);
  }

  @Test
  void pastPeriodsArePaidForWithTheLimitAndStayReadable() {
    rig.ask(put("minutely", "tokens", PeriodKind.MINUTE, 1));
    long paid = rig.usedBytes();
    for (int minute = 0; minute < 100; minute++) {
      rig.skipTo(Rig.START_MS + minute * MINUTE_MS + 30_000);
      rig.ask(Request.Decide.charge("minutely", "k" + minute, tokens(minute)));
    }
    for (int minute = 60; minute < 100; minute++) {
      Answer usage = rig.ask(new Request.ReadUsage("minutely", Rig.START_MS + minute * MINUTE_MS));
      assertThat(((Answer.Usage) usage).limits().getFirst().used()).isEqualTo(minute);
    }
    assertThat(rig.usedBytes()).isEqualTo(paid);
  }

  @Test
  void aLargeAccountIsWrittenInPiecesAndComesBackWhole() {
    rig.budgetBytes = 1L << 30;
    rig.ask(put(SHOP, "hourly", PeriodKind.HOUR, 1));
    for (int hour = 0; hour < 20; hour++) {
      rig.skipTo(Rig.START_MS + hour * HOUR_MS + 1_000);
      for (int n = 0; n < 200; n++) {
        rig.ask(new Request.Grant(SHOP, "hourly", "%0255d".formatted(hour * 200 + n), 1));
      }
    }
    Rig.Range range = rig.ranges.getFirst();
    assertThat(Rig.imageOf(range.machine))
        .hasSizeGreaterThan(4)
        .allMatch(piece -> piece.length < 256 << 10);
    Footprint before = ((RangeMachine) range.machine).accountsFootprint();
    range.changeLeader(true);
    assertThat(((RangeMachine) range.machine).accountsFootprint()).isEqualTo(before);
    rig.assertSound();
  }

  @Test
  void aSplitDividesTheFootprintAtTheMiddleOfTheAccounts() {
    int made = untilRefused(n -> put("w" + n, "tokens", PeriodKind.DAY, n + 1)) + 2;
    Rig.Range range = rig.ranges.getFirst();
    Footprint whole = ((RangeMachine) range.machine).accountsFootprint();
    assertThat(rig.service.led(range.id).accountsMidpoint(BUDGET)).isEmpty();
    Position middle = rig.service.led(range.id).accountsMidpoint(BUDGET / 8).orElseThrow();

    RangeMachine child =
        (RangeMachine) range.machine.split(List.of(new Bounds(middle, Position.MAX))).getFirst();
    assertThat(child.accountsFootprint().accounts()).isBetween(made / 4L, made * 3L / 4);
    assertThat(child.accountsFootprint().plus(((RangeMachine) range.machine).accountsFootprint()))
        .isEqualTo(whole);
  }

  private static Rig withNeighbour(int ways) {
    Rig rig = Rig.withLimit(1L << 40, ways);
    rig.budgetBytes = BUDGET;
    rig.ask(put("other", "tokens", PeriodKind.MONTH, 1));
    return rig;
  }

  private static Request put(String workspace, String name, PeriodKind period, long changeId) {
    return new Request.PutLimit(
        workspace, name, LimitSpec.of(name, period), 1_000_000, null, changeId);
  }

  /** Returns how many were taken. */
  private int untilRefused(IntFunction<Request> calls) {
    for (int n = 0; ; n++) {
      Answer answer = rig.ask(calls.apply(n));
      assertThat(rig.usedBytes()).isLessThan(BUDGET);
      if (answer instanceof Answer.Retry refusal) {
        assertThat(refusal.message()).startsWith("busy").contains("memory");
        return n;
      }
      assertThat(answer.status()).isIn(Status.OK, Status.ALLOWED, Status.GRANTED);
    }
  }

  private void assertOthersCanGrow() {
    for (int n = 0; n < 500; n++) {
      assertThat(
              rig.ask(Request.Decide.reserve("other", "k" + n, tokens(1), Rules.MAX_TTL_MS))
                  .status())
          .isEqualTo(Status.ALLOWED);
    }
    assertThat(rig.ask(new Request.Grant("other", "tokens", "g", 1)).status())
        .isEqualTo(Status.GRANTED);
    assertThat(rig.ask(put("newcomer", "tokens", PeriodKind.DAY, 1)).status()).isEqualTo(Status.OK);
  }
}
