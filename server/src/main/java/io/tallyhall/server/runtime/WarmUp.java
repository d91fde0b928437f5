package io.tallyhall.server.runtime;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.node.rehearsal.Rehearsal;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link Rehearsal} before a node starts, while the process has nothing else to log. */
public final class WarmUp {
  private static final Logger log = LoggerFactory.getLogger(WarmUp.class);

  private WarmUp() {}

  /** Returns the replies to its admin calls. */
  public static List<AdminReply> forAtMost(Duration limit) throws IOException {
    long start = System.nanoTime();
    PrintStream logStream = System.err;
    // The rehearsal's nodes share their loggers with the real one, and would read as news of it.
    System.setErr(new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8));
    List<AdminReply> replies;
    try {
      replies = Rehearsal.run(() -> System.nanoTime() - start < limit.toNanos()).replies();
    } finally {
      System.setErr(logStream);
    }
    log.info("Warmed up for {} ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start));
    return replies;
  }
}
