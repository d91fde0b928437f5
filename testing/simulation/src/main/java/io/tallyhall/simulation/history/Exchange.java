package io.tallyhall.simulation.history;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A request and its answer. Times are true nanoseconds since 1970, and no two are equal, so they
 * also give the order of events.
 */
public final class Exchange {
  static final long NEVER = Long.MAX_VALUE;
  static final long MILLI = 1_000_000;

  /** How far the time that a range stamps may be from the true time. */
  static final long CLOCK_ERROR = 1_000 * MILLI;

  private final Request request;
  private final long start;
  private long end = NEVER;
  private @Nullable Answer answer;

  public Exchange(Request request, long start) {
    this.request = request;
    this.start = start;
  }

  public void finish(Answer given, long at) {
    require(answer == null, "one answer", "it was answered again");
    answer = given;
    end = at;
  }

  Request request() {
    return request;
  }

  @Nullable Answer answer() {
    return answer;
  }

  long start() {
    return start;
  }

  long end() {
    return end;
  }

  /** {@code UNKNOWN} if there was no answer. */
  Status status() {
    return answer == null ? Status.UNKNOWN : answer.status();
  }

  boolean wasTurnedAway() {
    return status() == Status.MOVING || status() == Status.BUSY;
  }

  /** False if the answer says that this exchange changed nothing and never will. */
  boolean mayHaveActed() {
    return !wasTurnedAway() && !(answer instanceof Answer.Refused);
  }

  /** Whether a range could have read {@code epochMs} from its clock during this exchange. */
  boolean spans(long epochMs) {
    return start - CLOCK_ERROR <= nanos(epochMs) && nanos(epochMs) - CLOCK_ERROR <= end;
  }

  void require(boolean condition, String rule, String complaint) {
    if (!condition) {
      throw new Violation(rule, complaint + "\n  " + this);
    }
  }

  static long nanos(long epochMs) {
    return epochMs >= NEVER / MILLI ? NEVER : epochMs * MILLI;
  }

  @Override
  public String toString() {
    return Instant.EPOCH.plusNanos(start)
        + " "
        + request
        + (answer == null ? " unanswered" : " -> " + answer + " " + Instant.EPOCH.plusNanos(end));
  }
}
