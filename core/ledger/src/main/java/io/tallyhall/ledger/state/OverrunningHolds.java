package io.tallyhall.ledger.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Overruns;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.Progress;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.table.SegmentedTable;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** An index of the holds that have reported more than they hold. No image has it. */
public final class OverrunningHolds {
  private static final int BYTES_PER_HOLD = SegmentedTable.heapBytesFor(24);
  private static final int BYTES_PER_WORKSPACE = 240;

  /** Each one's position and excess, due at its expiry. */
  private final SegmentedTable excesses;

  /** By the workspace's hash and the meter. */
  private final Map<Long, Map<Integer, BigInteger>> sums = new HashMap<>();

  OverrunningHolds(SegmentedTable excesses) {
    this.excesses = excesses;
  }

  /** Whether that workspace has one that should have ended by that instant. */
  public boolean hasOverdue(Position position, long timeMs) {
    return sums.containsKey(position.workspace())
        && excesses.hasDue(Bounds.ofWorkspace(position), timeMs - Holds.GRACE_MS);
  }

  /** Likewise for the subject that {@code key} lies with. */
  public boolean hasOverdueOfSubject(Position key, long timeMs) {
    return excesses.hasDue(Bounds.ofSubject(key), timeMs - Holds.GRACE_MS);
  }

  /** Rounded up to less than twice as much, so that they seldom change. */
  public Overruns of(Position workspace) {
    Map<Integer, BigInteger> exact = sums.get(workspace.workspace());
    if (exact == null) {
      return Overruns.NONE;
    }
    Map<Integer, Long> rounded = new TreeMap<>();
    exact.forEach((meter, sum) -> rounded.put(meter, withAllBitsSet(sum)));
    return new Overruns(rounded);
  }

  private static long withAllBitsSet(BigInteger sum) {
    return Math.min(Rules.MAX_AMOUNT, (1L << Math.min(sum.bitLength(), Long.SIZE - 2)) - 1);
  }

  long heapBytes() {
    return (long) excesses.size() * BYTES_PER_HOLD + (long) sums.size() * BYTES_PER_WORKSPACE;
  }

  void put(Hold hold) {
    Progress progress = hold.progress();
    if (progress == null) {
      return;
    }
    remove(hold.position());
    if (!hold.cost().covers(progress.totals())) {
      ByteWriter value = new ByteWriter();
      hold.position().write(value);
      progress.totals().beyond(hold.cost()).withoutZeros().write(value);
      excesses.put(hold.position(), value, hold.expiresAtMs());
      count(new ByteReader(value.array(), 0, value.size()), 1);
    }
  }

  void remove(Position position) {
    ByteReader value = excesses.size() == 0 ? null : excesses.get(position);
    if (value != null) {
      count(value, -1);
      excesses.remove(position);
    }
  }

  OverrunningHolds cutAt(Position first) {
    OverrunningHolds upper = new OverrunningHolds(excesses.cutAt(first));
    recount();
    upper.recount();
    return upper;
  }

  private void recount() {
    sums.clear();
    excesses.scan(
        Position.MIN,
        value -> {
          count(value, 1);
          return true;
        });
  }

  private void count(ByteReader value, int sign) {
    long workspace = Position.read(value).workspace();
    Cost excess = Cost.read(value);
    Map<Integer, BigInteger> byMeter = sums.computeIfAbsent(workspace, _ -> new TreeMap<>());
    for (int i = 0; i < excess.size(); i++) {
      byMeter.merge(excess.meter(i), BigInteger.valueOf(sign * excess.amount(i)), BigInteger::add);
      byMeter.remove(excess.meter(i), BigInteger.ZERO);
    }
    if (byMeter.isEmpty()) {
      sums.remove(workspace);
    }
  }
}
