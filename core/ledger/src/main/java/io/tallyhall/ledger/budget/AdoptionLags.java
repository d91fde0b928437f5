package io.tallyhall.ledger.budget;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.ChangeRule;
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
 * @param droppedUntilMs when the last of the dropped spans ended; 0 before cluster format 7
 * @param longestDroppedMs the length of the longest of those
 */
public record AdoptionLags(List<Span> spans, long droppedUntilMs, long longestDroppedMs) {
  /** {@code keys} tell the spans of absorbed holders apart. */
  record Span(Period time, Bounds keys) {}

  public static final AdoptionLags NONE = new AdoptionLags(List.of(), 0, 0);

  /** Beyond this the oldest is dropped, and keys that may lie in it cannot be refunded. */
  private static final int MAX_SPANS = 256;

  private static final int FORMAT_6_SPANS = 16;

  /** Added to the stored number of spans. */
  private static final int HAS_DROPPED = 1 << 20;

  /** Likewise, with those of absorbed holders. */
  private static final int MAX_JOINED_SPANS = 512;

  AdoptionLags adopting(LimitSet older, LimitSet newer, Bounds keys, long nowMs, ChangeRule rule) {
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
    boolean isFull = own.size() > (rule == ChangeRule.FORMAT_6 ? FORMAT_6_SPANS : MAX_SPANS);
    return with(next).dropping(isFull ? List.of(own.getFirst()) : List.of(), rule);
  }

  AdoptionLags joined(AdoptionLags other, ChangeRule rule) {
    List<Span> all =
        Stream.concat(spans.stream(), other.spans.stream())
            .sorted(Comparator.comparingLong(span -> span.time.endMs()))
            .toList();
    return new AdoptionLags(
            all,
            Math.max(droppedUntilMs, other.droppedUntilMs),
            Math.max(longestDroppedMs, other.longestDroppedMs))
        .dropping(all.subList(0, Math.max(0, all.size() - MAX_JOINED_SPANS)), rule);
  }

  /** For a restore, which adds each holder's in order of position. */
  public AdoptionLags followedBy(Account holder) {
    return holder.isHome()
        ? holder.lags
        : within(new Bounds(Position.MIN, holder.first().previous()))
            .joined(holder.lags, ChangeRule.FORMAT_7);
  }

  private AdoptionLags with(List<Span> others) {
    return new AdoptionLags(others, droppedUntilMs, longestDroppedMs);
  }

  private AdoptionLags dropping(List<Span> oldest, ChangeRule rule) {
    List<Span> kept = new ArrayList<>(spans);
    long untilMs = droppedUntilMs;
    long longestMs = longestDroppedMs;
    for (Span span : oldest) {
      kept.remove(span);
      untilMs = Math.max(untilMs, span.time.endMs());
      longestMs = Math.max(longestMs, span.time.endMs() - span.time.startMs());
    }
    return rule == ChangeRule.FORMAT_6
        ? with(List.copyOf(kept))
        : new AdoptionLags(List.copyOf(kept), untilMs, longestMs);
  }

  boolean endAt(long timeMs) {
    return !spans.isEmpty() && spans.getLast().time.endMs() == timeMs;
  }

  boolean isEmpty() {
    return spans.isEmpty() && droppedUntilMs == 0;
  }

  /** Whether a dropped span may have held both that instant and a change of that limit. */
  boolean mayHaveDropped(Limit limit, long timeMs) {
    return timeMs <= droppedUntilMs && limit.msFromASwitch(timeMs) <= longestDroppedMs;
  }

  AdoptionLags within(Bounds keys) {
    return spans.isEmpty()
        ? this
        : with(
            spans.stream()
                .filter(span -> span.keys.overlaps(keys))
                .map(span -> new Span(span.time, span.keys.intersect(keys)))
                .toList());
  }

  /** Home's instant whose limits that key's holder obeyed at the end of that millisecond. */
  public long obeyedAt(Position key, long timeMs) {
    return spans.stream()
        .filter(span -> span.time.contains(timeMs) && span.keys.contains(key))
        .mapToLong(span -> span.time.startMs())
        .reduce(timeMs, Math::min);
  }

  void write(ByteWriter out) {
    out.varint(spans.size() + (droppedUntilMs == 0 ? 0L : HAS_DROPPED));
    for (Span span : spans) {
      span.time.write(out);
      span.keys.write(out);
    }
    if (droppedUntilMs != 0) {
      out.varint(droppedUntilMs).varint(longestDroppedMs);
    }
  }

  static AdoptionLags read(ByteReader in) {
    int head = in.upTo(2 * HAS_DROPPED - 1);
    List<Span> spans =
        Stream.generate(() -> new Span(Period.read(in), Bounds.read(in)))
            .limit(head % HAS_DROPPED)
            .toList();
    return head < HAS_DROPPED
        ? NONE.with(spans)
        : new AdoptionLags(spans, in.varint(), in.varint());
  }
}
