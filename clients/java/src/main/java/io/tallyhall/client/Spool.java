package io.tallyhall.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tallyhall.api.Answer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.BiConsumer;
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

  /**
   * @param own of a scope in this process, which may have a share of the cap
   */
  private record Due(String text, @Nullable Path file, @Nullable KeptBill own) {}

  final Allowance allowance;
  final Denials denials = new Denials();
  private final Unchecked settings;
  private final KeptBill.Send send;
  private final @Nullable SpoolFolder folder;
  private final ScheduledThreadPoolExecutor thread;

  /** The newest file of each open scope. */
  private final Map<String, Path> newest = new HashMap<>();

  /** Workspaces take turns, so that one which is away delays no other for long. */
  private final Map<String, Queue<Due>> queues = new LinkedHashMap<>();

  /** When each refused bill of this process is tried again. */
  private final Map<Due, Long> retryAtMs = new HashMap<>();

  /** The bills that only this process has. */
  private final Map<Due, Bill> unstored = new ConcurrentHashMap<>();

  private final BiConsumer<String, Object> log;
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private int workers;
  private boolean closing;
  private volatile boolean closed;

  Spool(Unchecked settings, KeptBill.Send send, BiConsumer<String, Object> log) {
    this.settings = settings;
    this.send = send;
    this.log = log;
    allowance = new Allowance(settings.atMost());
    Path path = settings.folder();
    folder = path == null ? null : new SpoolFolder(path, newThread(), log);
    thread = newThread();
  }

  boolean isFolder() {
    return folder != null;
  }

  void start() {
    thread.execute(this::watch);
  }

  /**
   * In place of the scope's earlier bill. Gives false if the spool did not take it. If that bill
   * had estimates, it may be the higher one, so its file waits for no sync.
   */
  CompletableFuture<Boolean> keep(KeptBill bill, boolean mayFall) {
    return CompletableFuture.supplyAsync(() -> store(bill, mayFall), thread);
  }

  void drop(String key) {
    thread.execute(() -> delete(newest.remove(key)));
  }

  /** Ends when the bill is stored. */
  CompletableFuture<Void> takeOver(KeptBill kept, Bill bill, boolean mayFall) {
    return CompletableFuture.runAsync(
        () -> {
          boolean isStored = store(kept, mayFall);
          Due due = new Due(kept.text(), newest.remove(kept.scope().key()), kept);
          if (!isStored) {
            unstored.put(due, bill);
          }
          add(due);
        },
        thread);
  }

  /** What is not settled in that time stays in the spool. Gives the bills that it does not have. */
  List<Bill> close(long withinMs) {
    thread.execute(
        () -> {
          closing = true;
          noteIfDrained();
        });
    ClientThread.await(
        folder == null ? List.of(drained) : List.of(drained, folder.synced()), withinMs);
    closed = true;
    return List.copyOf(unstored.values());
  }

  private boolean store(KeptBill bill, boolean mayFall) {
    String key = bill.scope().key();
    Path earlier = newest.get(key);
    try {
      if (bill.totals().isZero()) {
        delete(newest.remove(key));
      } else if (folder == null) {
        requireNonNull(settings.function()).accept(bill.text());
      } else {
        newest.put(key, folder.write(bill.text(), earlier));
        if (mayFall) {
          folder.delete(earlier);
        }
      }
      return true;
    } catch (IOException | RuntimeException e) {
      log.accept("the spool did not take a bill: " + bill.text(), e);
      return false;
    }
  }

  private void delete(@Nullable Path file) {
    if (folder != null) {
      folder.delete(file);
    }
  }

  private void watch() {
    if (closing) {
      return;
    }
    thread.schedule(this::watch, SCAN_MS, MILLISECONDS);
    Map.copyOf(retryAtMs)
        .forEach(
            (due, atMs) -> {
              if (due.file != null && !unstored.containsKey(due) && Files.notExists(due.file)) {
                forget(due);
              } else if (ClientThread.nowMs() >= atMs) {
                retryAtMs.put(due, Long.MAX_VALUE);
                add(due);
              }
            });
    if (folder != null) {
      folder.scan((text, file) -> add(new Due(text, file, null)));
    }
  }

  private void add(Due due) {
    queue(due);
    if (workers < MAX_AT_ONCE) {
      workers++;
      work();
    }
  }

  private void queue(Due due) {
    queues.computeIfAbsent(KeptBill.workspaceIn(due.text), it -> new ArrayDeque<>()).add(due);
  }

  private void work() {
    if (closed || queues.isEmpty()) {
      workers--;
      noteIfDrained();
      return;
    }
    String workspace = queues.keySet().iterator().next();
    Queue<Due> queue = requireNonNull(queues.remove(workspace));
    Due due = queue.remove();
    if (!queue.isEmpty()) {
      queues.put(workspace, queue);
    }
    KeptBill.settle(due.text, send).thenAcceptAsync(decision -> heard(due, decision), thread);
  }

  private void heard(Due due, Decision decision) {
    if (decision.isUndecided()) {
      queue(due);
      thread.schedule(this::work, PAUSE_MS, MILLISECONDS);
      return;
    } else if (decision.isSettled() || decision.answer() instanceof Answer.Reported) {
      forget(due);
    } else if (!refused(due)) {
      log.accept("a bill stays in the spool, unbilled: " + due.text, decision.answer());
    }
    work();
  }

  private void forget(Due due) {
    delete(due.file);
    unstored.remove(due);
    retryAtMs.remove(due);
    if (due.own != null) {
      allowance.billed(due.own.scope().key(), due.own.totals());
    }
  }

  /** Says whether it was refused before. */
  private boolean refused(Due due) {
    return due.own == null
        ? requireNonNull(folder).refused(requireNonNull(due.file))
        : retryAtMs.put(due, ClientThread.nowMs() + SpoolFolder.REFUSED_MS) != null;
  }

  private void noteIfDrained() {
    if (closing && workers == 0) {
      drained.complete(null);
    }
  }

  /** It is never shut down, since work may outlive its client. */
  private static ScheduledThreadPoolExecutor newThread() {
    var thread = new ScheduledThreadPoolExecutor(1, Spool::newDaemon);
    thread.setKeepAliveTime(SCAN_MS, MILLISECONDS);
    thread.allowCoreThreadTimeOut(true);
    return thread;
  }

  private static Thread newDaemon(Runnable work) {
    Thread daemon = new Thread(work, "tallyhall-spool");
    daemon.setDaemon(true);
    return daemon;
  }
}
