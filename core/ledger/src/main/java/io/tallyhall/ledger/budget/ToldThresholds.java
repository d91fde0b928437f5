package io.tallyhall.ledger.budget;

import io.tallyhall.api.LimitExtras;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * The thresholds that have been told and are still reached, from cluster format 9. One that has
 * left {@code alert_at} stays among them, since it may be put back.
 *
 * @param percentages in rising order
 */
public record ToldThresholds(List<Integer> percentages) {
  public static final ToldThresholds NONE = new ToldThresholds(List.of());

  /** Twice the longest list. Beyond it, the lowest of those that have left the list are dropped. */
  private static final int MOST = 32;

  /** A limit that has only {@code alert_below} is watched at 0, which is no threshold. */
  public boolean has(int threshold) {
    return threshold == 0 || percentages.contains(threshold);
  }

  /** Without those that are armed again at that percentage. */
  public ToldThresholds upTo(int percent) {
    return percentages.isEmpty() || percentages.getLast() <= percent
        ? this
        : new ToldThresholds(percentages.stream().filter(it -> it <= percent).toList());
  }

  /** With all of that list that the percentage reaches. */
  public ToldThresholds reaching(int percent, List<Integer> alertAt) {
    for (int i = 0; i < alertAt.size() && alertAt.get(i) <= percent; i++) {
      if (!has(alertAt.get(i))) {
        return plus(new ToldThresholds(alertAt).upTo(percent));
      }
    }
    return this;
  }

  /** All of the newer ones stay. */
  public ToldThresholds plus(ToldThresholds newer) {
    var all = new TreeSet<>(newer.percentages);
    for (int i = percentages.size() - 1; i >= 0 && all.size() < MOST; i--) {
      all.add(percentages.get(i));
    }
    return new ToldThresholds(List.copyOf(all));
  }

  /** Each is stored as its distance from the one before, which mostly takes one byte. */
  public void write(ByteWriter out) {
    out.varint(percentages.size());
    for (int i = 0; i < percentages.size(); i++) {
      out.varint(percentages.get(i) - (i == 0 ? 0 : percentages.get(i - 1)));
    }
  }

  public static ToldThresholds read(ByteReader in) {
    int count = in.upTo(MOST);
    List<Integer> percentages = new ArrayList<>(count);
    int last = 0;
    while (percentages.size() < count) {
      last += in.upTo(LimitExtras.HIGHEST_PERCENT - last);
      percentages.add(last);
    }
    return count == 0 ? NONE : new ToldThresholds(List.copyOf(percentages));
  }
}
