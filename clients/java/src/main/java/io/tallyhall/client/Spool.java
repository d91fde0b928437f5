package io.tallyhall.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tallyhall.api.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the bills that the cluster does not have yet, and settles them once it answers. It works on
 * a thread of its own, so that a slow disk or function delays no call.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Spool {
  private static final int MAX_AT_ONCE = 256;
  private static final long PAUSE_MS = 1_000;
  private static final long SCAN_MS = 2_000;

  private record Due(String text, @Nullable Path file, String key) {}

  final Allowance allowance;
  final Denials denials = new Denials();
  private final Unchecked settings;
  private final KeptBill.Send send;
  private final @Nullable SpoolFolder folder;
  private final ScheduledThreadPoolExecutor thread;

  /** The newest file of each open scope. */
  private final Map<String, Path> newest = new HashMap<>();

  private final Queue<Due> queue = new ArrayDeque<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private int workers;
  private boolean closing;
  private volatile boolean closed;

  Spool(Unchecked settings, KeptBill.Send send) {
    this.settings = settings;
    this.send = send;
    allowance = new Allowance(settings.atMost());
    folder = settings.folder() == null ? null : new SpoolFolder(settings.folder());
    thread = new ScheduledThreadPoolExecutor(1, Spool::newDaemon);
    // It is never shut down, since work may outlive its client.
    thread.setKeepAliveTime(SCAN_MS, MILLISECONDS);
    thread.allowCoreThreadTimeOut(true);
  }

  void start() {
    thread.execute(this::watch);
  }

  /** In place of the scope's earlier bill. */
  void keep(KeptBill bill) {
    thread.execute(() -> store(bill));
  }

  void drop(String key) {
    thread.execute(() -> delete(newest.remove(key)));
  }

  /** Ends when the bill is stored. */
  CompletableFuture<Void> takeOver(KeptBill bill) {
    String key = bill.scope().key();
    return CompletableFuture.runAsync(
        () -> {
          store(bill);
          add(new Due(bill.text(), newest.remove(key), key));
        },
        thread);
  }

  /** What is not settled in that time stays in the spool. */
  void close(long withinMs) {
    thread.execute(
        () -> {
          closing = true;
          noteIfDrained();
        });
    ClientThread.await(List.of(drained), withinMs);
    closed = true;
  }

  private void store(KeptBill bill) {
    if (bill.totals().isZero()) {
      return;
    }
    try {
      if (folder == null) {
        requireNonNull(settings.function()).accept(bill.text());
      } else {
        delete(newest.put(bill.scope().key(), folder.write(bill.text())));
      }
    } catch (IOException | RuntimeException e) {
      log("the spool did not take a bill: " + bill.text(), e);
    }
  }

  private void delete(@Nullable Path file) {
    if (folder != null && file != null) {
      folder.delete(file);
    }
  }

  private void watch() {
    if (folder != null && !closing) {
      thread.schedule(this::watch, SCAN_MS, MILLISECONDS);
      folder.scan((text, file) -> add(new Due(text, file, "")));
    }
  }

  private void add(Due due) {
    queue.add(due);
    if (workers < MAX_AT_ONCE) {
      workers++;
      work();
    }
  }

  private void work() {
    Due due = closed ? null : queue.poll();
    if (due == null) {
      workers--;
      noteIfDrained();
    } else {
      KeptBill.settle(due.text, send).thenAcceptAsync(decision -> heard(due, decision), thread);
    }
  }

  private void heard(Due due, Decision decision) {
    if (decision.isUndecided()) {
      queue.add(due);
      thread.schedule(this::work, PAUSE_MS, MILLISECONDS);
      return;
    } else if (decision.isSettled() || decision.answer() instanceof Answer.Reported) {
      delete(due.file);
    } else if (folder == null || due.file == null || !folder.refused(due.file)) {
      log("a bill stays in the spool, unbilled: " + due.text, decision.answer());
    }
    allowance.giveBack(due.key);
    work();
  }

  private void noteIfDrained() {
    if (closing && workers == 0) {
      drained.complete(null);
    }
  }

  private static void log(String message, Object cause) {
    System.getLogger("tallyhall").log(System.Logger.Level.ERROR, message + ", after " + cause);
  }

  private static Thread newDaemon(Runnable work) {
    Thread daemon = new Thread(work, "tallyhall-spool");
    daemon.setDaemon(true);
    return daemon;
  }
}
