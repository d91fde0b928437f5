package io.tallyhall.range.reference;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** All that a customer can read, number by number. A figure of 0 is the same as none. */
public final class Figures {
  /** Rows that agree in all of this cannot be told apart in a read, and are added up. */
  public record Row(String owner, boolean soft, boolean deleted, long startMs, long endMs) {
    @Override
    public String toString() {
      return owner
          + (soft ? " soft" : "")
          + (deleted ? " deleted" : "")
          + (endMs == Step.NEVER ? "" : " " + Step.clock(startMs) + "-" + Step.clock(endMs));
    }
  }

  private record Label(Object of, String field) {}

  private final Map<Label, Long> values = new HashMap<>();

  public void bill(Row row, long used, long overage, long refunded, long held, boolean isFinal) {
    add(row, "used", used);
    add(row, "overage", overage);
    add(row, "refunded", refunded);
    add(row, "held", held);
    add(row, "final", isFinal && used + overage + refunded > 0 ? 1 : 0);
  }

  /** For a final row. One that has had only its size does not say so. */
  public void payers(Row row, long size, long grants, long credit, long expired, long left) {
    add(row, "from_size", grants + credit + expired + left > 0 ? size : 0);
    add(row, "from_grants", grants);
    add(row, "from_credit", credit);
    add(row, "credit_expired", expired);
    add(row, "credit_left", left);
  }

  public void remaining(String owner, long amount) {
    add(owner, "remaining", amount);
  }

  public void left(String name, String key, long amount) {
    add(key + " on " + name, "left", amount);
  }

  public List<String> differencesFrom(Figures expected) {
    return Stream.concat(values.keySet().stream(), expected.values.keySet().stream())
        .filter(label -> get(label) != expected.get(label))
        .distinct()
        .map(it -> "%s has %s %d, not %d".formatted(it.of, it.field, get(it), expected.get(it)))
        .sorted()
        .toList();
  }

  private long get(Label label) {
    return values.getOrDefault(label, 0L);
  }

  private void add(Object of, String field, long amount) {
    values.merge(new Label(of, field), amount, Long::sum);
  }
}
