package io.tallyhall.ledger.budget;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The times at which a holder had not yet heard of a limit that home had put or deleted. Records do
 * not name their limits, so a refund needs these to tell which its key can have met.
 *
 * @param spans oldest first, each from just before home's change until its adoption
 */
record AdoptionLags(List<Span> spans) {
  /** {@code keys} tell the spans of absorbed holders apart. */
  record Span(Period time, Bounds keys) {}

  static final AdoptionLags NONE = new AdoptionLags(List.of());

  /** Beyond this the oldest is dropped, and its keys are judged by home's time. */
  private static final int MAX_SPANS = 16;

  /** Likewise, with those of absorbed holders. */
  private static final int MAX_JOINED_SPANS = 512;

  AdoptionLags adopting(LimitSet older, LimitSet newer, Bounds keys, long nowMs) {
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
    List<Span> next = new ArrayList<>(spans);
    next.add(new Span(new Period(Math.min(firstMs, nowMs) - 1, nowMs), keys));
    List<Span> own = next.stream().filter(span -> span.keys.contains(keys.first())).toList();
    if (own.size() > MAX_SPANS) {
      next.remove(own.getFirst());
    }
    return new AdoptionLags(List.copyOf(next));
  }

  AdoptionLags joined(AdoptionLags other) {
    List<Span> all =
        Stream.concat(spans.stream(), other.spans.stream())
            .sorted(Comparator.comparingLong(span -> span.time.endMs()))
            .toList();
    return new AdoptionLags(
        List.copyOf(all.subList(Math.max(0, all.size() - MAX_JOINED_SPANS), all.size())));
  }

  AdoptionLags within(Bounds keys) {
    return spans.isEmpty()
        ? NONE
        : new AdoptionLags(
            spans.stream()
                .filter(span -> span.keys.overlaps(keys))
                .map(span -> new Span(span.time, span.keys.intersect(keys)))
                .toList());
  }

  /** Home's instant whose limits that key's holder obeyed at the end of that millisecond. */
  long obeyedAt(Position key, long timeMs) {
    return spans.stream()
        .filter(span -> span.time.contains(timeMs) && span.keys.contains(key))
        .mapToLong(span -> span.time.startMs())
        .reduce(timeMs, Math::min);
  }

  void write(ByteWriter out) {
    out.list(
        spans,
        (span, to) -> {
          span.time.write(to);
          span.keys.write(to);
        });
  }

  static AdoptionLags read(ByteReader in) {
    return new AdoptionLags(in.list(from -> new Span(Period.read(from), Bounds.read(from))));
  }
}
