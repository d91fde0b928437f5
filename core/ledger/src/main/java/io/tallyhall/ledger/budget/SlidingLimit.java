package io.tallyhall.ledger.budget;

import io.tallyhall.api.Window;

/**
 * Caps the open holds and the work of the last window. Only holds take from its budget. The work is
 * in a window at home, so its budget always stays gathered there.
 */
public final class SlidingLimit extends HardLimit {
  /** With the length of a slot, work denies for at most 1.1 windows. */
  private static final int LATE_PERCENT = 7;

  /** Each range's time is within a second of a right clock. */
  private static final long RANGES_APART_MS = 2_000;

  private final long windowMs;

  SlidingLimit(long windowMs) {
    this.windowMs = windowMs;
  }

  /** For how long after it has left by home's time work can deny a claim that is dated earlier. */
  public static long deniesLateMs(long windowMs) {
    return windowMs * LATE_PERCENT / 100;
  }

  /** The work that can deny a request made from now on, even in a range whose time lags home's. */
  static Window asRead(Account home, Window work, long windowMs, long nowMs) {
    long lagMs = home.isShared() ? Math.min(deniesLateMs(windowMs), RANGES_APART_MS) : 0;
    return work.later(lagMs).at(nowMs);
  }

  @Override
  public long windowMs() {
    return windowMs;
  }

  @Override
  public long billed(long work) {
    return 0;
  }

  @Override
  public long need(Use use, long held, long asked) {
    return asked - held;
  }

  @Override
  public long paid(Use use, long held, long asked, long overage) {
    return super.need(use, held, asked);
  }

  @Override
  public void count(Allotment share, Use use, long held, long asked, long overage) {
    super.count(share, use, held, asked, 0);
  }
}
