package io.tallyhall.server.gateway;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Tries each of some follow-ups at most once, on one I/O thread. It takes a few seconds at most.
 */
final class FollowUpTries {
  /** For so long it begins calls. If any is refused, it also lasts that long. */
  static final long SENDING_MS = 1_000;

  /** Under way for one workspace. A refund is costly, and follows a slow spell. */
  static final int WINDOW = 64;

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
      send(call, call, call.dated(), () -> cluster.after(0, () -> sendNext(line)));
    }
  }

  private boolean isSending() {
    return cluster.monotonicMs() < endsAtMs;
  }

  private void send(FollowUp call, FollowUp step, Request.Decide request, Runnable then) {
    cluster.send(
        request,
        this::isSending,
        answer -> {
          if (answer.status() == Status.ALLOWED && !request.amounts().isZero()) {
            send(call, step.asRefund(), step.asRefund().request(), then);
          } else if (answer.status() == Status.TOO_OLD
              && request.finishOnly()
              && request.firstSentAtMs() != 0) {
            backlog.abandon(step, "its key may have been charged and forgotten");
            // This node's clock may be slow, and the charge still on its way.
            send(call, step, step.request(), then);
          } else if (answer instanceof Answer.Retry) {
            left.putLast(call, step);
            then.run();
          } else {
            left.remove(call);
            count(step, answer);
            then.run();
          }
        });
  }

  private void count(FollowUp step, Answer answer) {
    if (answer instanceof Answer.Refunded refund) {
      backlog.refunded.add(refund.replayed() ? 0 : 1);
    } else if (answer.status() != Status.COMMITTED && step.request().op() != Op.CHARGE) {
      backlog.abandon(step, "its answer is " + answer.status());
    }
  }

  private void senderEnded() {
    if (--senders == 0) {
      long pauseMs = left.isEmpty() ? 0 : Math.max(0, endsAtMs - cluster.monotonicMs());
      cluster.after(pauseMs, () -> result.complete(left));
    }
  }
}
