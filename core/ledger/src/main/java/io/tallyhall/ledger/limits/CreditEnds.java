package io.tallyhall.ledger.limits;

import io.tallyhall.api.Answer;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * When each limit's credit next ends. A holder cannot tell credit from the rest of its budget, so
 * from that instant it spends none until home has taken the credit out and sent a later end.
 */
public record CreditEnds(List<End> ends) {
  public static final CreditEnds NONE = new CreditEnds(List.of());

  /** No limit has such an end. It stands for a workspace whose due events keep their order. */
  private static final End KEEPS_ORDER = new End(0, Answer.NEVER);

  public record End(int limit, long atMs) {}

  public boolean keepOrder() {
    return !ends.isEmpty() && ends.getLast().equals(KEEPS_ORDER);
  }

  public CreditEnds keepingOrder(boolean keeps) {
    List<End> marked =
        Stream.concat(
                ends.stream().filter(end -> !end.equals(KEEPS_ORDER)),
                keeps ? Stream.of(KEEPS_ORDER) : Stream.empty())
            .toList();
    return marked.isEmpty() ? NONE : new CreditEnds(marked);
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
    out.list(ends, (end, to) -> to.varint(end.limit).varint(end.atMs));
  }

  static CreditEnds read(ByteReader in) {
    return new CreditEnds(
        in.list(from -> new End(from.upTo(LimitSet.MAX_LIMITS_EVER), from.varint())));
  }
}
