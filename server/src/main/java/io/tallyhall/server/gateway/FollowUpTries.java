package io.tallyhall.server.gateway;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Tries each of some follow-ups at most once, on one I/O thread. It takes a few seconds at most.
 */
final class FollowUpTries {
  /** For so long it begins calls. If any is refused, it also lasts that long. */
  static final long SENDING_MS = 1_000;

  /** Under way for one workspace. A refund is costly, and follows a slow spell. */
  static final int WINDOW = 64;

  /** The refund of a key that has billed nothing is a conflict, and 0.7.0 also stored records. */
  private static final Set<Status> NEEDS_NO_MORE =
      Set.of(Status.ALLOWED, Status.DENIED, Status.VOIDED, Status.CONFLICT, Status.COMMITTED);

  private final ClusterLink cluster;
  private final Backlog backlog;
  private final long endsAtMs;
  private final SequencedMap<FollowUp, FollowUp> left = new LinkedHashMap<>();
  private final CompletableFuture<Map<FollowUp, FollowUp>> result = new CompletableFuture<>();
  private int senders = 1;

  private FollowUpTries(ClusterLink cluster, Backlog backlog) {
    this.cluster = cluster;
    this.backlog = backlog;
    endsAtMs = cluster.monotonicMs() + SENDING_MS;
  }

  /** Gives the calls that stay undecided, each with what is left of it. Untried ones come first. */
  static CompletableFuture<Map<FollowUp, FollowUp>> of(
      Collection<FollowUp> calls, ClusterLink cluster, Backlog backlog) {
    var tries = new FollowUpTries(cluster, backlog);
    cluster.after(0, () -> tries.begin(calls));
    return tries.result;
  }

  /**
   * Tries one call at once. It gives a retry, a refusal, or {@link Gate#WITHDRAWN} if nothing stays
   * billed.
   */
  static void now(FollowUp call, ClusterLink cluster, Backlog backlog, Consumer<Answer> outcome) {
    new FollowUpTries(cluster, backlog).send(call, call, call.dated(), outcome);
  }

  private void begin(Collection<FollowUp> calls) {
    Map<String, Queue<FollowUp>> lines = new HashMap<>();
    for (FollowUp call : calls) {
      if (left.put(call, call) == null) {
        lines.computeIfAbsent(call.request().workspace(), _ -> new ArrayDeque<>()).add(call);
      }
    }
    for (Queue<FollowUp> line : lines.values()) {
      for (int i = 0; i < WINDOW && !line.isEmpty(); i++) {
        senders++;
        sendNext(line);
      }
    }
    senderEnded();
  }

  private void sendNext(Queue<FollowUp> line) {
    if (line.isEmpty() || !isSending()) {
      senderEnded();
    } else {
      FollowUp call = line.remove();
      send(call, call, call.dated(), _ -> cluster.after(0, () -> sendNext(line)));
    }
  }

  private boolean isSending() {
    return cluster.monotonicMs() < endsAtMs;
  }

  private void send(FollowUp call, FollowUp step, Request.Decide request, Consumer<Answer> then) {
    cluster.send(
        request,
        this::isSending,
        answer -> {
          if (mayBeBilled(request, answer)) {
            send(call, step.asRefund(), step.asRefund().request(), then);
          } else if (answer.status() == Status.TOO_OLD
              && request.finishOnly()
              && request.firstSentAtMs() != 0) {
            backlog.abandon(step, "its key may have been charged and forgotten");
            // This node's clock may be slow, and the charge still on its way.
            send(call, step, step.request(), then);
          } else if (answer instanceof Answer.Retry) {
            backlog.noteStall(request.workspace(), true);
            left.putLast(call, step);
            then.accept(answer);
          } else {
            backlog.noteStall(request.workspace(), false);
            left.remove(call);
            then.accept(conclude(step, answer));
          }
        });
  }

  /** A withdrawal's secret shows that its sender made the charge, whatever amounts it repeats. */
  private static boolean mayBeBilled(Request.Decide request, Answer answer) {
    return request.finishOnly()
        && (answer.status() == Status.MISMATCH
            || (answer.status() == Status.ALLOWED && !request.amounts().isZero()));
  }

  private Answer conclude(FollowUp step, Answer answer) {
    if (answer instanceof Answer.Refunded refund) {
      backlog.refunded.add(refund.replayed() ? 0 : 1);
    } else if (!NEEDS_NO_MORE.contains(answer.status())) {
      backlog.abandon(step, "its answer is " + answer.status());
      return answer;
    }
    return Gate.WITHDRAWN;
  }

  private void senderEnded() {
    if (--senders == 0) {
      long pauseMs = left.isEmpty() ? 0 : Math.max(0, endsAtMs - cluster.monotonicMs());
      cluster.after(pauseMs, () -> result.complete(left));
    }
  }
}
