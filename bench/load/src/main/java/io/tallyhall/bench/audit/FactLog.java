package io.tallyhall.bench.audit;

import java.util.ArrayList;
import java.util.List;

/**
 * What finished keys did to budgets, in chunks of primitives, so that tens of millions of keys cost
 * the collector nothing and appending never copies.
 */
final class FactLog {
  enum Kind {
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
    DENIED,
    /** A check said that the amount fits. */
    FITTED,
    /** May or may not have been admitted, used or freed. */
    IN_DOUBT
  }

  /** Something that happened to a limit between two times, in the period of {@code decidedAtMs}. */
  @FunctionalInterface
  interface Visitor {
    void visit(
        Kind kind, int account, int limit, long amount, long decidedAtMs, long from, long to);
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int FIELDS = 5;
  private static final int CHUNK_LENGTH = FIELDS * 4096;

  private final List<long[]> chunks = new ArrayList<>();
  private long[] last = new long[0];
  private int filled;

  void append(
      Kind kind, int account, int limit, long amount, long decidedAtMs, long from, long to) {
    if (filled == last.length) {
      last = new long[CHUNK_LENGTH];
      chunks.add(last);
      filled = 0;
    }
    last[filled++] = ((long) account << 32) | ((long) limit << 8) | kind.ordinal();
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
            KINDS[(int) head & 0xff],
            (int) (head >> 32),
            (int) head >>> 8,
            chunk[i + 1],
            chunk[i + 2],
            chunk[i + 3],
            chunk[i + 4]);
      }
    }
  }
}
