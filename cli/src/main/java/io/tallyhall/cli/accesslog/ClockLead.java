package io.tallyhall.cli.accesslog;

import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * How far a log's times are ahead, as when a proxy gives local time for UTC. Such a line may have
 * been billed long before its own time, so its key is forgotten sooner than that time suggests.
 */
final class ClockLead {
  private static final long LEAST_MS = TimeUnit.MINUTES.toMillis(5);

  /** No zone is further ahead. One line with a wilder time must not age all the others. */
  static final long MOST_MS = TimeUnit.HOURS.toMillis(15);

  private ClockLead() {}

  /** By its last line, which was written when the file last changed. It moves the file's offset. */
  static long of(LogFile file, long changedAtMs) throws IOException {
    LogLine last = file.lastWholeLine();
    long leadMs =
        last != null && LoggedCall.isValid(last)
            ? LoggedCall.parse(last).timeMs() - changedAtMs
            : 0;
    return leadMs < LEAST_MS || leadMs > MOST_MS ? 0 : leadMs;
  }
}
