package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One seed of {@link CallFuzzTest}: random calls on a rig, between faults and leaps of time. */
final class FuzzedRun {
  private static final long PATIENCE_MS = 60_000;

  /** For the periods, spans and hours of history that a range's limits go on to have. */
  private static final long SLACK_BYTES = 8 << 10;

  private static final Request ALL_USAGE = new Request.ReadUsage(SHOP, null, true);

  /** What has happened, to be shown after a failure. */
  final List<Supplier<String>> story = new ArrayList<>();

  private final Dice dice;
  private final FuzzedCalls calls;
  private final AnswerLaws laws = new AnswerLaws();

  private final List<OldDisks> oldDisks = new ArrayList<>();
  private Rig rig = newRig();
  private int largeEventsLeft;
  private boolean hasVouches;

  FuzzedRun(long seed) {
    dice = new Dice(seed);
    calls = new FuzzedCalls(dice, () -> rig.millis());
    largeEventsLeft = dice.chance(Integer.getInteger("fuzzLargePercent", 50)) ? 2 : 0;
  }

  private static Rig newRig() {
    Rig fresh = new Rig();
    fresh.zones = ZoneId::of;
    fresh.follows = CostLaws::apply;
    return fresh;
  }

  void runWithVouches() {
    hasVouches = true;
    run();
  }

  void run() {
    run(() -> 40 + dice.below(160));
  }

  /** The crowd comes last, since its limits by the minute would make any long leap slow. */
  void runWithACrowd() {
    largeEventsLeft = 0;
    run(() -> dice.below(20));
    crowd();
  }

  private void run(IntSupplier steps) {
    List<Runnable> events =
        dice.favouring(
            List.of(
                this::leap,
                this::leap,
                () -> pass(dice.upTo(2_000)),
                this::split,
                this::merge,
                this::callsAtOnce,
                this::callsThroughAFault,
                this::expireRecords,
                this::upgrade,
                rarely(this::restore),
                rarely(this::purge),
                rarely(this::flood),
                rarely(this::habit)),
            List.of(this::callsAtOnce));
    // Entries of format 7 keep its faults with extreme amounts.
    rig.clusterFormat =
        !calls.hasExtremes() && dice.chance(30) ? (hasVouches ? 8 : 7) : rig.clusterFormat;
    if (rig.clusterFormat >= 8) {
      calls.enterFormat8();
    }
    IntStream.range(0, 3).forEach(_ -> decide(calls.putPlan()));
    calls.signUp().forEach(this::decide);
    if (dice.chance(50)) {
      split();
    }
    for (int left = steps.getAsInt(); left > 0; left--) {
      if (hasVouches && dice.chance(10)) {
        dice.<Runnable>pick(this::copyDisks, this::vouch, this::vouchForAnOldDisk, this::split)
            .run();
      } else if (dice.chance(75)) {
        decide(calls.next());
      } else {
        dice.pick(events).run();
      }
    }
    leap();
    decide(ALL_USAGE);
    assertReplicasAgree();
    CostLaws.assertHoldsWhatItCounts(rig);
  }

  private void crowd() {
    upgrade();
    var resume = new WorkspaceChange.Put(WorkspaceEdit.NONE.suspending(false), rig.millis());
    decide(new WorkspaceChange(SHOP, resume, ChangeTerms.of(0)));
    var crowd = new FuzzedCrowd(dice);
    crowd.firstLimits().forEach(this::decide);
    decide(crowd.bills());
    if (dice.chance(35)) {
      crowd.moreLimits(rig.millis()).forEach(this::decide);
      for (int minutes = dice.pick(1, 30); minutes > 0; minutes--) {
        decide(crowd.longJobs(minutes == 1 ? 150 : 1));
        leapBy(FuzzedCrowd.MINUTE_MS);
      }
      decide(crowd.commits());
    } else {
      famine(crowd);
    }
    assertReplicasAgree();
    CostLaws.assertHoldsWhatItCounts(rig);
  }

