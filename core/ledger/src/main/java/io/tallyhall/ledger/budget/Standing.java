package io.tallyhall.ledger.budget;

/** One budget over its whole workspace, as a read shows it. */
public record Standing(long limit, long used, long held, long overage) {
  public long work() {
    return used + overage;
  }
}
