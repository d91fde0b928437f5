package io.tallyhall.cli.accesslog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.cli.accesslog.BatchAttempt.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Sends the waiting lines. A batch lasts as long as its slowest line, so the lines of a workspace
 * that has lately been refused go round by themselves, and nobody waits for them.
 */
public final class Biller {
  /** Of new batches, and as many of those that have been tried, and of those that are stalled. */
  private static final int BATCHES_AT_ONCE = 8;

  private static final int MOST_UNDER_WAY = 3 * BATCHES_AT_ONCE;

  /** Longer than a node takes to refuse a call. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Any number of threads may call it. */
  public interface Cluster {
    /** Throws only if nothing was done, and trying again cannot help. */
    Reply send(List<ObjectNode> requests) throws IOException;

    /** Looks for a node that serves. From now on, only that epoch or a later one will do. */
    default Contact reach(long epoch) {
      return new Contact(epoch, null);
    }
  }

  /**
   * @param answers one for each request
   * @param hasDoubt whether an attempt beside the answered one may have taken effect
   */
  public record Reply(List<JsonNode> answers, boolean hasDoubt) {}

  /**
   * @param problem null if a node serves
   */
  public record Contact(long epoch, @Nullable String problem) {}

  private final StateFolder state;
  private final Cluster cluster;
  private final Queue<Result> tried = new ArrayDeque<>();
  private final Queue<Result> stalled = new ArrayDeque<>();
  private final List<Future<Result>> unawaited = new ArrayList<>();
  private final Map<String, Long> refusedAtNanos = new HashMap<>();
  private final Semaphore sending = new Semaphore(MOST_UNDER_WAY, true);
  private final AtomicBoolean isStopping = new AtomicBoolean();
  private long done;
  private @Nullable String lastRefusal;

  Biller(StateFolder state, Cluster cluster) {
    this.state = state;
    this.cluster = cluster;
  }

  /** The lines that this run has seen billed or refunded. */
  long done() {
    return done;
  }

  boolean hasWaiting() {
    return !(tried.isEmpty() && stalled.isEmpty() && unawaited.isEmpty())
        || !state.untried().isEmpty();
  }

  /** Why the last step left a line waiting; null if it left none. */
  @Nullable String lastRefusal() {
    return lastRefusal;
  }

  /** Tries a few batches once. A line that is sent grows old, so none is while no node serves. */
  void step() throws IOException, InterruptedException {
    lastRefusal = null;
    for (int i = unawaited.size() - 1; i >= 0; i--) {
      if (unawaited.get(i).isDone()) {
        await(unawaited.remove(i));
      }
    }
    Contact contact = cluster.reach(state.epoch());
    if (contact.problem() != null) {
      lastRefusal = hasWaiting() ? contact.problem() : null;
      return;
    }
    state.noteEpoch(contact.epoch());
    List<Future<Result>> awaited = new ArrayList<>();
    Set<String> heldBack = stalledWorkspaces();
    while (awaited.size() < BATCHES_AT_ONCE && !tried.isEmpty()) {
      Result last = tried.remove();
      if (heldBack.containsAll(last.workspaces())) {
        stalled.add(last);
      } else {
        awaited.add(start(last.batch(), heldBack));
      }
    }
    for (int i = 0; i < BATCHES_AT_ONCE && !state.untried().isEmpty(); i++) {
      awaited.add(start(state.untried().remove(), heldBack));
    }
    while (unawaited.size() < BATCHES_AT_ONCE && !stalled.isEmpty()) {
      unawaited.add(start(stalled.remove().batch(), Set.of()));
    }
    for (Future<Result> each : awaited) {
      await(each);
    }
  }

  private Set<String> stalledWorkspaces() {
    if (refusedAtNanos.values().removeIf(at -> System.nanoTime() - at > STALL_NANOS)) {
      tried.addAll(stalled);
      stalled.clear();
    }
    return Set.copyOf(refusedAtNanos.keySet());
  }

  private Future<Result> start(Path batch, Set<String> heldBack) throws InterruptedException {
    sending.acquire();
    var attempt =
        new FutureTask<>(
            () -> {
              try {
                return new BatchAttempt(state, cluster, batch).run(heldBack);
              } finally {
                sending.release();
              }
            });
    Thread.startVirtualThread(attempt);
    return attempt;
  }

  private void await(Future<Result> attempt) throws IOException, InterruptedException {
    Result result;
    try {
      result = attempt.get();
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new IOException(cause.getMessage(), cause);
    }
    done += result.done();
    result
        .refusals()
        .forEach(
            (workspace, why) -> {
              refusedAtNanos.put(workspace, System.nanoTime());
              lastRefusal = why;
            });
    if (!result.workspaces().isEmpty()) {
      tried.add(result);
    }
  }

  /**
   * From any thread. It begins no more attempts, and gives those under way a while to end, since
   * their lines would otherwise count as sent without an answer.
   */
  void stop() {
    try {
      var _ =
          isStopping.getAndSet(true)
              || sending.tryAcquire(MOST_UNDER_WAY, STALL_NANOS, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
