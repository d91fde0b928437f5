package io.tallyhall.client;

import java.util.function.LongSupplier;

/**
 * The time as scopes see it.
 *
 * @param steady never goes back, and may stand still while the machine is suspended
 * @param minIdleMs work that has counted and is then silent for this long, or a time to live, is
 *     abandoned
 */
record ScopeClock(LongSupplier steady, LongSupplier wall, long minIdleMs) {
  static final ScopeClock REAL =
      new ScopeClock(ClientThread::nowMs, System::currentTimeMillis, 60_000);

  long nowMs() {
    return steady.getAsLong();
  }

  long wallMs() {
    return wall.getAsLong();
  }
}
