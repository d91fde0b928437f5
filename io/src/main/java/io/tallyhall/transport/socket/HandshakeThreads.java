package io.tallyhall.transport.socket;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLEngine;

/**
 * Runs the tasks of a process's TLS handshakes. They take milliseconds, for which an I/O thread's
 * other sockets would wait. The queue has at most one task for each socket.
 */
public final class HandshakeThreads {
  private record Task(boolean forCaller, long number, Runnable work) implements Runnable {
    @Override
    public void run() {
      work.run();
    }
  }

  /** Short, so that a closed client leaves no thread behind. */
  private static final long IDLE_MS = 50;

  private static final AtomicLong SUBMITTED = new AtomicLong();
  private static final Executor POOL = newPool();

  private HandshakeThreads() {}

  /** Callers' handshakes go last, so that a crowd of them cannot keep two nodes apart. */
  public static Executor of(SSLEngine engine) {
    boolean forCaller = !engine.getUseClientMode() && !engine.getNeedClientAuth();
    return work -> POOL.execute(new Task(forCaller, SUBMITTED.getAndIncrement(), work));
  }

  private static Executor newPool() {
    int threads = Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));
    Comparator<Task> order = Comparator.comparing(Task::forCaller).thenComparingLong(Task::number);
    var pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            IDLE_MS,
            TimeUnit.MILLISECONDS,
            new PriorityBlockingQueue<>(threads, Comparator.comparing(Task.class::cast, order)),
            new DefaultThreadFactory("tallyhall-tls", true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
