package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.List;

/**
 * The times at which a holder had not yet heard of a limit that home had put or deleted. Records do
 * not name their limits, so a refund needs these to tell which its key can have met.
 *
 * @param spans oldest first, each from just before home's change until its adoption
 */
record AdoptionLags(List<Period> spans) {
  static final AdoptionLags NONE = new AdoptionLags(List.of());

  /** Beyond this the oldest is dropped, and its keys are judged by home's time. */
  private static final int MAX_SPANS = 16;

  AdoptionLags adopting(LimitSet older, LimitSet newer, long nowMs) {
    long firstMs = Long.MAX_VALUE;
    for (Limit limit : newer.limits()) {
      firstMs =
          Math.min(
              firstMs,
              limit.id() < older.limits().size()
                  ? limit.firstSwitchAfter(older.limit(limit.id()))
                  : limit.createdAtMs());
    }
    if (firstMs == Long.MAX_VALUE) {
      return this;
    }
    List<Period> next = new ArrayList<>(spans);
    next.add(new Period(Math.min(firstMs, nowMs) - 1, nowMs));
    if (next.size() > MAX_SPANS) {
      next.removeFirst();
    }
    return new AdoptionLags(List.copyOf(next));
  }

  /** Home's instant whose limits the holder obeyed at the end of that millisecond. */
  long obeyedAt(long timeMs) {
    return spans.stream()
        .filter(span -> span.contains(timeMs))
        .mapToLong(Period::startMs)
        .reduce(timeMs, Math::min);
  }

  void write(ByteWriter out) {
    out.list(spans, Period::write);
  }

  static AdoptionLags read(ByteReader in) {
    return new AdoptionLags(in.list(Period::read));
  }
}
