package io.tallyhall.simulation.customers;

import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A workspace whose unspent size rolls over while it is charged, and while it opens and releases
 * holds.
 */
final class SavingCustomer {
  private static final String METER = PriceList.METER;
  private static final long MINUTE_MS = 60_000;
  private static final long TTL_MS = 600_000;
  private static final long CLOCK_ERROR_MS = 1_000;

  /** An amount that was asked for or held between two of the world's stamps. */
  private record Flow(long start, long end, long amount, long decidedAtMs) {
    boolean isIn(long periodStartMs) {
      return periodStartMs <= decidedAtMs && decidedAtMs < periodStartMs + MINUTE_MS;
    }
  }

  /** A hold whose release took effect between these instants. */
  private record Release(Flow hold, long earliestMs, long latestMs) {}

  final String name;
  private final World world;
  private final SeededRandom random;
  private final Inquiry callers;
  private final long size;
  private final long upTo;
  private final List<Flow> charged = new ArrayList<>();
  private final List<Flow> held = new ArrayList<>();
  private final List<Flow> denied = new ArrayList<>();
  private final List<Release> releases = new ArrayList<>();
  private long firstPeriodMs;
  private int openHolds;
  private int keys;

  SavingCustomer(String name, World world, SeededRandom random, Inquiry callers) {
    this.name = name;
    this.world = world;
    this.random = random;
    this.callers = callers;
    size = random.between(100, 1_500);
    upTo = random.between(1, 2 * size);
  }

  void putLimit(long endsInMs) {
    var spec = new LimitSpec(METER, PeriodKind.MINUTE, "UTC", world.epochMillis() + endsInMs);
    callers.ask(
        new Request.PutLimit(
            name, METER, spec.withRollover(upTo), size, null, random.random().nextLong()),
        _ -> findFirstPeriod(null));
  }

  void charge() {
    admit(Request.Decide.charge(name, "k" + ++keys, someAmount()), charged::add);
  }

  void hold() {
    String key = "h" + ++keys;
    admit(
        Request.Decide.reserve(name, key, someAmount(), TTL_MS),
        hold -> {
          openHolds++;
          world.after(random.between(0, 2 * SECOND), () -> release(key, hold));
        });
  }

  boolean hasNoHolds() {
    return openHolds == 0;
  }

  /** Once every call has its answer. */
  void check() {
    callers.ask(
        new Request.ReadUsage(name, null),
        answer -> checkThrough(((Answer.Usage) answer).limits().getFirst(), List.of()));
  }

  /** Passes if it does with any periods in which the further releases may have taken effect. */
  private void checkThrough(LimitUsage current, List<Long> releasedIn) {
    if (releasedIn.size() == releases.size()) {
      checkGiven(current, releasedIn);
      return;
    }
    Release release = releases.get(releasedIn.size());
    // Until the end of the next period, it makes no difference when a hold is released.
    long soonestMs = periodOf(release.hold.decidedAtMs) + MINUTE_MS;
    long latestMs = Math.max(soonestMs, periodOf(release.latestMs));
    for (long inMs = Math.max(soonestMs, periodOf(release.earliestMs)); ; inMs += MINUTE_MS) {
      try {
        checkThrough(current, Stream.concat(releasedIn.stream(), Stream.of(inMs)).toList());
        return;
      } catch (Violation violation) {
        if (inMs >= latestMs) {
          throw violation;
        }
      }
    }
  }

  private long periodOf(long timeMs) {
    return timeMs - Math.floorMod(timeMs - firstPeriodMs, MINUTE_MS);
  }

