package io.tallyhall.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.RoomAhead;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DenialWaitsTest {
  private static final long NOW = 1_000_000;
  private static final long MINUTE = 53_000;
  private static final long MONTH = 1_800_000_000;
  private static final long SLACK = RoomForecast.EXPIRY_SLACK_MS;

  private final List<Request> asked = new ArrayList<>();
  private final List<Runnable> timers = new ArrayList<>();
  private final List<Answer.OpenHold> holds = new ArrayList<>();
  private int silentRange = -1;
  private long nanos;
  private final DenialWaits waits = new DenialWaits(() -> nanos);
  private @Nullable List<LimitUsage> usage;
  private List<LimitUsage> usageOfAnn = List.of();
  private @Nullable List<RoomAhead> ahead = List.of();
  private List<String> narrowed = List.of();
  private long openFromMs;
  private long openUntilMs = Answer.NEVER;
  private Answer checked = new Answer.Allowed(NOW, null, false);

  @Test
  void waitsForTheLastOfTheLimitsThatAreUsedUp() {
    LimitUsage otherMeter =
        new LimitUsage("o", "o", 1, 1, 0, 1, 0, NOW + 2 * MONTH, false, false, 0);
    usage = List.of(limit(10, 10, 0, 10, MINUTE), limit(10, 10, 0, 10, MONTH), otherMeter);
    assertThat(waitFor(1)).hasValue(MONTH);
    usage = List.of(limit(10, 10, 0, 10, MINUTE), limit(99, 10, 0, 99, MONTH));
    assertThat(waitFor(1)).hasValue(MINUTE);
  }

  @Test
  void givesNoWaitWhereNoneHelps() {
    usage = List.of(limit(8, 0, 0, 8, MINUTE));
    assertThat(waitFor(9)).as("more than the whole limit").isEmpty();
    usage = List.of(limit(10, 10, 0, 4, MINUTE));
    assertThat(waitFor(5)).as("cut from the next period on").isEmpty();
    usage = List.of(new LimitUsage("l", "t", 10, 10, 0, 10, 0, Answer.NEVER, false, false, 0));
    assertThat(waitFor(1)).as("a lifetime limit").isEmpty();
    usage = List.of(limit(20, 0, 0, 4, MINUTE), limit(10, 10, 0, 10, MONTH));
    assertThat(waitFor(5)).as("a grant that ends before the month does").isEmpty();
  }

  @Test
  void aHoldsExpiryFreesNoRoomThatItHasReported() {
    usage = List.of(limit(10, 0, 10, 10, MONTH));
    holds.add(
        new Answer.OpenHold(
            "h", Amounts.of("t", 8), NOW, NOW + 4_000, List.of("l"), Amounts.of("t", 7)));
    holds.add(hold(2, 9_000));
    assertThat(waitFor(1)).hasValue(4_000 + SLACK);
    assertThat(waitFor(3)).hasValue(9_000 + SLACK);
    assertThat(waitFor(4)).hasValue(MONTH);
  }

  @Test
  void aHoldOfAnEarlierPeriodMayBeAllThatIsInTheWay() {
    usage = List.of(limit(0, 0, 0, 10, MONTH));
    holds.add(new Answer.OpenHold("h", Amounts.of("t", 8), 0, NOW + 4_000, List.of()));
    assertThat(waitFor(5)).hasValue(MONTH);
    narrowed = List.of("l");
    assertThat(waitFor(5)).hasValue(4_000 + SLACK);
    assertThat(waitFor(9)).hasValue(MONTH);
  }

  @Test
  void aWaitLiesOutsideAScheduledSuspension() {
    usage = List.of(limit(10, 8, 0, 10, MONTH));
    openFromMs = NOW + 4_000;
    assertThat(waitFor(2)).hasValue(4_000);
    assertThat(waitFor(3)).hasValue(MONTH);
    openFromMs = Answer.NEVER;
    assertThat(waitFor(2)).isEmpty();
    openFromMs = 0;
    openUntilMs = NOW + 4_000;
    assertThat(waitFor(3)).isEmpty();
  }

  @Test
  void whatACutWillTakeMakesNoRoom() {
    usage =
        List.of(
            new LimitUsage(
                "l", "t", 10, 1, 9, 5, 0, NOW + MONTH, false, false, 0, 5, 0, null, false));
    holds.addAll(List.of(hold(3, 90_000), hold(3, 5_000), hold(3, 20_000)));
    assertThat(waitFor(1)).hasValue(20_000 + SLACK);
    assertThat(waitFor(5)).hasValue(MONTH);
  }

  @Test
  void waitsUntilEnoughHoldsOfThisPeriodHaveExpiredInAllRanges() {
    usage = List.of(limit(10, 1, 9, 10, MONTH));
    holds.addAll(List.of(hold(3, 90_000), hold(3, 5_000), hold(3, 20_000)));
    holds.add(new Answer.OpenHold("last month's", Amounts.of("t", 9), 0, NOW + 1_000));
    assertThat(waitFor(3)).hasValue(5_000 + SLACK);
    assertThat(waitFor(4)).hasValue(20_000 + SLACK);
    assertThat(waitFor(10)).hasValue(MONTH);
    usage = List.of(limit(10, 1, 9, 10, MINUTE));
    assertThat(waitFor(9)).hasValue(MINUTE);
  }

  @Test
  void aHoldThatTheLimitDidNotAdmitFreesNothingOnIt() {
    usage = List.of(limit(10, 1, 9, 10, MONTH));
    holds.add(new Answer.OpenHold("old plan's", Amounts.of("t", 9), NOW, NOW + 1_000, List.of()));
    holds.add(new Answer.OpenHold("own", Amounts.of("t", 9), NOW, NOW + 9_000, List.of("l")));
    assertThat(waitFor(1)).hasValue(9_000 + SLACK);
  }

  @Test
  void overageTakesWhatHoldsFreeFirst() {
    usage = List.of(new LimitUsage("l", "t", 10, 4, 6, 10, 1, NOW + MONTH, false, false, 2));
    holds.addAll(List.of(hold(3, 5_000), hold(3, 20_000)));
    assertThat(waitFor(2)).hasValue(20_000 + SLACK);
    assertThat(waitFor(5)).hasValue(MONTH);
  }

  @Test
  void aReplayIsAdvisedByTheWorkspaceAndTheClustersTimeAsTheyAreNow() {
    usage = List.of(limit(10, 10, 0, 10, MINUTE));
    assertThat(find(1, true)).isCompletedWithValue(OptionalLong.of(0));
    checked = new Answer.Denied(NOW + 50_000, "l", NOW + MINUTE, false);
    assertThat(find(1, true)).isCompletedWithValue(OptionalLong.of(MINUTE - 50_000));
  }

  @Test
  void aStormOfDenialsSharesAFewReadsASecond() {
    usage = List.of(limit(10, 10, 0, 10, MINUTE));
    for (int i = 0; i < 1_000; i++) {
      assertThat(waitFor(1)).hasValue(MINUTE);
    }
    assertThat(asked).hasSize(DenialWaits.CALM_DENIALS);
    nanos += 1_000_000_000;
    usage = List.of(limit(10, 10, 0, 10, MONTH));
    assertThat(waitFor(1)).hasValue(MONTH);
  }

  @Test
  void aStormAndItsReplaysDoNotWaitForTheNextRead() {
    usage = List.of(limit(10, 10, 0, 10, MINUTE));
    for (int i = 0; i <= DenialWaits.CALM_DENIALS; i++) {
      assertThat(waitFor(1)).hasValue(MINUTE);
    }
    nanos += 1_000_000_000;
    usage = null;

    assertThat(find(1, true)).isCompletedWithValue(OptionalLong.of(MINUTE - 1_000));
    assertThat(waitFor(1)).hasValue(MINUTE);
    assertThat(asked).hasSize(DenialWaits.CALM_DENIALS + 1);
  }

  @Test
  void aStormListsTheHoldsOnlyEveryFewSeconds() {
    usage = List.of(limit(10, 0, 10, 10, MONTH));
    holds.add(hold(10, 20_000));
    for (int i = 0; i <= DenialWaits.CALM_DENIALS; i++) {
      waitFor(1);
    }
    asked.clear();
    holds.set(0, hold(10, 30_000));

    for (int millis = 10; millis < DenialWaits.HOLDS_REFRESH_MS; millis += 10) {
      nanos += 10_000_000;
      assertThat(waitFor(1)).hasValue(20_000 + SLACK);
    }
    assertThat(asked).hasOnlyElementsOfType(Request.ReadUsage.class).hasSize(9);
    nanos += 10_000_000;
    assertThat(waitFor(1)).hasValue(30_000 + SLACK);
  }

  @Test
  void aWorkspaceThatCannotBeReadGivesAShortWait() {
    CompletableFuture<OptionalLong> wait = find(1, false);
    timers.forEach(Runnable::run);
    assertThat(wait).isCompletedWithValue(OptionalLong.of(DenialWaits.UNKNOWN_WAIT_MS));
  }

  @Test
  void theHoldsOfOnlySomeRangesGiveAShortWait() {
    usage = List.of(limit(10, 4, 6, 10, MONTH));
    holds.addAll(List.of(hold(3, 3_600_000), hold(3, 20_000)));
    silentRange = 1;

    CompletableFuture<OptionalLong> wait = find(3, false);
    timers.forEach(Runnable::run);

    assertThat(wait).isCompletedWithValue(OptionalLong.of(DenialWaits.UNKNOWN_WAIT_MS));
    assertThat(waitFor(7)).as("no hold matters").hasValue(MONTH);
  }

  @Test
  void waitsForTheLevelThatDidNotDenyToo() {
    usage = List.of(limit(10, 10, 0, 10, MINUTE));
    usageOfAnn = List.of(new LimitUsage("each", "t", 5, 5, 0, 5, 1, NOW + MONTH, false, false, 0));
    assertThat(
            waits.find(
                Request.Decide.charge("w", "k", Amounts.of("t", 1)).by(Party.of("ann")),
                new Answer.Denied(NOW, "l", NOW + MINUTE, false),
                new DenialWaits.Reader(this::answer, (_, task) -> timers.add(task))))
        .isCompletedWithValue(OptionalLong.of(MONTH));
  }

  @Test
  void aSubjectWaitsForItsOwnHolds() {
    usage = List.of(limit(10, 0, 9, 10, MONTH));
    holds.add(hold(9, 1_000));
    usageOfAnn = List.of(new LimitUsage("each", "t", 5, 0, 5, 5, 1, NOW + MONTH, false, false, 0));
    assertThat(
            waits.find(
                Request.Decide.charge("w", "k", Amounts.of("t", 2)).by(Party.of("ann")),
                new Answer.Denied(NOW, "l", NOW + MONTH, false),
                new DenialWaits.Reader(this::answer, (_, task) -> timers.add(task))))
        .isCompletedWithValue(OptionalLong.of(40_000 + RoomForecast.EXPIRY_SLACK_MS));
  }

  @Test
  void goesByTheRoomThatHomeForesees() {
    usage = List.of(limit(10, 10, 0, 10, MINUTE));
    ahead =
        List.of(
            new RoomAhead("brief", "t", NOW + MINUTE, 2),
            new RoomAhead("brief", "t", NOW + MONTH, 30));
    assertThat(waitFor(2)).hasValue(MINUTE);
    assertThat(waitFor(3)).hasValue(MONTH);
    assertThat(waitFor(31)).isEmpty();
    ahead = null;
    assertThat(waitFor(3)).as("home is of an older release").hasValue(MINUTE);
  }

  @Test
  void aCallerWithLittleTimeGetsItsDenialWithoutTheFigures() {
    Answer.Denied denied = new Answer.Denied(NOW, "l", NOW + MINUTE, false);
    TreeMap<Long, Runnable> due = new TreeMap<>();
    List<Answer> told = new ArrayList<>();
    waits.add(
        Request.Decide.charge("w", "k", Amounts.of("t", 1)),
        denied,
        new DenialWaits.Reader((request, _) -> asked.add(request), due::put),
        50,
        told::add);
    assertThat(due.firstKey()).isEqualTo(50);
    due.firstEntry().getValue().run();
    assertThat(told).containsExactly(denied.withWait(DenialWaits.UNKNOWN_WAIT_MS));
    List.copyOf(due.values()).forEach(Runnable::run);
    assertThat(told).hasSize(1);
  }

  private OptionalLong waitFor(long amount) {
    return find(amount, false).resultNow();
  }

  private CompletableFuture<OptionalLong> find(long amount, boolean replayed) {
    return waits.find(
        Request.Decide.charge("w", "k", Amounts.of("t", amount)),
        new Answer.Denied(NOW, "l", NOW + MINUTE, replayed),
        new DenialWaits.Reader(this::answer, (_, task) -> timers.add(task)));
  }

  /** Each hold lies in a range of its own. */
  private void answer(Request request, Consumer<Answer> reply) {
    asked.add(request);
    if (request instanceof Request.ListHolds list && !list.party().isNone()) {
      reply.accept(new Answer.Holds(List.of(hold(4, 40_000), hold(1, 20_000)), null));
    } else if (request instanceof Request.ListHolds list) {
      int index = (int) list.position().keyLow();
      Position next = new Position(list.position().workspace(), 0, index + 1L);
      if (index != silentRange) {
        reply.accept(
            new Answer.Holds(List.of(holds.get(index)), index + 1 < holds.size() ? next : null));
      }
    } else if (request instanceof Request.Decide) {
      reply.accept(checked);
    } else if (request instanceof ReadSubject) {
      reply.accept(new Answer.Usage(usageOfAnn));
    } else if (usage != null && ((Request.ReadUsage) request).looksAhead()) {
      reply.accept(
          ahead == null
              ? new Answer.Refused(Status.INVALID, "unknown tag")
              : new Answer.Outlook(usage, ahead, narrowed, openFromMs, openUntilMs));
    } else if (usage != null) {
      reply.accept(new Answer.Usage(usage));
    }
  }

  private static LimitUsage limit(long size, long used, long held, long next, long endsInMs) {
    String name = endsInMs == MINUTE ? "brief" : "l";
    return new LimitUsage(name, "t", size, used, held, next, 1, NOW + endsInMs, false, false, 0);
  }

  private static Answer.OpenHold hold(long amount, long expiresInMs) {
    return new Answer.OpenHold("h", Amounts.of("t", amount), NOW, NOW + expiresInMs);
  }
}
