package io.tallyhall.audit.history;

import static io.tallyhall.audit.history.AuditSettings.NEVER;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import org.jspecify.annotations.Nullable;

/** A request and, once it has one, its answer. */
public final class Exchange {
  private final Request request;
  private long start;
  private long end = NEVER;
  private @Nullable Answer answer;
  private Status status = Status.UNKNOWN;

  /** How many copies of the request are unanswered, while this stands for all of them. */
  private int copies = 1;

  public Exchange(Request request, long start) {
    this.request = request;
    this.start = start;
  }

  public Exchange finish(Answer given, long at) {
    if (answer != null) {
      throw new IllegalStateException("answered again with " + given + ": " + this);
    }
    answer = given;
    status = given.status();
    end = at;
    return this;
  }

  /** Lets this stand for one more unanswered copy, so that resends take no memory. */
  public void addCopy() {
    copies++;
  }

  /** Answers the copy sent at {@code sentAt}. Returns its exchange: this, if it was the last. */
  public Exchange finishCopy(Answer given, long sentAt, long at) {
    if (--copies > 0) {
      return new Exchange(request, sentAt).finish(given, at);
    }
    start = sentAt;
    return finish(given, at);
  }

  public Request request() {
    return request;
  }

  public Request.Decide decide() {
    return (Request.Decide) request;
  }

  public Op op() {
    return decide().op();
  }

  public @Nullable Answer answer() {
    return answer;
  }

  public long start() {
    return start;
  }

  public long end() {
    return end;
  }

  /** {@code UNKNOWN} if there was no answer. */
  public Status status() {
    return status;
  }

  public boolean wasTurnedAway() {
    return status() == Status.MOVING || status() == Status.BUSY;
  }

  @Override
  public String toString() {
    return start
        + " ns "
        + request
        + (answer == null ? " unanswered" : " -> " + answer + " " + end + " ns");
  }
}
