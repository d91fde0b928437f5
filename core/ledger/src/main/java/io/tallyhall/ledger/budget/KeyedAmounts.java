package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Amounts by grants' keys, in the order in which the keys first came. Keys beyond the first 1,000
 * are left out.
 */
public record KeyedAmounts(List<Part> parts) {
  public static final KeyedAmounts NONE = new KeyedAmounts(List.of());

  public record Part(String key, long amount) {}

  /** With the shares of those, each combined with what is here under its key. */
  public KeyedAmounts with(List<Credit> more, BinaryOperator<Long> combine) {
    Map<String, Long> byKey = toMap();
    more.stream()
        .filter(it -> it.share() != 0)
        .forEach(it -> byKey.merge(it.key(), it.share(), combine));
    return new KeyedAmounts(
        byKey.entrySet().stream()
            .filter(it -> it.getValue() > 0)
            .limit(Credits.MAX_ENTRIES)
            .map(it -> new Part(it.getKey(), it.getValue()))
            .toList());
  }

  long sum() {
    return parts.stream()
        .mapToLong(Part::amount)
        .reduce(0, (sum, more) -> Math.min(sum + more, Rules.MAX_AMOUNT));
  }

  public Map<String, Long> toMap() {
    Map<String, Long> byKey = new LinkedHashMap<>();
    parts.forEach(part -> byKey.put(part.key, part.amount));
    return byKey;
  }

  void write(ByteWriter out) {
    out.list(parts, (part, to) -> to.string(part.key).varint(part.amount));
  }

  static KeyedAmounts read(ByteReader in) {
    return new KeyedAmounts(in.list(from -> new Part(from.string(), from.varint())));
  }
}