  /** From when nothing more is admitted, the state must stay within what was counted by then. */
  private void famine(FuzzedCrowd crowd) {
    boolean limitsComeFirst = dice.chance(70);
    if (limitsComeFirst) {
      crowd.moreLimits(rig.millis()).forEach(this::decide);
    }
    long counted = CostLaws.lastingBytes(rig) + rig.reservedBytes();
    tell("the heap has no more room");
    rig.admitsNothing = true;
    pass(20);
    if (!limitsComeFirst) {
      crowd.moreLimits(rig.millis()).forEach(this::offer);
    }
    for (int round = 0; round < 12; round++) {
      leapBy(dice.pick(1_300, 1_300, 1_300, 30_000));
      List<Request> bills = crowd.bills();
      decide(bills);
      if (crowd.isExtreme && round % 4 == 0) {
        decide(crowd.refundsOf(bills));
      }
      crowd.growth().stream().limit(round % 3 == 0 ? Long.MAX_VALUE : 0).forEach(this::send);
      pass(20);
      assertThat(CostLaws.lastingBytes(rig))
          .as("the heap, of which %d bytes were counted", counted)
          .isLessThan((crowd.isExtreme ? 2 : 1) * counted + SLACK_BYTES * rig.ranges.size());
    }
  }

  /** For a call that may be refused for good. */
  private void offer(Request request) {
    send(request);
    pass(100);
  }

  private Runnable rarely(Runnable event) {
    return () -> {
      if (dice.chance(35)) {
        if (dice.chance(50)) {
          calls.credit().forEach(this::decide);
        }
        event.run();
        calls.probes().forEach(this::decide);
      }
    };
  }

  private void leap() {
    long spanMs = calls.spanMs;
    long leapMs = dice.upTo(dice.pick(spanMs / 10, spanMs / 2, spanMs, spanMs, 3 * spanMs));
    leapBy(dice.chance(3) ? 50 * spanMs : leapMs);
  }

  private void leapBy(long millis) {
    rig.skipTo(rig.millis() + millis);
    tell("the time leaps");
    if (dice.chance(20)) {
      tell("each range gets a new leader");
      List.copyOf(rig.ranges).forEach(range -> range.changeLeader(true));
    }
    pass(dice.pick(0, 0, 20, 600));
  }

  private void split() {
    if (comeToRest() && rig.ranges.size() < 5 && rig.ranges.getFirst().machine.mayLogSplit()) {
      tell("home splits");
      rig.split(2 + dice.below(2));
      comeToRest();
      rig.ranges.sort(Comparator.comparing(range -> range.bounds.first()));
    }
  }

  private void merge() {
    if (comeToRest()
        && rig.ranges.size() > 1
        && rig.ranges.get(1).machine.mayLogSplit()
        && rig.ranges.getFirst().machine.mayAbsorb(rig.ranges.get(1).machine)) {
      tell("home absorbs the next range");
      rig.merge();
    }
  }

  private void callsAtOnce() {
    decide(someCalls());
  }

  private List<Request> someCalls() {
    return IntStream.range(0, 2 + dice.below(4)).mapToObj(_ -> calls.next()).toList();
  }

  private void callsThroughAFault() {
    throughAFault(someCalls());
  }

  private void throughAFault(List<Request> requests) {
    int index = dice.below(rig.ranges.size());
    Rig.Range range = rig.ranges.get(index);
    int fault = dice.below(3);
    tell(
        List.of("range %d stalls", "no mail reaches range %d", "range %d loses its leader")
                .get(fault)
                .formatted(index)
            + " during the next calls, which are then sent again");
    range.frozen = fault == 0;
    rig.delivers = mail -> fault != 1 || !range.bounds.contains(mail.to());
    requests.forEach(this::send);
    if (fault == 2) {
      IntStream.range(0, dice.below(4)).forEach(_ -> rig.step());
      range.changeLeader(dice.chance(50));
    } else if (dice.chance(30)) {
      leap();
    }
    pass(dice.pick(20, 700, 3_000));
    endFaults();
    decide(requests);
  }

