package io.tallyhall.bench.load;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.bench.stats.CallKind;
import io.tallyhall.bench.stats.CallStats;
import io.tallyhall.bench.workload.Client;
import io.tallyhall.routing.AttemptListener;
import org.jspecify.annotations.Nullable;

/** One request, sent by one caller until it gets a final answer or its deadline passes. */
abstract class LoadCall {
  final GroupLoad load;
  final Position position;

  private final Request request;
  private final CallStats stats;
  private final CallKind kind;
  private final long startAt;
  private final int caller;
  private @Nullable Attempt unanswered;
  private int attempts;
  private int retries;
  private boolean refused;
  private boolean ended;

  LoadCall(GroupLoad load, CallKind kind, Request request, Position position, long startAt) {
    this.load = load;
    this.kind = kind;
    this.request = request;
    this.position = position;
    this.startAt = startAt;
    stats = load.stats.of(kind, startAt, load.lane.warmupNanos);
    caller = load.lane.jitter.nextInt(load.callers.size());
  }

  /** An attempt is about to leave. */
  void sending(long now) {}

  /** Every answer comes here, even one that the caller no longer waits for. */
  abstract void audit(Answer answer, long sentAt, long now);

  /** The caller has its final answer. */
  void decided(Answer answer, boolean afterRefusal, long now) {}

  /** No further attempt will be made, though no final answer has come. */
  void gaveUp() {}

  /** The caller has its final answer, or has given up. */
  void ended(long now) {}

  /** Returns when it was sent. */
  final long start() {
    Lane lane = load.lane;
    long now = lane.now();
    stats.offered++;
    if (kind == CallKind.DECISIONS) {
      stats.lag.record(now - startAt);
    }
    lane.unfinished++;
    Client.Hedge hedge = load.client.hedge();
    if (hedge != null && lane.jitter.nextDouble() < hedge.share()) {
      lane.timers.at(now + Lane.nanos(hedge.afterMs()), this::hedge);
    }
    new Attempt(true).send(caller, now);
    return now;
  }

  private void hedge() {
    if (!ended) {
      int others = load.callers.size() - 1;
      int other = caller + 1 + (others == 0 ? 0 : load.lane.jitter.nextInt(others));
      new Attempt(false).send(other % load.callers.size(), load.lane.now());
    }
  }

  private void retryLater(long hintMs, long now) {
    double nextMs = load.client.retry().nextAtMs(now / 1e6, retries++, hintMs, load.lane.jitter);
    load.lane.timers.at(Math.min(Lane.nanos(nextMs), deadline()), this::retry);
  }

  private void retry() {
    long now = load.lane.now();
    if (!ended && now >= deadline()) {
      giveUp(now);
    } else if (!ended) {
      load.stats.retries.count(now);
      if (unanswered != null && load.callers.get(caller).joinsResendsOf(request)) {
        unanswered.awaitAgain(now);
      } else {
        new Attempt(true).send(caller, now);
      }
    }
  }

  private void finish(Answer answer, long now) {
    if (!isFinal(answer.status())) {
      load.stats.unexpected.merge(answer.status().name(), 1L, Long::sum);
      giveUp(now);
    } else if (now > deadline()) {
      giveUp(now);
    } else {
      stats.waits.record(now - startAt);
      stats.denied += answer.status() == Status.DENIED ? 1 : 0;
      decided(answer, refused, now);
      end(now);
    }
  }

  private void giveUp(long now) {
    stats.waits.recordUndecided();
    gaveUp();
    end(now);
  }

  private void end(long now) {
    ended = true;
    ended(now);
    load.lane.unfinished--;
    if (kind.isArrival()) {
      load.arrivalEnded();
    }
    if (refused) {
      stats.refused++;
      stats.furtherAttemptsOfRefused += attempts - 1;
    }
  }

  private long deadline() {
    return startAt + Lane.nanos(load.client.deadlineMs());
  }

  private static boolean isFinal(Status status) {
    return switch (status) {
      case NO_LIMIT, NOT_FOUND, TOO_OLD, INVALID, UNAUTHORIZED, FORBIDDEN -> false;
      default -> true;
    };
  }

  /** Its timer is the caller's timeout. A hedge that fails starts no retries of its own. */
  private final class Attempt extends TimerWheel.Timer implements AttemptListener {
    private final boolean primary;
    private long sentAt;
    private boolean timedOut;

    Attempt(boolean primary) {
      this.primary = primary;
    }

    void send(int from, long now) {
      Lane lane = load.lane;
      sentAt = now;
      attempts++;
      stats.attempts++;
      sending(sentAt);
      if (primary) {
        unanswered = this;
      }
      long timeoutMs;
      if (lane.settings.libraryResends()) {
        timeoutMs = Math.max(1, (deadline() - sentAt) / 1_000_000);
      } else {
        timeoutMs = (long) Math.ceil(load.client.timeoutMs());
        lane.timers.at(timeoutAt(sentAt), this);
      }
      load.callers.get(from).attempt(request, position, timeoutMs, this);
    }

    void awaitAgain(long now) {
      timedOut = false;
      load.lane.timers.at(timeoutAt(now), this);
    }

    @Override
    public void answered(Answer answer) {
      Lane lane = load.lane;
      long now = lane.now();
      cancel();
      if (equals(unanswered)) {
        unanswered = null;
      }
      audit(answer, sentAt, now);
      if (ended || timedOut) {
        return;
      }
      double lost = load.client.lostReplies();
      if (lost > 0 && lane.jitter.nextDouble() < lost) {
        lane.timers.at(timeoutAt(sentAt), this);
      } else if (answer instanceof Answer.Retry retry) {
        count(retry.status(), now);
        if (primary) {
          retryLater(load.client.protocolUsed().hearsRetryAfter() ? retry.retryAfterMs() : 0, now);
        }
      } else {
        finish(answer, now);
      }
    }

    @Override
    void fire() {
      timedOut = true;
      if (!ended) {
        stats.timeouts++;
        if (primary) {
          retryLater(0, load.lane.now());
        }
      }
    }

    private long timeoutAt(long from) {
      return Math.min(from + Lane.nanos(load.client.timeoutMs()), deadline());
    }

    private void count(Status status, long now) {
      if (status == Status.UNKNOWN) {
        stats.timeouts++;
        return;
      }
      stats.moving += status == Status.MOVING ? 1 : 0;
      stats.busy += status == Status.BUSY ? 1 : 0;
      load.stats.refusals.count(now);
      refused = true;
    }
  }
}
