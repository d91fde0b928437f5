package io.tallyhall.client;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import org.jspecify.annotations.Nullable;

/**
 * How a decision call ended.
 *
 * @param key the request's key; keep it to resend or look up a call that ended {@code unknown}
 * @param usage the workspace's usage after the decision, if it was asked for and could be read
 */
public record Decision(String key, Answer answer, Answer.@Nullable Usage usage) {
  /** The only outcome on which to go ahead. */
  public boolean allowed() {
    return status() == Status.ALLOWED;
  }

  public Status status() {
    return answer.status();
  }
}