  private void endFaults() {
    rig.ranges.forEach(range -> range.frozen = false);
    rig.delivers = _ -> true;
  }

  private void copyDisks() {
    tell("the disks are copied beside calls");
    List<Request> requests = someCalls();
    requests.forEach(this::send);
    IntStream.range(0, dice.below(6)).forEach(_ -> rig.step());
    oldDisks.add(new OldDisks(rig));
    decide(requests);
  }

  /** Nothing that can be read changes, unless it does so by itself in that time. */
  private void vouch() {
    upgrade();
    pass(1_000);
    Answer before = decide(ALL_USAGE);
    long dueAtMs = soonestDueMs();
    int index = dice.below(rig.ranges.size());
    tell("a vouch for range %d loses nothing".formatted(index));
    OldDisks.vouchFor(rig.ranges.get(index));
    pass(300);
    Answer after = decide(ALL_USAGE);
    if (before instanceof Answer.Usage was
        && after instanceof Answer.Usage is
        && rig.millis() < dueAtMs) {
      Predicate<LimitUsage> lasts =
          row ->
              row.window() == null
                  && row.periodStartMs() < rig.millis() - 2_000
                  && row.periodEndMs() > rig.millis();
      assertThat(is.limits()).containsAll(was.limits().stream().filter(lasts).toList());
    }
  }

  private long soonestDueMs() {
    return rig.ranges.stream()
        .map(range -> ((RangeMachine) range.machine).ledger().state())
        .mapToLong(it -> Math.min(it.accounts().soonestDueMs(), it.holds().soonestExpiryMs()))
        .min()
        .orElseThrow();
  }

  private void vouchForAnOldDisk() {
    if (!oldDisks.isEmpty()) {
      upgrade();
      OldDisks disks = dice.recent(oldDisks);
      oldDisks.subList(oldDisks.indexOf(disks) + 1, oldDisks.size()).clear();
      tell(
          "a vouch takes %s back to copy %d"
              .formatted(disks.putBack(dice.pick(rig.ranges)), oldDisks.size()));
      laws.forgetDecisions();
      calls.probes().forEach(this::decide);
    }
  }

  private void upgrade() {
    tell("the cluster is in format 9");
    rig.clusterFormat = 9;
    calls.enterFormat8();
  }

  /** The store may keep a record for any time beyond the retention. */
  private void expireRecords() {
    tell("old records expire");
    rig.forgottenThroughMs = rig.millis() - 25 * HOUR_MS;
    rig.stored.values().removeIf(record -> record.endedAtMs() <= rig.forgottenThroughMs);
  }

  private void restore() {
    pass(1_000);
    Map<String, Long> before = workByPeriod();
    tell("a backup is restored");
    Rig fresh = newRig();
    RiggedRestore.restore(rig, fresh);
    rig = fresh;
    oldDisks.clear();
    workByPeriod()
        .forEach(
            (period, work) ->
                assertThat(work)
                    .as(period)
                    .isGreaterThanOrEqualTo(before.getOrDefault(period, 0L)));
  }

  private Map<String, Long> workByPeriod() {
    Map<String, Long> work = new HashMap<>();
    if (decide(ALL_USAGE) instanceof Answer.Usage usage) {
      for (LimitUsage row : usage.limits()) {
        String period = row.name() + " " + row.periodStartMs() + " " + row.periodEndMs();
        work.merge(period, row.window() == null ? row.used() + row.overage() : 0, Long::sum);
      }
    }
    return work;
  }

