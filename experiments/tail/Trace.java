package io.tallyhall.api;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Writes spans to $TRACE/spans-PID, on the clock that perf and the JVM's logs use. */
public final class Trace {
  private record Span(String what, Thread thread, long end, long nanos, long detail) {}

  private static final Queue<Span> SPANS = new ConcurrentLinkedQueue<>();

  static {
    Thread.ofPlatform().name("trace").daemon().start(Trace::write);
  }

  /** Keeps a span of at least that length, and one in 64 of any length, marked with a tilde. */
  public static void over(int millis, String what, long nanos, long detail) {
    if (millis > 0 && ThreadLocalRandom.current().nextInt(64) == 0) {
      SPANS.add(new Span("~" + what, Thread.currentThread(), System.nanoTime(), nanos, detail));
    }
    if (nanos >= millis * 1_000_000L) {
      SPANS.add(new Span(what, Thread.currentThread(), System.nanoTime(), nanos, detail));
    }
  }

  private static void write() {
    String file = System.getenv("TRACE") + "/spans-" + ProcessHandle.current().pid();
    try (PrintWriter out = new PrintWriter(file)) {
      while (true) {
        for (Span span; (span = SPANS.poll()) != null; ) {
          if (!span.thread.getName().equals("warm-up")) {
            out.println(
                span.what + "\t" + span.thread.getName() + "\t" + span.end + "\t" + span.nanos + "\t" + span.detail);
          }
        }
        out.flush();
        LockSupport.parkNanos(200_000_000);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
