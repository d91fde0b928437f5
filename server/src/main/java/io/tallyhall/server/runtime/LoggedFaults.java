package io.tallyhall.server.runtime;

import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Faults;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the exceptions of one thread, at most one a second, and lets the node go on. */
public final class LoggedFaults implements Faults {
  private static final Logger LOG = LoggerFactory.getLogger(LoggedFaults.class);
  private static final long INTERVAL_MILLIS = 1_000;

  private final Clock clock;
  private long quietUntilMillis = Long.MIN_VALUE;
  private long unlogged;

  private LoggedFaults(Clock clock) {
    this.clock = clock;
  }

  /** A JVM with assertions on is under test, and ends at the first fault. */
  public static Faults of(Clock clock) {
    return LoggedFaults.class.desiredAssertionStatus() ? Faults.FATAL : new LoggedFaults(clock);
  }

  @Override
  public void contain(String effect, Throwable cause) {
    if (cause instanceof UncheckedIOException ofTheDisk) {
      throw ofTheDisk;
    }
    if (clock.monotonicMillis() < quietUntilMillis) {
      unlogged++;
      return;
    }
    String others = unlogged == 0 ? "" : "; " + unlogged + " earlier faults were not logged";
    LOG.error("{} because of a fault in this release{}", effect, others, cause);
    quietUntilMillis = clock.monotonicMillis() + INTERVAL_MILLIS;
    unlogged = 0;
  }
}
