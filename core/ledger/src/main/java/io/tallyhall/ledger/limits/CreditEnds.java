package io.tallyhall.ledger.limits;

import io.tallyhall.api.Answer;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * When each limit's credit next ends. A holder cannot tell credit from the rest of its budget, so
 * from that instant it spends none until home has taken the credit out and sent a later end.
 *
 * @param keepOrder whether a change waits, which holders must stop for
 * @param changeNotBeforeMs 0 unless cluster format 6 has moved credit past that change's instant
 */
public record CreditEnds(List<End> ends, boolean keepOrder, long changeNotBeforeMs) {
  public static final CreditEnds NONE = new CreditEnds(List.of(), false, 0);

  /** No limit has such an end. It is stored for {@link #keepOrder}, ahead of any later instant. */
  private static final End KEEPS_ORDER = new End(0, Answer.NEVER);

  public record End(int limit, long atMs) {}

  public CreditEnds with(List<End> changed) {
    return new CreditEnds(changed, keepOrder, changeNotBeforeMs);
  }

  public long soonestMs() {
    long soonestMs = Answer.NEVER;
    for (End end : ends) {
      soonestMs = Math.min(soonestMs, end.atMs);
    }
    return soonestMs;
  }

  boolean hasCome(IntPredicate limits, long timeMs) {
    return ends.stream().anyMatch(end -> end.atMs <= timeMs && limits.test(end.limit));
  }

  void write(ByteWriter out) {
    List<End> stored = new ArrayList<>(ends);
    if (keepOrder) {
      stored.add(KEEPS_ORDER);
    }
    if (changeNotBeforeMs != 0) {
      stored.add(new End(0, changeNotBeforeMs));
    }
    out.list(stored, (end, to) -> to.varint(end.limit).varint(end.atMs));
  }

  static CreditEnds read(ByteReader in) {
    List<End> stored = in.list(from -> new End(from.upTo(LimitSet.MAX_LIMITS_EVER), from.varint()));
    int mark = stored.indexOf(KEEPS_ORDER);
    if (mark < 0) {
      return new CreditEnds(stored, false, 0);
    }
    long notBeforeMs = mark + 1 < stored.size() ? stored.getLast().atMs : 0;
    return new CreditEnds(List.copyOf(stored.subList(0, mark)), true, notBeforeMs);
  }
}
