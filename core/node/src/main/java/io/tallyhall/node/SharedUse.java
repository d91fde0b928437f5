package io.tallyhall.node;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** One lane's view of a resource that all of a node's lanes draw on. */
final class SharedUse {
  private final AtomicLongArray used;
  private final int lane;

  private SharedUse(AtomicLongArray used, int lane) {
    this.used = used;
    this.lane = lane;
  }

  /** One for each lane. */
  static List<SharedUse> among(int lanes) {
    var used = new AtomicLongArray(lanes);
    return IntStream.range(0, lanes).mapToObj(lane -> new SharedUse(used, lane)).toList();
  }

  /** Tells what this lane takes now, and returns what the others took when they last told. */
  long exchange(long ownBytes) {
    used.set(lane, ownBytes);
    return IntStream.range(0, used.length()).mapToLong(used::get).sum() - ownBytes;
  }
}