  /**
   * What a hold keeps of its period's size rolls over when it is released, as far as the balance
   * has room then and had at that period's end.
   */
  private void checkGiven(LimitUsage current, List<Long> releasedIn) {
    Map<Long, Long> keptByPeriod = new TreeMap<>();
    Map<Long, Long> mayRollByPeriod = new TreeMap<>();
    long limit = size;
    for (long startMs = firstPeriodMs; startMs < current.periodStartMs(); startMs += MINUTE_MS) {
      checkAnswers(startMs, limit);
      keptByPeriod.put(startMs, limit);
      mayRollByPeriod.put(startMs, upTo - (limit - Math.max(size, chargedIn(startMs))));
      long balance = 0;
      for (long fromMs : List.copyOf(keptByPeriod.keySet()).reversed()) {
        long kept = chargedIn(fromMs) + heldBeyond(fromMs, startMs + MINUTE_MS, releasedIn);
        long before = keptByPeriod.getOrDefault(fromMs, kept);
        keptByPeriod.put(fromMs, kept);
        long ofSize = Math.min(size, before) - Math.min(size, kept);
        balance = Math.min(upTo, balance + before - kept - ofSize);
        long rolled =
            Math.min(ofSize, Math.min(upTo - balance, mayRollByPeriod.getOrDefault(fromMs, 0L)));
        mayRollByPeriod.merge(fromMs, -rolled, Long::sum);
        balance += rolled;
      }
      limit = size + balance;
    }

    checkAnswers(current.periodStartMs(), limit);
    require(
        current.limit() == limit,
        "its limit must be %d, but it reads %s".formatted(limit, current));
    if (current.used() > size) {
      world.reached("rolled-over credit spent");
    }
  }

  private long heldBeyond(long admittedInMs, long periodMs, List<Long> releasedIn) {
    return IntStream.range(0, releases.size())
        .filter(i -> releases.get(i).hold.isIn(admittedInMs) && releasedIn.get(i) > periodMs)
        .mapToLong(i -> releases.get(i).hold.amount)
        .sum();
  }

  private long chargedIn(long startMs) {
    return charged.stream().filter(it -> it.isIn(startMs)).mapToLong(Flow::amount).sum();
  }

  private void checkAnswers(long startMs, long limit) {
    long room = limit - chargedIn(startMs);

    require(room >= 0, "%d more than %d were allowed from %d".formatted(-room, limit, startMs));
    for (Flow denial : denied) {
      long beside =
          held.stream()
              .filter(hold -> hold.start < denial.end && hold.end > denial.start)
              .mapToLong(Flow::amount)
              .sum();
      require(
          !denial.isIn(startMs) || denial.amount + beside > room,
          "%s was denied with %d of %d left, and %d held".formatted(denial, room, limit, beside));
    }
  }

  /** A read of a period before the limit's first has no row. */
  private void findFirstPeriod(@Nullable Long atMs) {
    callers.ask(
        new Request.ReadUsage(name, atMs),
        answer -> {
          for (LimitUsage row : ((Answer.Usage) answer).limits()) {
            firstPeriodMs = row.periodStartMs();
            findFirstPeriod(firstPeriodMs - 1);
          }
        });
  }

  private void release(String key, Flow hold) {
    long sentMs = world.epochMillis();
    callers.askUndated(
        Request.Decide.release(name, key),
        _ -> {
          held.add(new Flow(hold.start, world.stamp(), hold.amount, hold.decidedAtMs));
          releases.add(
              new Release(hold, sentMs - CLOCK_ERROR_MS, world.epochMillis() + CLOCK_ERROR_MS));
          openHolds--;
        });
  }

  private Amounts someAmount() {
    return Amounts.of(METER, random.scaleBetween(1, size));
  }

  private void admit(Request.Decide request, Consumer<Flow> allowed) {
    long start = world.stamp();
    long amount = request.amounts().get(METER);
    callers.askUndated(
        request,
        answer -> {
          if (answer instanceof Answer.Denied denial) {
            denied.add(new Flow(start, world.stamp(), amount, denial.decidedAtMs()));
          } else {
            allowed.accept(
                new Flow(start, world.stamp(), amount, ((Answer.Allowed) answer).decidedAtMs()));
          }
        });
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new Violation(
          "rollover", "%s, with %d up to %d: %s".formatted(name, size, upTo, problem));
    }
  }
}
