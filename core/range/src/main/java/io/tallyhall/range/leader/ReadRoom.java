package io.tallyhall.range.leader;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap of the answers that workers build for a lane's leaders. */
public final class ReadRoom {
  private static final long MOST_BYTES = 16 << 20;

  /** Only reads up to this size get the last quarter, so that large ones keep none of them out. */
  private static final long SMALL_BYTES = 1 << 20;

  private final AtomicLong takenBytes = new AtomicLong();
  private final AtomicLong largeReads = new AtomicLong();

  ReadRoom() {}

  /** On the lane's thread. One large read always fits. */
  public boolean tryTake(long bytes) {
    boolean isLarge = bytes > SMALL_BYTES;
    long after = takenBytes.get() + counted(bytes);
    if (isLarge ? largeReads.get() > 0 && after > MOST_BYTES * 3 / 4 : after > MOST_BYTES) {
      return false;
    }
    takenBytes.addAndGet(counted(bytes));
    largeReads.addAndGet(isLarge ? 1 : 0);
    return true;
  }

  /** On any thread. */
  public void giveBack(long bytes) {
    takenBytes.addAndGet(-counted(bytes));
    largeReads.addAndGet(bytes > SMALL_BYTES ? -1 : 0);
  }

  private static long counted(long bytes) {
    return Math.min(bytes, MOST_BYTES * 3 / 4);
  }
}
