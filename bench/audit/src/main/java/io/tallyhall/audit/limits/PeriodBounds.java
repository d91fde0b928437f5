package io.tallyhall.audit.limits;

import io.tallyhall.api.Rules;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.limits.FactLog.Kind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** The least and the most that the figures of one period of one limit can have been, by tick. */
final class PeriodBounds {
  private static final Flow.Envelope NOTHING = new Flow().envelope();

  final LimitEvidence limit;
  final long startMs;
  final PeriodEvidence evidence;
  final SizeBounds size;

  private final Map<Kind, Flow.Envelope> sure = new EnumMap<>(Kind.class);
  private final Map<Kind, Flow.Envelope> unsure = new EnumMap<>(Kind.class);

  PeriodBounds(LimitEvidence limit, long startMs, AuditSettings settings) {
    this.limit = limit;
    this.startMs = startMs;
    evidence = limit.period(startMs);
    evidence.sure.forEach((kind, flow) -> sure.put(kind, flow.envelope()));
    evidence.unsure.forEach((kind, flow) -> unsure.put(kind, flow.envelope()));
    size = new SizeBounds(limit, startMs, settings);
  }

  /** All work, overage too, plus every hold that may have been open between the ticks. */
  long mostTaken(long from, long to) {
    return most(Kind.RESERVED, to)
        + most(Kind.CHARGED, to)
        + mostOverage(to)
        - ended(Kind.FREED, from)
        - ended(Kind.LAPSED, from);
  }

  /** Nothing is admitted beyond this. Grants come on top of what the size had paid before a cut. */
  long mostAdmitted(long from, long to) {
    long granted = size.mostGranted(to);
    long most = size.most(from, to);
    for (SizeBounds.Cut cut : size.cuts) {
      if (granted > 0 && cut.first() <= to) {
        long before = size.most(cut.first(), cut.heard()) - size.mostGranted(cut.heard());
        most = Math.max(most, Math.min(before, mostTaken(cut.first(), cut.heard())) + granted);
      }
    }
    return most;
  }

  /** Everything fits up to this. A cut takes nothing from a grant. */
  long leastLimit(long from, long to) {
    long granted = size.leastGranted(from);
    long least = size.least(from, to);
    for (SizeBounds.Cut cut : size.cuts) {
      if (granted > 0 && cut.first() <= to) {
        least = Math.max(least, leastPaidBySize(Math.min(cut.first() - 1, from), to) + granted);
      }
    }
    return Math.min(least, Rules.MAX_AMOUNT);
  }

  /** What the size had paid at the tick, less all that the holds of then may have given back. */
  private long leastPaidBySize(long tick, long until) {
    long kept = limit.soft ? leastWork(tick) : Math.max(leastUsed(tick), leastTaken(tick, until));
    // A hold that expired before its answer was seen has ended by one bound and not by the other.
    long freed = Math.max(0, most(Kind.FREED, until) - ended(Kind.FREED, tick)) + limit.inDoubt;
    // A soft limit's holds yield to a cut while they are still open.
    long givenBack = Math.min(mostHeld(tick, tick), limit.soft ? Long.MAX_VALUE : freed);
    long put = size.leastPut(tick, tick);
    return Math.max(Math.min(kept, put - givenBack), Math.min(kept - size.mostGranted(tick), put));
  }

  /** The least that was used or held at every moment between the ticks, repayments aside. */
  long leastTaken(long from, long to) {
    long taken =
        least(Kind.RESERVED, from)
            + least(Kind.CHARGED, from)
            - sure(Kind.FREED).atMost(to)
            - sure(Kind.LAPSED).atMost(to);
    // That subtracts holds which it never added. They are known one by one only at full resolution.
    LongArrayList holds = evidence.freedHolds;
    for (int i = 0; i < holds.size(); i += 3) {
      if (holds.getLong(i) >= from && holds.getLong(i + 1) <= to) {
        taken += holds.getLong(i + 2);
      }
    }
    return taken;
  }

  long mostHeld(long from, long to) {
    return most(Kind.RESERVED, to)
        - ended(Kind.FREED, from)
        - ended(Kind.COMMITTED, from)
        + limit.inDoubt;
  }

  long leastUsed(long tick) {
    return least(Kind.CHARGED, tick) + least(Kind.COMMITTED, tick);
  }

  /** The work that answers called a shortfall. It counts against the limit, repaid or not. */
  long leastShortfall(long tick) {
    return least(Kind.OVERAGE, tick) + least(Kind.USED_OR_OVERAGE, tick);
  }

  long mostOverage(long tick) {
    return most(Kind.OVERAGE, tick) + most(Kind.USED_OR_OVERAGE, tick) + limit.inDoubt;
  }

  /** Work is usage and overage together. */
  long leastWork(long tick) {
    return leastUsed(tick) + leastShortfall(tick);
  }

  long mostWork(long tick) {
    return most(Kind.CHARGED, tick) + most(Kind.COMMITTED, tick) + mostOverage(tick);
  }

  /** One of the admissions that were heard of by {@code heard} was sent in this tick or later. */
  long lastAdmissionFrom(long heard) {
    return Stream.of(sure(Kind.RESERVED), sure(Kind.CHARGED))
        .filter(flow -> flow.atLeast(heard + 1) > 0)
        .mapToLong(flow -> flow.upper().reaching(flow.atLeast(heard + 1)))
        .max()
        .orElse(heard);
  }

  /** What callers knew to be taken before the tick. */
  long knownTaken(long tick) {
    return least(Kind.RESERVED, tick)
        + least(Kind.CHARGED, tick)
        - least(Kind.FREED, tick)
        - least(Kind.LAPSED, tick);
  }

  /** The ticks in which {@link #mostTaken} can rise, in order. */
  long[] ticksOfAsking() {
    return ticks(Flow.Envelope::upper);
  }

  /** The ticks after which {@link #leastTaken} can rise, in order. */
  long[] ticksOfHearing() {
    return ticks(Flow.Envelope::lower);
  }

  private long[] ticks(Function<Flow.Envelope, Flow.Steps> side) {
    return Stream.of(Kind.RESERVED, Kind.CHARGED)
        .flatMapToLong(kind -> Arrays.stream(side.apply(sure(kind)).ticks()))
        .sorted()
        .toArray();
  }

  private long least(Kind kind, long tick) {
    return sure(kind).atLeast(tick);
  }

  private long most(Kind kind, long tick) {
    return sure(kind).atMost(tick) + unsure.getOrDefault(kind, NOTHING).atMost(tick);
  }

  /** Of the holds that {@link #most} counts, how much had surely ended in that way. */
  private long ended(Kind kind, long tick) {
    return least(kind, tick) + unsure.getOrDefault(kind, NOTHING).atLeast(tick);
  }

  private Flow.Envelope sure(Kind kind) {
    return sure.getOrDefault(kind, NOTHING);
  }
}
