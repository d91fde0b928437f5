package io.tallyhall.server.security;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.BiConsumer;
import org.slf4j.event.Level;

/** Says in the log that a running node's certificate is about to end, or has. For one thread. */
public final class CertificateWatch {
  private static final Duration NOTICE = Duration.ofDays(30);
  private static final Duration WARNING_GAP = Duration.ofDays(1);
  private static final Duration ERROR_GAP = Duration.ofMinutes(1);

  private final Validity validity;
  private final InstantSource clock;
  private final BiConsumer<Level, String> log;
  private Instant warned = Instant.MIN;
  private Instant failed = Instant.MIN;

  /**
   * @param clock the machine's own, by which TLS goes
   * @throws IOException if the certificate does not hold now, since nobody could reach the node
   */
  public CertificateWatch(Validity validity, InstantSource clock, BiConsumer<Level, String> log)
      throws IOException {
    this.validity = validity;
    this.clock = clock;
    this.log = log;
    validity.require(clock.instant());
  }

  /** From any thread. */
  public boolean holds() {
    return validity.problemAt(clock.instant()) == null;
  }

  public void check() {
    Instant now = clock.instant();
    String problem = validity.problemAt(now);
    if (problem != null && isDue(failed, ERROR_GAP, now)) {
      failed = now;
      log.accept(Level.ERROR, "Not ready, and no new connection can be made: " + problem);
    } else if (problem == null
        && now.plus(NOTICE).isAfter(validity.end())
        && isDue(warned, WARNING_GAP, now)) {
      warned = now;
      log.accept(Level.WARN, "Renewal is due: " + validity.comingEnd());
    }
  }

  /** The clock may have been set back. */
  private static boolean isDue(Instant last, Duration gap, Instant now) {
    return now.isBefore(last) || !now.isBefore(last.plus(gap));
  }
}
