package io.tallyhall.server.gateway;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.server.security.Access;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finishes, on one I/O thread, the calls whose proxy has stopped waiting. */
final class FollowUps {
  static final long PAUSE_MS = 1_000;

  /** A call then says how old it is, and makes way for those that wait on disk. */
  static final long PATIENCE_MS = 3_600_000;

  /** Half of the time that the cluster has to answer. */
  private static final long RESEND_MS = 1_000;

  /** Under way for one workspace. A refund is costly, and follows a slow spell. */
  static final int WINDOW = 64;

  private static final class Task {
    FollowUp followUp;
    boolean awaitsAnswer;
    final long oldAtMs;
    final boolean cameFromFile;
    final Runnable dropFromFile;

    Task(FollowUp followUp, long oldAtMs, boolean cameFromFile, Runnable dropFromFile) {
      this.cameFromFile = cameFromFile;
      this.followUp = followUp;
      this.oldAtMs = oldAtMs;
      this.dropFromFile = dropFromFile;
    }
  }

  private final ClusterLink cluster;
  private final Backlog backlog;
  private final Function<String, Access> accessOfHash;
  private final Set<Task> open = new LinkedHashSet<>();
  private final Map<String, Line> byWorkspace = new HashMap<>();
  private boolean stopped;

  FollowUps(ClusterLink cluster, Backlog backlog, Function<String, Access> accessOfHash) {
    this.cluster = cluster;
    this.backlog = backlog;
    this.accessOfHash = accessOfHash;
  }

  /** Dates a call, which must not have been sent yet. */
  FollowUp take(Request.Decide call, @Nullable String unconfirmedToken) {
    return FollowUp.of(call, unconfirmedToken, backlog.nowMs());
  }

  /** An attempt that began just before its call's deadline would leave that call in doubt. */
  BooleanSupplier resendsFromNow() {
    long untilMs = cluster.monotonicMs() + RESEND_MS;
    return () -> cluster.monotonicMs() < untilMs;
  }

  /**
   * Sends it until it is decided. A finish-only charge that turns out allowed is then refunded.
   * Returns false if there is no room for it.
   */
  boolean add(FollowUp followUp) {
    if (stopped || !backlog.hasRoomInMemory()) {
      return backlog.store(followUp);
    }
    backlog.open.increment();
    begin(followUp, false, backlog.keepCopy(followUp));
    return true;
  }

  /** For one that the backlog counts as open. */
  void resume(FollowUp stored, Runnable dropFromFile) {
    begin(stored, true, dropFromFile);
  }

  private void begin(FollowUp followUp, boolean cameFromFile, Runnable dropFromFile) {
    var task = new Task(followUp, cluster.monotonicMs() + PATIENCE_MS, cameFromFile, dropFromFile);
    open.add(task);
    byWorkspace.computeIfAbsent(followUp.request().workspace(), Line::new).join(task);
  }

  /** Leaves all that is open to the node's next run, and those too. */
  void stop(List<FollowUp> more) {
    stopped = true;
    more.forEach(backlog::storeAtStop);
    open.stream()
        .filter(task -> !task.cameFromFile)
        .forEach(task -> backlog.storeAtStop(task.followUp.inDoubtIf(task.awaitsAnswer)));
  }

  /** One workspace's follow-ups. */
  private final class Line {
    private final String workspace;
    private final Queue<Task> waiting = new ArrayDeque<>(0);
    private int underWay;

    Line(String workspace) {
      this.workspace = workspace;
    }

    void join(Task task) {
      if (underWay < WINDOW) {
        underWay++;
        send(task);
      } else {
        waiting.add(task);
      }
    }

    private void send(Task task) {
      if (stopped) {
        // The next run would not know of this attempt.
        return;
      }
      if (cluster.monotonicMs() > task.oldAtMs) {
        task.followUp = task.followUp.resumedAt(backlog.nowMs());
        if (backlog.makeWay(task.followUp, task.dropFromFile)) {
          leave(task);
          return;
        }
      }
      FollowUp followUp = task.followUp;
      String hash = followUp.unconfirmedToken();
      Answer refusal =
          hash == null || backlog.honoured.haveAllowed(followUp)
              ? null
              : accessOfHash.apply(hash).refuse(followUp.request());
      if (refusal != null) {
        answered(task, refusal);
      } else {
        task.awaitsAnswer = true;
        cluster.send(followUp.request(), resendsFromNow(), answer -> answered(task, answer));
      }
    }

    private void answered(Task task, Answer answer) {
      task.awaitsAnswer = false;
      if (answer instanceof Answer.Retry) {
        task.followUp = task.followUp.inDoubtIf(answer.status() == Status.UNKNOWN);
        // To the back, so that one that stays refused holds up no other.
        waiting.add(task);
        cluster.after(PAUSE_MS, this::sendNext);
      } else if (answer.status() == Status.ALLOWED) {
        task.followUp = task.followUp.asRefund();
        send(task);
      } else {
        if (answer.status() == Status.REFUNDED) {
          backlog.refunded.increment();
        } else if (answer.status() != Status.COMMITTED
            && task.followUp.request().op() != Op.CHARGE) {
          backlog.abandon(task.followUp, "its answer is " + answer.status());
        }
        task.dropFromFile.run();
        leave(task);
      }
    }

    private void leave(Task task) {
      open.remove(task);
      backlog.open.decrement();
      cluster.after(0, this::sendNext);
    }

    private void sendNext() {
      if (!waiting.isEmpty()) {
        send(waiting.remove());
      } else if (--underWay == 0) {
        byWorkspace.remove(workspace);
      }
    }
  }
}
