package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * The work that open holds have reported beyond their size, and will bill when they expire.
 *
 * @param byMeter at least that work; never changed in place
 */
public record Overruns(Map<Integer, Long> byMeter) {
  public static final Overruns NONE = new Overruns(Map.of());

  public boolean isEmpty() {
    return byMeter.isEmpty();
  }

  public long on(int meter) {
    return byMeter.getOrDefault(meter, 0L);
  }

  public boolean covers(Overruns other) {
    return other.byMeter.keySet().stream().allMatch(meter -> on(meter) >= other.on(meter));
  }

  public Overruns atLeast(Overruns other) {
    Map<Integer, Long> most = new TreeMap<>(byMeter);
    other.byMeter.forEach((meter, amount) -> most.merge(meter, amount, Math::max));
    return new Overruns(most);
  }

  public Overruns plus(Overruns other) {
    Map<Integer, Long> sums = new TreeMap<>(byMeter);
    other.byMeter.forEach(
        (meter, more) -> sums.put(meter, Math.min(on(meter) + more, Rules.MAX_AMOUNT)));
    return new Overruns(sums);
  }

  public void write(ByteWriter out) {
    out.list(
        new TreeMap<>(byMeter).entrySet(),
        (each, to) -> to.varint(each.getKey()).varint(each.getValue()));
  }

  public static Overruns read(ByteReader in) {
    Map<Integer, Long> byMeter = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      byMeter.put(in.upTo(LimitSet.MAX_LIMITS_EVER), in.varint());
    }
    return new Overruns(byMeter);
  }
}
