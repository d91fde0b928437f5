package io.tallyhall.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** After a release, a hold of nothing under the record key keeps a running scope's work safe. */
final class StandIn {
  /** Whether the cluster has refused it, so that the work must be recorded as it comes. */
  volatile boolean isRefused;

  private final HoldCalls calls;
  private final Decide first;
  private final ScopeLog log;
  private volatile @Nullable Decide undecided;
  private @Nullable CompletableFuture<Decision> lastTry;

  StandIn(HoldCalls calls, Decide first, ScopeLog log) {
    this.calls = calls;
    this.first = first;
    this.log = log;
  }

  void begin() {
    String key = RecordKey.of(log.holdKey);
    undecided =
        Decide.reserve(first.workspace(), key, first.amounts().map((meter, n) -> 0), first.ttlMs())
            .by(first.party())
            .labelled(first.labels());
    log.moveTo(key);
  }

  /** Sends the call once its hold has been asked for. */
  CompletableFuture<Decision> before(
      Decide call, Function<Decide, CompletableFuture<Decision>> send) {
    Decide reserve = undecided;
    if (reserve == null || !reserve.key().equals(call.key())) {
      return send.apply(call);
    }
    return ask(reserve)
        .thenCompose(opened -> opened.isUndecided() ? completedFuture(opened) : send.apply(call));
  }

  /** Calls share one try at a time. */
  private synchronized CompletableFuture<Decision> ask(Decide reserve) {
    if (lastTry == null || lastTry.isDone()) {
      lastTry = calls.decideWithin(reserve, Long.MAX_VALUE).thenApply(it -> heard(reserve, it));
    }
    return lastTry;
  }

  private Decision heard(Decide reserve, Decision decision) {
    if (!decision.isUndecided() && reserve.equals(undecided)) {
      isRefused = !log.answered(reserve, decision).allowed();
      undecided = null;
    }
    return decision;
  }

  /** A restore that lacks it may have brought the first hold back, with its reports. */
  boolean isLost(Decision ofItsBill) {
    return ofItsBill.status() == Status.NOT_FOUND && !ofItsBill.key().equals(first.key());
  }
}
