package io.tallyhall.server.runtime;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.node.rehearsal.Rehearsal;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link Rehearsal} on a thread of its own, while the node reads its data folder. */
public final class WarmUp {
  private static final Logger log = LoggerFactory.getLogger(WarmUp.class);

  private WarmUp() {}

  /** Completes with the replies to its admin calls. */
  public static CompletableFuture<List<AdminReply>> start(Duration limit) {
    return CompletableFuture.supplyAsync(
        () -> run(limit), task -> Thread.ofPlatform().name("warm-up").daemon().start(task));
  }

  private static List<AdminReply> run(Duration limit) {
    long start = System.nanoTime();
    PrintStream logStream = System.err;
    // The rehearsal's nodes share their loggers with the real one, and would read as news of it.
    System.setErr(muting(Thread.currentThread(), logStream));
    List<AdminReply> replies;
    try {
      replies = Rehearsal.run(() -> System.nanoTime() - start < limit.toNanos()).replies();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      System.setErr(logStream);
    }
    log.info("Warmed up for {} ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start));
    return replies;
  }

  private static PrintStream muting(Thread muted, PrintStream stream) {
    OutputStream filter =
        new FilterOutputStream(stream) {
          @Override
          public void write(int oneByte) {
            write(new byte[] {(byte) oneByte}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            if (!Thread.currentThread().equals(muted)) {
              stream.write(bytes, offset, length);
            }
          }
        };
    return new PrintStream(filter, true, stream.charset());
  }
}
