package io.tallyhall.ledger.wallet;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * The growths and excesses of a closed span's holds that came after some grant had ended, which
 * that grant must not pay for. Each amount lies under the wallet's {@link WalletState#endings} of
 * its time. From cluster format 9.
 */
final class LateUse {
  private static final int BYTES = 200;
  private static final int ENTRY_BYTES = 96;
  private static final int HOLD_BYTES = 120;

  private final NavigableMap<Long, Long> work = new TreeMap<>();
  private final NavigableMap<Long, Long> held = new TreeMap<>();
  private final Map<Long, NavigableMap<Long, Long>> growthsByHold = new TreeMap<>();
  private long growths;

  boolean isEmpty() {
    return work.isEmpty() && held.isEmpty();
  }

  NavigableSet<Long> endings() {
    NavigableSet<Long> all = new TreeSet<>(work.keySet());
    all.addAll(held.keySet());
    return all;
  }

  long workSince(long ending) {
    return sum(work.tailMap(ending));
  }

  long heldSince(long ending) {
    return sum(held.tailMap(ending));
  }

  void grow(long hold, long ending, long amount) {
    NavigableMap<Long, Long> own = growthsByHold.computeIfAbsent(hold, _ -> new TreeMap<>());
    growths += own.containsKey(ending) ? 0 : 1;
    add(own, ending, amount);
    add(held, ending, amount);
  }

  void addWork(long ending, long amount) {
    add(work, ending, amount);
  }

  /** Its work fills its earliest room first. */
  void end(long hold, long size, long billed) {
    NavigableMap<Long, Long> own = growthsByHold.remove(hold);
    if (own == null) {
      return;
    }
    growths -= own.size();
    long rest = billed - (size - sum(own));
    for (Map.Entry<Long, Long> growth : own.entrySet()) {
      add(held, growth.getKey(), -growth.getValue());
      add(work, growth.getKey(), Math.clamp(rest, 0, growth.getValue()));
      rest -= growth.getValue();
    }
  }

  void forgetHolds() {
    held.clear();
    growthsByHold.clear();
    growths = 0;
  }

  /** A span's keys cannot be told apart, so a refund takes the latest work first. */
  void removeWork(long amount) {
    for (long rest = amount; rest > 0 && !work.isEmpty(); ) {
      long part = Math.min(rest, work.lastEntry().getValue());
      add(work, work.lastKey(), -part);
      rest -= part;
    }
  }

  long footprintBytes() {
    return BYTES
        + ENTRY_BYTES * (work.size() + held.size() + growths)
        + (long) HOLD_BYTES * growthsByHold.size();
  }

  /** Each hold may begin a new piece. */
  void write(Supplier<ByteWriter> pieces) {
    write(work, pieces.get()).varint(growthsByHold.size());
    growthsByHold.forEach((hold, own) -> write(own, pieces.get().fixed64(hold)));
  }

  static LateUse read(Supplier<ByteReader> pieces) {
    LateUse late = new LateUse();
    ByteReader in = pieces.get();
    for (int left = in.count(); left > 0; left--) {
      late.addWork(in.varint(), in.varint());
    }
    for (int holds = in.upTo(Integer.MAX_VALUE); holds > 0; holds--) {
      in = pieces.get();
      long hold = in.fixed64();
      for (int left = in.count(); left > 0; left--) {
        late.grow(hold, in.varint(), in.varint());
      }
    }
    return late;
  }

  private static ByteWriter write(Map<Long, Long> amounts, ByteWriter out) {
    out.list(amounts.entrySet(), (it, to) -> to.varint(it.getKey()).varint(it.getValue()));
    return out;
  }

  private static void add(Map<Long, Long> amounts, long ending, long amount) {
    amounts.merge(ending, amount, Long::sum);
    amounts.remove(ending, 0L);
  }

  private static long sum(Map<Long, Long> amounts) {
    return amounts.values().stream().mapToLong(Long::longValue).sum();
  }
}
