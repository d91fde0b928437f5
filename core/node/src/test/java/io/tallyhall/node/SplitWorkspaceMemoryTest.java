package io.tallyhall.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In whatever order a workspace gets its limits, ranges, holds and grants, it stops at its share.
 */
class SplitWorkspaceMemoryTest {
  private static final long BUDGET = 4 << 20;
  private static final String BIG = "big";
  private static final Amounts ONE = Amounts.of("m0", 1);
  private static final long HOUR_MS = 3_600_000;

  private MemoryCluster cluster;

  @BeforeEach
  void found() throws IOException {
    cluster = MemoryCluster.found(List.of("a", "b", "c"), 1);
    cluster.names.forEach(name -> cluster.node(name).limitState(BUDGET));
    cluster.run(1_500);
  }

  @Test
  void aSplitThatWouldCopyTooManyLimitsChangesNothing() {
    assertThat(take(48, 1, n -> put(BIG, n, PeriodKind.MONTH))).isEqualTo(48);

    assertThat(split(32)).isInstanceOfSatisfying(AdminReply.Failed.class, this::assertNoMemory);
    assertThat(ranges()).isEqualTo(1);
    assertThat(split(4)).isInstanceOf(AdminReply.Ranges.class);
    assertStoppedAtItsShare();
  }

  @Test
  void aSplitOfSeveralEntriesIsJudgedWhole() {
    cluster.names.forEach(name -> cluster.node(name).limitState(4 * BUDGET));
    cluster.run(1_500);
    assertThat(split(1_024)).isInstanceOfSatisfying(AdminReply.Failed.class, this::assertNoMemory);
    assertThat(ranges()).isEqualTo(1);
  }

  @Test
  void splittingAgainAndAgainStops() {
    take(8, 1, n -> put(BIG, n, PeriodKind.MONTH));
    for (int ways = 2; ways <= 256; ways *= 2) {
      split(ways);
    }
    assertThat(ranges()).isEqualTo(32);
    assertStoppedAtItsShare();
  }

