package io.tallyhall.ledger.command;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The room that one refund gave back on the workspace's own limits, for its answer. */
public record ReturnedRoom(List<Part> parts) {
  public static final ReturnedRoom NONE = new ReturnedRoom(List.of());

  /** So that it fits a record. Only late reports across many changes of limits can meet more. */
  private static final int MOST_PARTS = 2 * LimitSet.MAX_LIVE_LIMITS;

  /** It stands for all limits with that one's name. */
  public record Part(int limit, long room) {}

  public ReturnedRoom plus(LimitSet limitSet, Limit limit, Refunded refunded) {
    List<Part> more = new ArrayList<>(parts);
    for (int i = 0; limit.spec().isPooled() && i < MOST_PARTS; i++) {
      if (i == more.size()) {
        more.add(new Part(limit.id(), 0));
      }
      Part part = more.get(i);
      if (limitSet.limit(part.limit).name().equals(limit.name())) {
        more.set(i, new Part(part.limit, part.room + refunded.room()));
        break;
      }
    }
    return new ReturnedRoom(List.copyOf(more));
  }

  public Map<String, Long> byName(LimitSet limitSet) {
    Map<String, Long> named = new TreeMap<>();
    parts.stream()
        .filter(part -> part.limit < limitSet.limits().size())
        .forEach(part -> named.put(limitSet.limit(part.limit).name(), part.room));
    return named;
  }

  void write(ByteWriter out) {
    out.list(parts, (part, to) -> to.varint(part.limit).varint(part.room));
  }

  static ReturnedRoom read(ByteReader in) {
    return new ReturnedRoom(
        in.list(from -> new Part(from.upTo(LimitSet.MAX_LIMITS_EVER), from.varint())));
  }
}
