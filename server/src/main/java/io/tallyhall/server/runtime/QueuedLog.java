package io.tallyhall.server.runtime;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Standard error, written by a thread of its own, so that a reader that stalls holds up nobody.
 * What does not fit the queue is dropped, and the log then says how much.
 */
public final class QueuedLog extends OutputStream {
  static final int MAX_QUEUED_BYTES = 1 << 20;

  private static final long MAX_DRAIN_MS = 1_000;
  private static volatile @Nullable QueuedLog installed;

  private final PrintStream target;
  private ByteArrayOutputStream queued = new ByteArrayOutputStream();
  private long droppedBytes;
  private boolean writing;

  private QueuedLog(PrintStream target) {
    this.target = target;
  }

  static QueuedLog to(PrintStream target) {
    QueuedLog log = new QueuedLog(target);
    Thread.ofPlatform().name("log").daemon().start(log::writeForEver);
    return log;
  }

  /** For the rest of this process. */
  public static void install() {
    QueuedLog log = to(System.err);
    installed = log;
    System.setErr(new PrintStream(log, true, System.err.charset()));
    Runtime.getRuntime().addShutdownHook(new Thread(QueuedLog::drainBeforeExit, "log drain"));
  }

  /** Waits a second at most. */
  public static void drainBeforeExit() {
    QueuedLog log = installed;
    if (log != null) {
      log.drain(MAX_DRAIN_MS);
    }
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedBytes > 0 || length > MAX_QUEUED_BYTES - queued.size()) {
      droppedBytes += length;
    } else {
      queued.write(bytes, offset, length);
    }
    notifyAll();
  }

  synchronized void drain(long timeoutMs) {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    try {
      while ((writing || hasWork()) && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean hasWork() {
    return queued.size() > 0 || droppedBytes > 0;
  }

  private void writeForEver() {
    try {
      while (true) {
        target.writeBytes(take());
        target.flush();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] take() throws InterruptedException {
    writing = false;
    notifyAll();
    while (!hasWork()) {
      wait();
    }
    if (droppedBytes > 0) {
      String note =
          "%nDropped %d bytes of this log, which was not being read%n".formatted(droppedBytes);
      queued.writeBytes(note.getBytes(StandardCharsets.UTF_8));
      droppedBytes = 0;
    }
    byte[] taken = queued.toByteArray();
    queued = new ByteArrayOutputStream();
    writing = true;
    return taken;
  }
}
