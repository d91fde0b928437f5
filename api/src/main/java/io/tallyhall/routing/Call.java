package io.tallyhall.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import org.jspecify.annotations.Nullable;

/**
 * What a request's attempts have shown, and so which one answer its caller gets.
 *
 * <p>A call ends as {@code moving}, {@code busy} or one of the {@link Refusals} only if every
 * attempt was turned away. While one attempt is in doubt, no other's refusal speaks for it, and an
 * undecided call ends as {@code unknown}.
 */
final class Call {
  /** What all the calls of one resender add up to. */
  static final class Counts {
    int underWay;
    long resends;
    long turnedAway;
  }

  Position position;
  final long deadlineNanos;

  /** An extension's is replaced once, when it {@link #hasReadTime}. */
  Request request;

  /** Its caller will send it again if it ends undecided. */
  boolean awaitsResend;

  /** An attempt with no answer after this long is made again. */
  long attemptMs = Resender.ATTEMPT_TIMEOUT_MS;

  /** See {@link Router#attemptForCall}. */
  long sinceMs;

  boolean hasReadTime;
  boolean resentInDoubt;
  int pauses;

  /** After a rejection: each answer starts a wait for the rest, and the last wait ends the call. */
  int waits;

  private final Resender.Listener listener;
  private final Counts counts;
  private Answer.@Nullable Retry lastRefusal;

  /** A refusal that resending will not help, kept until the other attempts have answered. */
  private @Nullable Answer rejection;

  private int awaitedAnswers;
  private boolean lostAnAnswer;
  private boolean tried;
  private boolean ended;

  Call(
      Request request,
      Position position,
      long deadlineNanos,
      Resender.Listener listener,
      Counts counts) {
    this.request = request;
    this.position = position;
    this.deadlineNanos = deadlineNanos;
    this.listener = listener;
    this.counts = counts;
    counts.underWay++;
  }

  /** 0 once the caller has given up. */
  long remainingMs(long nowNanos) {
    return listener.wantsResends() ? NANOSECONDS.toMillis(deadlineNanos - nowNanos) : 0;
  }

  /** Its caller is of the kind that hangs up and resends by itself, and seems to have done so. */
  boolean seemsAbandoned() {
    return attemptMs < Resender.ATTEMPT_TIMEOUT_MS && !listener.isAwaited();
  }

  boolean hasEnded() {
    return ended;
  }

  boolean isRejected() {
    return rejection != null;
  }

  boolean inDoubt() {
    return lostAnAnswer || awaitedAnswers > 0;
  }

  /** For a call that takes the place of one that ended {@code unknown}. */
  void beginInDoubt() {
    lostAnAnswer = true;
  }

  void attemptBegan() {
    counts.resends += tried ? 1 : 0;
    tried = true;
  }

  void awaitAnswer() {
    awaitedAnswers++;
  }

  /** The answer that {@link #awaitAnswer} announced. */
  void answered(Answer answer) {
    awaitedAnswers--;
    heard(answer);
  }

  /** Ends the call if this, with what came before, settles it. */
  void heard(Answer answer) {
    lostAnAnswer |= answer.status() == Status.UNKNOWN;
    if (Refusals.speaksForOneAttempt(request, answer)) {
      rejection = answer;
    } else if (!(answer instanceof Answer.Retry)) {
      end(answer);
    }
    if (rejection != null && (lostAnAnswer || awaitedAnswers == 0)) {
      giveUp();
    }
  }

  void turnedAway(Answer.Retry refusal) {
    counts.turnedAway += lastRefusal == null ? 1 : 0;
    lastRefusal = refusal;
  }

  void giveUp() {
    if (ended) {
      return;
    } else if (rejection != null && inDoubt()) {
      listener.refusedInDoubt(rejection);
      end(Refusals.inDoubtDespite(rejection));
    } else if (rejection != null) {
      end(rejection);
    } else if (inDoubt()) {
      end(Router.unknown("an attempt was under way, and no decision came in time"));
    } else {
      end(lastRefusal != null ? lastRefusal : Router.NEVER_SENT);
    }
  }

  private void end(Answer answer) {
    if (!ended) {
      ended = true;
      counts.underWay--;
      listener.ended(
          answer instanceof Answer.Retry retry ? Refusals.worded(request, retry) : answer,
          inDoubt());
    }
  }
}
