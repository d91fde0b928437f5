package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The work that a sliding limit counts, in slots from the newest to the oldest. A slot leaves one
 * whole window after it has ended.
 *
 * @param older null only in {@link #EMPTY}, which ends every window
 */
public record Window(long leavesAtMs, long amount, @Nullable Window older) {
  public static final Window EMPTY = new Window(0, 0, null);

  /** So a limit that is always full admits 50/51 of its rate. */
  private static final int SLOTS = 50;

  /**
   * Slots are kept for this long after they have left, to judge claims that were slow to arrive.
   */
  private static final long KEPT_MS = 5_000;

  /** With those that are kept, in a window of one second. */
  private static final int MOST_SLOTS = 302;

  /** The work that still counts at that instant. It stops at the greatest amount. */
  public long totalAt(long timeMs) {
    long total = 0;
    for (Window slot = this; slot.older != null && slot.leavesAtMs > timeMs; slot = slot.older) {
      total += slot.amount;
    }
    return Math.min(total, Rules.MAX_AMOUNT);
  }

  /** False if it may have forgotten work that counts at that instant. */
  public boolean remembers(long timeMs, long windowMs) {
    return timeMs >= forgottenThroughMs(windowMs);
  }

  public Window plus(long work, long timeMs, long windowMs) {
    if (work == 0) {
      return this;
    }
    long slotMs = windowMs / SLOTS;
    long leavesMs = (timeMs / slotMs + 1) * slotMs + windowMs;
    Window sum = with(leavesMs, work);
    return leavesMs == leavesAtMs ? sum : sum.at(sum.forgottenThroughMs(windowMs));
  }

  /** Without the slots that have left by then. */
  public Window at(long timeMs) {
    return older == null || leavesAtMs <= timeMs
        ? EMPTY
        : new Window(leavesAtMs, amount, older.at(timeMs));
  }

  /** With each slot leaving that much later. */
  public Window later(long byMs) {
    return older == null ? this : new Window(leavesAtMs + byMs, amount, older.later(byMs));
  }

  /** In at most that many slots. The oldest work then leaves later, and none sooner. */
  public Window within(int slots) {
    if (older == null) {
      return this;
    }
    return slots == 1
        ? new Window(leavesAtMs, totalAt(0), EMPTY)
        : new Window(leavesAtMs, amount, older.within(slots - 1));
  }

  /** When no more than that will be left; 0 if that is so already. */
  public long fallsToAtMs(long rest) {
    return older == null || amount > rest ? leavesAtMs : older.fallsToAtMs(rest - amount);
  }

  public void write(ByteWriter out) {
    out.varint(leavesAtMs);
    for (Window slot = this; slot.older != null; slot = slot.older) {
      out.varint(slot.amount)
          .varint(slot.older.older == null ? 0 : slot.leavesAtMs - slot.older.leavesAtMs);
    }
  }

  public static Window read(ByteReader in) {
    long newestMs = in.varint();
    return newestMs == 0 ? EMPTY : readSlots(in, newestMs, MOST_SLOTS);
  }

  private static Window readSlots(ByteReader in, long leavesMs, int most) {
    long work = in.varint();
    long gapMs = in.varint();
    if (most == 0 || work < 0 || work > Rules.MAX_AMOUNT || gapMs < 0 || gapMs >= leavesMs) {
      throw new MalformedException("a window's slots are out of bounds");
    }
    return new Window(
        leavesMs, work, gapMs == 0 ? EMPTY : readSlots(in, leavesMs - gapMs, most - 1));
  }

  private long forgottenThroughMs(long windowMs) {
    return leavesAtMs - windowMs - windowMs / SLOTS - KEPT_MS;
  }

  private Window with(long leavesMs, long work) {
    if (older == null || leavesMs > leavesAtMs) {
      return new Window(leavesMs, work, this);
    }
    return leavesMs == leavesAtMs
        ? new Window(leavesAtMs, Math.min(amount + work, Rules.MAX_AMOUNT), older)
        : new Window(leavesAtMs, amount, older.with(leavesMs, work));
  }
}
