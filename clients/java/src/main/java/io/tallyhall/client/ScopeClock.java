package io.tallyhall.client;

import java.util.function.LongSupplier;

/**
 * The time as scopes see it.
 *
 * @param steady never goes back, and may stand still while the machine is suspended
 * @param silenceMs work that counts and has no thread of its own is stopped once it is silent for
 *     this long, or a time to live. A future that will never complete cannot be told from one that
 *     waits for a model, so this is as long as one may need
 */
record ScopeClock(LongSupplier steady, LongSupplier wall, long silenceMs) {
  static final ScopeClock REAL =
      new ScopeClock(ClientThread::nowMs, System::currentTimeMillis, 900_000);

  long nowMs() {
    return steady.getAsLong();
  }

  long wallMs() {
    return wall.getAsLong();
  }
}
