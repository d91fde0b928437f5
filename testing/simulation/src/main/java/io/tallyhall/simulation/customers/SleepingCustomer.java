package io.tallyhall.simulation.customers;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A workspace whose streams die just before an outage. Their holds, its credit and some periods end
 * in that outage, and its change of plan comes due. It must be billed as if each had been on time.
 */
final class SleepingCustomer {
  private static final long HOUR_MS = 3_600_000;

  /** Every event lies within this time of the start. */
  static final long EVENTS_MS = 3 * HOUR_MS;

  private static final String METER = PriceList.METER;
  private static final long STEP_MS = HOUR_MS / 4;
  private static final long HELD = 10;

  private record Stream(String key, long total, long endsAtMs) {}

  final String name;
  private final World world;
  private final SeededRandom random;
  private final Inquiry callers;
  private final long startMs;
  private final long firstSize;
  private final long nextSize;
  private final long changeAtMs;
  private final long credit;
  private final long creditEndMs;
  private final boolean rollsOver;
  private final List<Stream> streams;

  SleepingCustomer(String name, World world, SeededRandom random, Inquiry callers) {
    this.name = name;
    this.world = world;
    this.random = random;
    this.callers = callers;
    startMs = world.epochMillis() - STEP_MS / 3;
    changeAtMs = someInstant();
    creditEndMs = someInstant();
    firstSize = random.between(50, 500);
    nextSize = random.between(50, 500);
    // What credit pays for after a new size is no question of order.
    credit = changeAtMs < startMs + HOUR_MS ? 0 : random.between(1, 1_000);
    rollsOver = random.chance(0.7);
    streams =
        LongStream.range(0, random.between(1, 3))
            .mapToObj(
                i ->
                    new Stream(
                        "s" + i, random.between(HELD, 600), someInstant() - (i + 1) * 60_000))
            .sorted(Comparator.comparingLong(Stream::endsAtMs))
            .toList();
  }

  void putPlans() {
    putPlan(
        "next",
        nextSize,
        () ->
            putPlan(
                "first",
                firstSize,
                () -> callers.ask(WorkspaceChange.put(name, onPlan("first"), newId()), _ -> {})));
  }

  void fallAsleep() {
    var change = new WorkspaceChange.Put(onPlan("next"), changeAtMs);
    callers.ask(new WorkspaceChange(name, change, ChangeTerms.of(newId())), _ -> {});
    if (credit > 0) {
      callers.ask(new Request.Grant(name, METER, "paid", credit, creditEndMs), _ -> {});
    }
    for (Stream stream : streams) {
      callers.askUndated(
          Request.Decide.reserve(name, stream.key, Amounts.of(METER, HELD), STEP_MS / 3),
          _ -> report(stream));
    }
  }

  /** After the outage. */
  void check() {
    callers.ask(new Request.ReadUsage(name, startMs), answer -> checkBill(rowOf(answer)));
    callers.ask(new Request.ReadUsage(name, null), answer -> checkBalance(rowOf(answer)));
  }

  private void report(Stream stream) {
    long ttlMs = stream.endsAtMs - world.epochMillis();
    callers.askUndated(
        Request.Decide.report(name, stream.key, Amounts.of(METER, stream.total), ttlMs), _ -> {});
  }

  private void checkBill(LimitUsage first) {
    long overage = workBy(Answer.NEVER) - used();
    require(
        first.used() == used() && first.overage() == overage && first.held() == 0,
        "it must have used %d with an overage of %d, but reads %s"
            .formatted(used(), overage, first));
  }

  private void checkBalance(LimitUsage current) {
    long balance = Math.max(0, sizeUntil(startMs + HOUR_MS) - used());
    for (long endMs = startMs + 2 * HOUR_MS; endMs <= current.periodStartMs(); endMs += HOUR_MS) {
      balance += sizeUntil(endMs);
    }
    long limit = nextSize + (rollsOver ? balance : 0);
    require(
        current.limit() == limit,
        "its limit must be %d, but it reads %s".formatted(limit, current));
  }

  /** What fitted before the change or the credit's end stays paid, and so do the holds. */
  private long used() {
    return LongStream.of(
            Math.min(workBy(changeAtMs), firstSize),
            credit == 0 ? 0 : Math.min(workBy(creditEndMs), firstSize + credit),
            Math.min(workBy(Answer.NEVER), sizeUntil(startMs + HOUR_MS)))
        .max()
        .orElseThrow();
  }

  private long workBy(long timeMs) {
    return streams.stream().mapToLong(it -> it.endsAtMs <= timeMs ? it.total : HELD).sum();
  }

  private long sizeUntil(long endMs) {
    return changeAtMs < endMs ? nextSize : firstSize;
  }

  private void putPlan(String plan, long size, Runnable then) {
    var spec = new LimitSpec(METER, PeriodKind.HOUR, "UTC", startMs);
    var limit = new PlanLimit(METER, spec.withRollover(rollsOver ? 1_000_000 : 0), size);
    callers.ask(PlanChange.put(Plan.of(name + plan, limit), false, newId()), _ -> then.run());
  }

  private WorkspaceEdit onPlan(String plan) {
    return WorkspaceEdit.NONE.onPlan(name + plan);
  }

  private long someInstant() {
    return startMs + random.between(2, EVENTS_MS / STEP_MS) * STEP_MS;
  }

  private long newId() {
    return random.random().nextLong();
  }

  private static LimitUsage rowOf(Answer answer) {
    return ((Answer.Usage) answer).limits().getFirst();
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new Violation(
          "order of due events",
          "%s, with %d until %d and then %d, credit of %d until %d, and %s: %s"
              .formatted(
                  name, firstSize, changeAtMs, nextSize, credit, creditEndMs, streams, problem));
    }
  }
}
