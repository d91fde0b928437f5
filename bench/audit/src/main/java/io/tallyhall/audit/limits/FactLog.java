package io.tallyhall.audit.limits;

import java.util.ArrayList;
import java.util.List;

/**
 * What finished keys did to budgets, at 40 bytes a fact in chunks of primitives, so that hundreds
 * of millions of keys cost the collector nothing and appending never copies.
 */
public final class FactLog {
  public enum Kind {
    /** Admitted and used at once. */
    CHARGED,
    RESERVED,
    /** The part of a hold that became usage. */
    COMMITTED,
    /** The part of a hold that was given back. */
    FREED,
    /** Work that did not fit. */
    OVERAGE,
    /** Work that did not fit one of its meter's several limits, and may have fitted this one. */
    USED_OR_OVERAGE,
    /**
     * The part that {@code FREED} gives back, from when it was surely held until it may be freed.
     */
    HELD_UNTIL_FREED,
    DENIED,
    /** Work of which this much did not fit, so that the limit must have been full. */
    FELL_SHORT,
    /** A check said that the amount fits. */
    FITTED,
    /** May or may not have been admitted, used or freed. */
    IN_DOUBT,
    /** Work that has left a sliding window. */
    LAPSED;

    boolean isWork() {
      return this == CHARGED || this == COMMITTED || this == OVERAGE || this == USED_OR_OVERAGE;
    }
  }

  /**
   * Something that happened to a limit between two times, in the period of {@code decidedAtMs}. It
   * is not {@code sure} if the limit was being put or deleted meanwhile.
   */
  @FunctionalInterface
  interface Visitor {
    void visit(
        Kind kind,
        int workspace,
        int limit,
        boolean sure,
        long amount,
        long decidedAtMs,
        long from,
        long to);
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int SURE = 0x80;
  private static final int FIELDS = 5;
  private static final int CHUNK_LENGTH = FIELDS * 4096;

  private final List<long[]> chunks = new ArrayList<>();
  private long[] last = new long[0];
  private int filled;

  void append(
      Kind kind,
      int workspace,
      int limit,
      boolean sure,
      long amount,
      long decidedAtMs,
      long from,
      long to) {
    if (filled == last.length) {
      last = new long[CHUNK_LENGTH];
      chunks.add(last);
      filled = 0;
    }
    last[filled++] =
        ((long) workspace << 32) | ((long) limit << 8) | (sure ? SURE : 0) | kind.ordinal();
    last[filled++] = amount;
    last[filled++] = decidedAtMs;
    last[filled++] = from;
    last[filled++] = to;
  }

  void forEach(Visitor visitor) {
    for (int index = 0; index < chunks.size(); index++) {
      long[] chunk = chunks.get(index);
      int end = index == chunks.size() - 1 ? filled : chunk.length;
      for (int i = 0; i < end; i += FIELDS) {
        long head = chunk[i];
        visitor.visit(
            KINDS[(int) head & (SURE - 1)],
            (int) (head >> 32),
            (int) head >>> 8,
            (head & SURE) != 0,
            chunk[i + 1],
            chunk[i + 2],
            chunk[i + 3],
            chunk[i + 4]);
      }
    }
  }
}
