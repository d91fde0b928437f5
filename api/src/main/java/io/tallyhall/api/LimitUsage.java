package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One limit's counters for one period.
 *
 * @param nextLimit the next period's limit, which may equal {@code limit}
 * @param periodEndMs {@link Answer#NEVER} for a lifetime limit
 * @param closed whether {@code used} and {@code overage} can no longer change; {@code final} in
 *     JSON
 * @param deleted true only in the answer to a read that asked for deleted limits
 * @param overage work reported in this period that does not fit this limit; room that is freed
 *     turns it into {@code used}
 * @param falling how much of {@code limit} a cut will take as holds give it back; not in JSON
 * @param window the work that a sliding limit counts now; null for any other
 * @param refunded by the refunds made in this period, whenever their work was billed
 * @param soft whether the limit admits work for which it has no room
 */
public record LimitUsage(
    String name,
    String meter,
    long limit,
    long used,
    long held,
    long nextLimit,
    long periodStartMs,
    long periodEndMs,
    boolean closed,
    boolean deleted,
    long overage,
    long falling,
    long refunded,
    @Nullable Window window,
    boolean soft) {
  public LimitUsage(
      String name,
      String meter,
      long limit,
      long used,
      long held,
      long nextLimit,
      long periodStartMs,
      long periodEndMs,
      boolean closed,
      boolean deleted,
      long overage,
      long falling,
      long refunded) {
    this(
        name,
        meter,
        limit,
        used,
        held,
        nextLimit,
        periodStartMs,
        periodEndMs,
        closed,
        deleted,
        overage,
        falling,
        refunded,
        null,
        false);
  }

  public LimitUsage(
      String name,
      String meter,
      long limit,
      long used,
      long held,
      long nextLimit,
      long periodStartMs,
      long periodEndMs,
      boolean closed,
      boolean deleted,
      long overage) {
    this(
        name,
        meter,
        limit,
        used,
        held,
        nextLimit,
        periodStartMs,
        periodEndMs,
        closed,
        deleted,
        overage,
        0,
        0);
  }

  public LimitUsage(
      String name,
      String meter,
      long limit,
      long used,
      long held,
      long nextLimit,
      long periodStartMs,
      long periodEndMs,
      boolean closed,
      boolean deleted) {
    this(name, meter, limit, used, held, nextLimit, periodStartMs, periodEndMs, closed, deleted, 0);
  }

  /** Of a live limit with no overage. */
  public LimitUsage(
      String name,
      String meter,
      long limit,
      long used,
      long held,
      long nextLimit,
      long periodStartMs,
      long periodEndMs,
      boolean closed) {
    this(name, meter, limit, used, held, nextLimit, periodStartMs, periodEndMs, closed, false);
  }

  public LimitUsage with(@Nullable Window work) {
    return new LimitUsage(
        name,
        meter,
        limit,
        used,
        held,
        nextLimit,
        periodStartMs,
        periodEndMs,
        closed,
        deleted,
        overage,
        falling,
        refunded,
        work,
        soft);
  }

  public long inWindow() {
    return window == null ? 0 : window.totalAt(0);
  }

  public long remaining() {
    return Math.max(0, room());
  }

  /** Negative by what holds must give back before anything fits: a cut and overage come first. */
  public long room() {
    return limit - falling - used - held - overage - inWindow();
  }

  public void write(ByteWriter out) {
    out.string(name).string(meter).varint(limit).varint(used).varint(held).varint(nextLimit);
    out.varint(periodStartMs).varint(periodEndMs).bool(closed).bool(deleted);
    out.varint(overage).varint(falling).varint(refunded).optional(window, Window::write).bool(soft);
  }

  public static LimitUsage read(ByteReader in) {
    return new LimitUsage(
        in.string(),
        in.string(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.bool(),
        in.bool(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.optional(Window::read),
        in.bool());
  }
}
