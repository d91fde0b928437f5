package io.tallyhall.routing;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One try at a request. It may visit several nodes, but only after each turned it away. */
final class Attempt {
  /** Where an attempt stands at the node that it is aimed at. */
  enum State {
    UNSENT,
    /** Answered while still in the queue, which skips it. */
    WITHDRAWN,
    SENT,
    /** Its answer is still awaited, but so late that it holds up no other attempt. */
    LAPSED
  }

  private static final long SHORT_TIMEOUT_NANOS = 400_000_000;

  final Request request;
  final Position position;

  /** Of the request and the position, which have left the cache by the time of the answer. */
  final long turn;

  final long keyHash;
  final long deadlineNanos;
  final AttemptListener listener;

  /** The router's own question to one node, which is never sent on to another. */
  final boolean direct;

  /** The nodes that have turned it away. */
  List<Destination> visited = List.of();

  /** Its range's leader, as far as was known when it began to wait for a window. */
  @Nullable String leaderWhenQueued;

  /** The id of the router's last request when this attempt began. */
  long beganAfterId;

  long beganNanos;

  /** When its key was first tried, or 0. It decides only its place in a queue. */
  long sinceMs;

  /** False if it is itself made for another caller, so that no attempt goes round in circles. */
  boolean mayBeRelayed;

  /** Its caller times out by itself, and then sends an identical attempt, which may join it. */
  boolean awaitsResend;

  /** It has joined an attempt that may have acted, so no later refusal speaks for it. */
  boolean inDoubt;

  /** An earlier attempt has got its decision, so it only asks how that stands now. */
  boolean isDecided;

  /** The node that is asked to pass it on to the leader. */
  @Nullable Destination relay;

  State state = State.UNSENT;
  long sentId;
  long sentNanos;
  int sweepsSinceSent;
  boolean overdue;

  /** Identical attempts that wait for this one's answer. */
  List<Attempt> joined = List.of();

  /** It joined an attempt that left before it began, whose answer may be older than itself. */
  boolean joinedLate;

  Attempt(
      Request request,
      Position position,
      long deadlineNanos,
      AttemptListener listener,
      boolean direct) {
    this.request = request;
    this.position = position;
    this.turn = request.turnAt(position);
    this.keyHash = hashOf(position);
    this.sinceMs = request instanceof Request.Decide call ? call.firstSentAtMs() : 0;
    this.deadlineNanos = deadlineNanos;
    this.listener = listener;
    this.direct = direct;
  }

  static long hashOf(Position key) {
    return key.keyHigh() ^ key.keyLow();
  }

  /**
   * A decision whose caller waits for only a few round trips of a busy node. A relayed one is not
   * held to its timeout, since its refusal has yet to travel back.
   */
  boolean isImpatient() {
    return awaitsResend
        || (mayBeRelayed
            && request instanceof Request.Decide
            && deadlineNanos - beganNanos < SHORT_TIMEOUT_NANOS);
  }

  boolean isPoll() {
    return direct && request instanceof Request.ConfirmHold;
  }

  boolean hasTimedOut(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  /** Whether it is worth sending after its timeout, since its answer can be kept for the resend. */
  boolean outlivesItsTimeout() {
    return awaitsResend && !isDecided;
  }

  void join(Attempt original) {
    joinedLate = original.state != State.UNSENT && original.sentId <= beganAfterId;
    if (original.joined.isEmpty()) {
      original.joined = new ArrayList<>(2);
    }
    original.joined.add(this);
  }

  List<Attempt> takeJoined() {
    List<Attempt> taken = joined;
    joined = List.of();
    return taken;
  }

  void markOverdue() {
    if (!overdue) {
      overdue = true;
      listener.overdue();
    }
  }
}
