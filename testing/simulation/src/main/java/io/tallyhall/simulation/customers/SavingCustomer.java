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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A workspace whose unspent size rolls over while it is charged, and while it opens and releases
 * holds.
 */
final class SavingCustomer {
  private static final String METER = PriceList.METER;
  private static final long MINUTE_MS = 60_000;
  private static final long TTL_MS = 600_000;

  /** An amount that was asked for or held between two of the world's stamps. */
  private record Flow(long start, long end, long amount, long decidedAtMs) {
    boolean isIn(long periodStartMs) {
      return periodStartMs <= decidedAtMs && decidedAtMs < periodStartMs + MINUTE_MS;
    }
  }

  final String name;
  private final World world;
  private final SeededRandom random;
  private final Inquiry callers;
  private final long size;
  private final long upTo;
  private final List<Flow> charged = new ArrayList<>();
  private final List<Flow> held = new ArrayList<>();
  private final List<Flow> denied = new ArrayList<>();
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
        answer -> checkThrough(((Answer.Usage) answer).limits().getFirst()));
  }

  private void checkThrough(LimitUsage current) {
    long limit = size;
    for (long startMs = firstPeriodMs; startMs < current.periodStartMs(); startMs += MINUTE_MS) {
      limit = size + Math.min(upTo, roomLeft(startMs, limit));
    }
    roomLeft(current.periodStartMs(), limit);
    require(
        current.limit() == limit,
        "its limit must be %d, but it reads %s".formatted(limit, current));
    if (current.used() > size) {
      world.reached("rolled-over credit spent");
    }
  }

  /** Judges that period's answers on the way. */
  private long roomLeft(long startMs, long limit) {
    long room =
        limit - charged.stream().filter(it -> it.isIn(startMs)).mapToLong(Flow::amount).sum();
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
    return room;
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
    callers.askUndated(
        Request.Decide.release(name, key),
        _ -> {
          held.add(new Flow(hold.start, world.stamp(), hold.amount, hold.decidedAtMs));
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