  @ParameterizedTest
  @CsvSource({"32, MONTH, 1", "32, MONTH, 48", "32, LIFETIME, 1", "4, MINUTE, 1"})
  void limitsThatComeAfterTheSplitStop(int ways, PeriodKind period, int atOnce) {
    assertThat(split(ways)).isInstanceOf(AdminReply.Ranges.class);
    assertThat(take(48, atOnce, n -> put(BIG, n, period))).isBetween(1, 47);
    assertStoppedAtItsShare();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40})
  void limitsThatRaceTheSplitStop(int millisAfter) {
    take(1, 1, n -> put(BIG, n, PeriodKind.MONTH));
    List<AdminReply> replies = new ArrayList<>();
    cluster.node("a").admin(new AdminRequest.Split(BIG, 32, null, 0), replies::add);
    cluster.run(millisAfter);
    for (int n = 1; n < 48; n++) {
      Request put = put(BIG, n, PeriodKind.MONTH);
      for (String name : cluster.names) {
        cluster.node(name).attempt(put, put.position(), Long.MAX_VALUE, _ -> {});
      }
    }
    cluster.await("the split", () -> !replies.isEmpty());
    assertStoppedAtItsShare();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void holdsLimitsGrantsAndRangesHaveOneShare(int ways) {
    take(1, 1, n -> put(BIG, n, PeriodKind.MONTH));
    split(ways);
    take(30_000, 200, n -> Request.Decide.reserve(BIG, "h" + n, ONE, HOUR_MS));
    take(2_000, 20, n -> new Request.Grant(BIG, "m0", "g" + n, 1));
    take(48, 1, n -> put(BIG, n + 1, PeriodKind.MONTH));

    assertThat(split(2 * ways)).isInstanceOf(AdminReply.Failed.class);
    assertStoppedAtItsShare();
    LimitSpec spec = LimitSpec.of("m0", PeriodKind.MONTH);
    assertThat(ask(new Request.PutLimit(BIG, "m0", spec, 5, null, 999)))
        .as("a cut")
        .isEqualTo(Status.OK);
  }

  @Test
  void aLimitByTheMinutePaysForADayOfPeriodsInEachRange() {
    split(2);
    int limits = take(48, 1, n -> put(BIG, n, PeriodKind.MINUTE));
    cluster.run(2_000);
    // Each range keeps 25 hours of periods, of 44 bytes and a link of 40.
    assertThat(usedBytes()).isGreaterThan(2L * limits * 25 * 60 * 84);
    assertStoppedAtItsShare();
  }

  @Test
  void deletingLimitsMakesRoomAgain() {
    split(32);
    int limits = take(48, 1, n -> put(BIG, n, PeriodKind.MONTH));
    for (int n = 1; n < limits; n++) {
      assertThat(ask(new Request.DeleteLimit(BIG, "m" + n, null, 100 + n))).isEqualTo(Status.OK);
    }
    assertThat(ask(put(BIG, 99, PeriodKind.MONTH))).isEqualTo(Status.OK);
  }

  @Test
  void limitsStayWithinTheBudgetOfASmallNodeThatIsNoPeerOfHome() throws IOException {
    cluster = MemoryCluster.found(List.of("a", "b", "c", "d", "e", "f", "g", "h", "i"), 1);
    cluster.names.forEach(name -> cluster.node(name).limitState(16 * BUDGET));
    take(1, 1, n -> put(BIG, n, PeriodKind.MONTH));
    split(2);
    String home = requireNonNull(rangesOf(BIG).getFirst().leader());
    List<String> strangers = new ArrayList<>(cluster.names);
    rangesOf(null).stream()
        .filter(range -> range.replicas().contains(home))
        .forEach(range -> strangers.removeAll(range.replicas()));
    Node small = cluster.node(strangers.getFirst());
    small.limitState(BUDGET);
    long away = rangesOf(BIG).getLast().id();
    cluster.admin("a", new AdminRequest.Move(away, home, strangers.getFirst(), 0));
    cluster.run(5_000);

    take(60, 1, n -> put(BIG, n + 1, PeriodKind.MINUTE));
    cluster.run(2_000);

    assertThat(small.stats().state().usedBytes()).isLessThanOrEqualTo(BUDGET);
  }

  private void assertStoppedAtItsShare() {
    cluster.run(2_000);
    assertThat(usedBytes()).isLessThan(BUDGET * 55 / 100);
    assertThat(ask(put("newcomer", 0, PeriodKind.MONTH))).isEqualTo(Status.OK);
    assertThat(ask(new Request.Grant("newcomer", "m0", "g", 1))).isEqualTo(Status.GRANTED);
    assertThat(take(1_000, 100, n -> Request.Decide.reserve("newcomer", "h" + n, ONE, HOUR_MS)))
        .isEqualTo(1_000);
  }

  private void assertNoMemory(AdminReply.Failed refusal) {
    assertThat(refusal.status()).isEqualTo(Status.BUSY);
    assertThat(refusal.message()).contains("no memory", "share");
  }

  /** Sends calls until one is refused for memory, and returns how many were taken. */
  private int take(int most, int atOnce, IntFunction<Request> calls) {
    int taken = 0;
    for (int sent = 0; sent < most && taken == sent; sent += atOnce) {
      for (Answer answer : ask(IntStream.range(sent, sent + atOnce).mapToObj(calls).toList())) {
        assertThat(answer.status()).isIn(Status.OK, Status.ALLOWED, Status.GRANTED, Status.BUSY);
        taken += answer.status() == Status.BUSY ? 0 : 1;
      }
    }
    return taken;
  }

  private Status ask(Request request) {
    return ask(List.of(request)).getFirst().status();
  }

  private List<Answer> ask(List<Request> requests) {
    return cluster.ask(requests, refusal -> refusal.message().contains("memory"));
  }

  private AdminReply split(int ways) {
    return cluster.admin("a", new AdminRequest.Split(BIG, ways, null, 0));
  }

  private int ranges() {
    return rangesOf(BIG).size();
  }

  private List<AdminReply.RangeInfo> rangesOf(@Nullable String workspace) {
    return ((AdminReply.Ranges) cluster.admin("a", new AdminRequest.ListRanges(workspace)))
        .ranges();
  }

  private long usedBytes() {
    return cluster.node("a").stats().state().usedBytes();
  }

  private static Request put(String workspace, int number, PeriodKind period) {
    String name = "m" + number;
    return new Request.PutLimit(
        workspace, name, LimitSpec.of(name, period), 1L << 40, null, number + 1);
  }
}
