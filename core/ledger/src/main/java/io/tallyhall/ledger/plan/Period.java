package io.tallyhall.ledger.plan;

import io.tallyhall.api.Answer;

/** From {@code startMs} up to, but not including, {@code endMs}. */
public record Period(long startMs, long endMs) {
  public boolean isEndless() {
    return endMs == Answer.NEVER;
  }

  public boolean contains(long timeMs) {
    return isEndless() || (startMs <= timeMs && timeMs < endMs);
  }
}
