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
 * @param deleted true only in the answer to a read that asked for deleted limits, or for a
 *     subject's last period
 * @param overage work reported in this period that does not fit this limit; room that is freed
 *     turns it into {@code used}
 * @param falling how much of {@code limit} a cut will take as holds give it back; not in JSON
 * @param window the work that a sliding limit counts now; null for any other
 * @param refunded by the refunds made in this period, whenever their work was billed
 * @param soft whether the limit admits work for which it has no room
 * @param paidBy null unless grants or credit had a part in a final period, or in a deleted lifetime
 *     limit's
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
    boolean soft,
    @Nullable PaidBy paidBy) {
  /** How much of a row is written. Each form adds fields to the end of the one before. */
  public enum Form {
    PLAIN,
    UNDER_A_CUT,
    WITH_REFUNDS,
    WHOLE,
    WITH_PAYERS;

    private boolean has(Form other) {
      return compareTo(other) >= 0;
    }
  }

  /** With the fields of {@link Form#WHOLE}. */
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
      long refunded,
      @Nullable Window window,
      boolean soft) {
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
        window,
        soft,
        null);
  }

  /** With the fields of {@link Form#PLAIN}. */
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
        0,
        null,
        false);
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

  /** The shortest that loses nothing. */
  public Form form() {
    if (paidBy != null) {
      return Form.WITH_PAYERS;
    } else if (window != null || soft) {
      return Form.WHOLE;
    } else if (refunded > 0) {
      return Form.WITH_REFUNDS;
    }
    return falling > 0 ? Form.UNDER_A_CUT : Form.PLAIN;
  }

  /** A shorter form than this row's own {@link #form} loses fields. */
  public void write(Form form, ByteWriter out) {
    out.string(name).string(meter).varint(limit);
    out.varint(used).varint(held).varint(nextLimit);
    out.varint(periodStartMs).varint(periodEndMs).bool(closed).bool(deleted).varint(overage);
    if (form.has(Form.UNDER_A_CUT)) {
      out.varint(falling);
    }
    if (form.has(Form.WITH_REFUNDS)) {
      out.varint(refunded);
    }
    if (form.has(Form.WHOLE)) {
      out.optional(window, Window::write).bool(soft);
    }
    if (form.has(Form.WITH_PAYERS)) {
      out.optional(paidBy, PaidBy::write);
    }
  }

  public static LimitUsage read(Form form, ByteReader in) {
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
        form.has(Form.UNDER_A_CUT) ? in.varint() : 0,
        form.has(Form.WITH_REFUNDS) ? in.varint() : 0,
        form.has(Form.WHOLE) ? in.optional(Window::read) : null,
        form.has(Form.WHOLE) && in.bool(),
        form.has(Form.WITH_PAYERS) ? in.optional(PaidBy::read) : null);
  }
}
