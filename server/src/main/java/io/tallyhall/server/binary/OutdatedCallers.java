package io.tallyhall.server.binary;

import io.tallyhall.platform.Clock;
import io.tallyhall.wire.Hello;
import java.net.SocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator of callers whose protocol version is refused, once a minute at most. */
public final class OutdatedCallers {
  private static final Logger LOG = LoggerFactory.getLogger(OutdatedCallers.class);
  private static final long WARN_EVERY_MILLIS = 60_000;

  private final Clock clock;
  private long dueMillis = Long.MIN_VALUE;

  public OutdatedCallers(Clock clock) {
    this.clock = clock;
  }

  /** From any thread. */
  public synchronized void note(SocketAddress caller, Hello hello) {
    if (hello.version() < Hello.OLDEST_VERSION && clock.monotonicMillis() >= dueMillis) {
      dueMillis = clock.monotonicMillis() + WARN_EVERY_MILLIS;
      LOG.warn(
          "Refusing the caller at {}: it speaks protocol version {}. Upgrade it to release 0.7.0 or later",
          caller,
          hello.version());
    }
  }
}