  private void purge() {
    Request deletion = WorkspaceChange.delete(SHOP, true, 0);
    if (dice.chance(70)) {
      decide(deletion);
    } else {
      someCalls().forEach(this::send);
      send(deletion);
      tell("the workspace is purged beside other calls");
      IntStream.range(0, 1 + dice.below(4)).forEach(_ -> rig.step());
    }
    Rig.Range away = rig.ranges.size() > 1 && dice.chance(50) ? rig.ranges.getLast() : null;
    if (away != null) {
      tell("the last range hears nothing of the purge's stages, and still gets calls");
      rig.delivers = mail -> !away.bounds.contains(mail.to());
      away.frozen = dice.chance(50);
    }
    for (int hours : List.of(12, 11, 3, 12, 12, 2, 1)) {
      leapBy(hours * HOUR_MS);
      pass(100);
      if (dice.chance(20)) {
        send(calls.onAnOldKey());
      }
    }
    List<Request> signUp = calls.signUp();
    signUp.stream().limit(dice.below(2)).forEach(this::send);
    pass(40);
    endFaults();
    signUp.forEach(this::decide);
    IntStream.range(0, 8).forEach(_ -> decide(calls.onAnOldKey()));
  }

  private void flood() {
    if (largeEventsLeft-- > 0) {
      for (List<Request> wave : calls.flood()) {
        if (dice.chance(50)) {
          throughAFault(wave);
        } else {
          decide(wave);
        }
      }
    }
  }

  private void habit() {
    if (largeEventsLeft-- > 0) {
      Supplier<Request> change = calls.habit();
      IntStream.range(0, dice.pick(45, 150)).forEach(_ -> decide(change.get()));
      leapBy(calls.spanMs + 1_000);
    }
  }

  private Answer decide(Request request) {
    return decide(List.of(request)).getFirst();
  }

  /** Sends them at once, and each again until its answer is final, as every client does. */
  private List<Answer> decide(List<Request> requests) {
    rig.tick(dice.below(2));
    Map<Integer, List<Answer>> open = new LinkedHashMap<>();
    IntStream.range(0, requests.size()).forEach(i -> open.put(i, send(requests.get(i))));
    List<Answer> finals = new ArrayList<>();
    for (long waitedMs = 0, pauseMs = 1;
        ;
        waitedMs += pauseMs, pauseMs += pauseMs < 64 ? pauseMs : 0) {
      comeToRest();
      for (int i : List.copyOf(open.keySet())) {
        Answer answer = open.get(i).isEmpty() ? null : open.get(i).getFirst();
        if (answer != null && !(answer instanceof Answer.Retry)) {
          open.remove(i);
          finals.add(answer);
          if (i < 5) {
            tell(requests.get(i), answer);
          }
          laws.check(requests.get(i), answer, rig.millis());
        }
      }
      if (open.isEmpty()) {
        return finals;
      } else if (waitedMs > PATIENCE_MS) {
        int first = open.keySet().iterator().next();
        throw new AssertionError(
            "no final answer from a healthy cluster: " + open.get(first) + requests.get(first));
      }
      rig.tick(pauseMs);
      open.replaceAll((i, answers) -> answers.isEmpty() ? answers : send(requests.get(i)));
    }
  }

  private List<Answer> send(Request request) {
    laws.noteSent(request, rig.millis());
    return rig.send(request);
  }

  private void assertReplicasAgree() {
    for (Rig.Range range : rig.ranges) {
      assertThat(Rig.imageOf(range.follower)).containsExactlyElementsOf(Rig.imageOf(range.machine));
    }
  }

  private void pass(long millis) {
    for (long left = millis; left > 0; left -= 20) {
      rig.tick(20);
      comeToRest();
    }
  }

  /** False if the ranges keep asking each other, as they may until the clock moves. */
  private boolean comeToRest() {
    return IntStream.range(0, 60).anyMatch(_ -> !rig.step());
  }

  private void tell(Request request, Answer answer) {
    long nowMs = rig.millis();
    story.add(() -> "%s %s -> %.600s".formatted(Instant.ofEpochMilli(nowMs), request, answer));
  }

  private void tell(String event) {
    long nowMs = rig.millis();
    story.add(() -> Instant.ofEpochMilli(nowMs) + " " + event);
  }
}
