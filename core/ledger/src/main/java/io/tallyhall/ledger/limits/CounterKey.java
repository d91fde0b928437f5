package io.tallyhall.ledger.limits;

/** Names the counter that each subject or member has for one period of one limit. */
public record CounterKey(int limit, long periodEndMs) {
  /** A counter knows only its period's end. */
  public Period period() {
    return new Period(Long.MIN_VALUE, periodEndMs);
  }
}
