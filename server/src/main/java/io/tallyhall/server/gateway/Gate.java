package io.tallyhall.server.gateway;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import java.util.IdentityHashMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides one I/O thread's gateway calls. Nobody resends a key that it has made, or an attempt's,
 * so it gives back each charge under such a key that the proxy was not told of.
 */
public final class Gate {
  private static final Answer CALLER_GONE =
      new Answer.Refused(Status.INVALID, "a gateway must keep both sides of its connection open");
  private static final Answer STOPPING =
      new Answer.Retry(
          Status.BUSY, Answer.Retry.nothingCharged("busy: this node is stopping"), 100, null);
  private static final Answer GIVEN_UP =
      unknown("the call is not known to be done, and this node has no room to keep it");
  private static final Answer NOT_STORED =
      unknown("this node has neither finished nor stored the call; send it to another");
  private static final Answer REPEATED = unknown("another call has had this attempt's id");
  public static final Answer WITHDRAWN = unknown("whatever was charged has been refunded");
  public static final Answer STORED =
      unknown("the refund is not decided, and waits on this node's disk; send it to another too");

  /** Less than the shipped settings let a proxy wait. */
  static final long MOST_WAIT_MS = 2_500;

  /** After so long a proxy may have given up, though no word of that has come yet. */
  private static final long MOST_DECIDING_MS = 2_000;

  /** A call that has taken so long may have met a pause, in which sockets went unread. */
  private static final long SLOW_MS = 100;

  private static final long READING_SOCKETS_MS = 2;

  private final ClusterLink cluster;
  private final Backlog backlog;
  private final String idPrefix = UUID.randomUUID() + "-";

  /** The only tries that are under way, and when each began. */
  private final IdentityHashMap<Request.Decide, Long> undecided = new IdentityHashMap<>();

  private long ids;
  private boolean stopped;

  public Gate(ClusterLink cluster, Backlog backlog) {
    this.cluster = cluster;
    this.backlog = backlog;
  }

  public String newId() {
    return idPrefix + ids++;
  }

  /** Throws {@link io.tallyhall.api.InvalidRequestException} for bad input. */
  public Request.Decide requestFor(GateCall call) {
    String id = call.requestId() == null ? newId() : call.requestId();
    String key = SubjectKey.of(call.party(), id);
    return new Request.Decide(Op.CHARGE, call.workspace(), key, call.amounts(), 0, false, 0)
        .by(call.party());
  }

  public void decide(
      GateCall call, Request.Decide request, BooleanSupplier callerWaits, Consumer<Answer> done) {
    if (stopped) {
      done.accept(STOPPING);
    } else if (callerWaits.getAsBoolean()) {
      if (call.isOnlyTry()) {
        undecided.put(request, cluster.monotonicMs());
      }
      cluster.sendNotingDoubt(
          request,
          callerWaits,
          (answer, resent) -> {
            boolean isReplay = answer instanceof Answer.Allowed it && it.replayed() && !resent;
            boolean isCopy = isReplay && call.kind() == GateCall.Kind.ATTEMPT;
            done.accept(isCopy ? afterItsCopy(request, callerWaits) : answer);
          });
    } else {
      done.accept(CALLER_GONE);
    }
  }

  /**
   * Go's HTTP client repeats a call whose connection breaks. If that copy came first, its request
   * may have been served. If this is the copy, the first call's node may be refunding the charge.
   */
  private Answer afterItsCopy(Request.Decide request, BooleanSupplier callerWaits) {
    if (!callerWaits.getAsBoolean()) {
      undecided.remove(request);
    }
    return REPEATED;
  }

  /** Gives what to tell the proxy of that answer, which must then be told at once. */
  public void conclude(
      Request.Decide request, Answer answer, BooleanSupplier callerWaits, Consumer<Answer> tell) {
    Long beganMs = undecided.get(request);
    if (beganMs == null || cluster.monotonicMs() - beganMs < SLOW_MS) {
      tell.accept(conclude(request, answer, callerWaits.getAsBoolean()));
      return;
    }
    cluster.after(
        READING_SOCKETS_MS,
        () -> {
          boolean isInTime = cluster.monotonicMs() - beganMs <= MOST_DECIDING_MS;
          tell.accept(conclude(request, answer, isInTime && callerWaits.getAsBoolean()));
        });
  }

  private Answer conclude(Request.Decide request, Answer answer, boolean callerWaits) {
    if (undecided.remove(request) == null) {
      // A proxy with its own id may have asked another node meanwhile, and served the request.
      return answer;
    } else if (stopped) {
      return unknown("this node is stopping, and will finish the call when it is back");
    } else if (answer.status() == Status.UNKNOWN) {
      return followUp(FollowUp.withdrawing(request));
    } else if (answer.status() == Status.ALLOWED && !callerWaits && !request.amounts().isZero()) {
      return followUp(FollowUp.withdrawing(request).asRefund());
    }
    return answer;
  }

  /**
   * For a charge under a key of its own that was called allowed, if that never reached the proxy.
   */
  public void takeBack(String workspace, String key) {
    var _ =
        backlog.add(
            new FollowUp(
                Request.Decide.refund(workspace, key, Amounts.NONE), System.currentTimeMillis()));
  }

  private Answer followUp(FollowUp call) {
    return backlog.add(call) == null
        ? GIVEN_UP
        : unknown("no decision came in time; this node will refund whatever it charged");
  }

  /**
   * Sees to it that a charge is not billed. It says {@link #WITHDRAWN} only once the cluster has
   * decided that, since this node's disk may be lost. Otherwise it says {@link #STORED} once no
   * kill can stop it.
   */
  public void withdraw(Request.Decide charge, Consumer<Answer> done) {
    FollowUp call = FollowUp.withdrawing(charge);
    CompletableFuture<Void> safe = backlog.add(call);
    if (safe == null) {
      done.accept(GIVEN_UP);
      return;
    }
    var told = new CompletableFuture<Answer>();
    var _ = told.thenAccept(answer -> cluster.after(0, () -> done.accept(answer)));
    cluster.after(MOST_WAIT_MS, () -> told.complete(safe.isDone() ? STORED : NOT_STORED));
    if (backlog.isStalled(charge.workspace())) {
      tellOnceStored(safe, told);
      return;
    }
    FollowUpTries.now(
        call,
        cluster,
        backlog,
        outcome -> {
          if (outcome instanceof Answer.Retry && !outcome.equals(WITHDRAWN)) {
            tellOnceStored(safe, told);
          } else {
            told.complete(outcome);
            backlog.strikeOff(call);
          }
        });
  }

  private static void tellOnceStored(CompletableFuture<Void> safe, CompletableFuture<Answer> told) {
    var _ = safe.thenRun(() -> told.complete(STORED));
  }

  /** Gives every unfinished charge to the backlog. None of them is called allowed later. */
  public void stop() {
    stopped = true;
    undecided.keySet().forEach(charge -> backlog.addAtStop(FollowUp.withdrawing(charge)));
  }

  private static Answer unknown(String message) {
    return new Answer.Retry(Status.UNKNOWN, message, FollowUpTries.SENDING_MS, null);
  }
}
