package io.tallyhall.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class QueuedLogTest {
  private static final long PATIENCE_MS = 600_000;

  private final Semaphore stalled = new Semaphore(0);
  private final Semaphore resumed = new Semaphore(0);
  private final ByteArrayOutputStream reader =
      new ByteArrayOutputStream() {
        @Override
        public void flush() {
          stalled.release();
          resumed.acquireUninterruptibly();
        }
      };

  @Test
  void aStalledReaderHoldsUpNobodyAndIsToldWhatItMissed() {
    QueuedLog log = QueuedLog.to(new PrintStream(reader, false, UTF_8));
    PrintStream out = new PrintStream(log, true, UTF_8);
    out.print("first");
    stalled.acquireUninterruptibly();

    String fits = "x".repeat(QueuedLog.MAX_QUEUED_BYTES);
    out.print(fits);
    out.print("lost");
    log.drain(1);
    resumed.release(100);
    log.drain(PATIENCE_MS);
    out.print("last");
    log.drain(PATIENCE_MS);

    assertThat(reader.toString(UTF_8).lines())
        .containsExactly(
            "first" + fits, "Dropped 4 bytes of this log, which was not being read", "last");
  }
}
