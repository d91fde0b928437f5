package io.tallyhall.ledger.budget;

/** Caps what is held at once. Every end of a hold frees all of it. */
final class ConcurrentLimit extends HardLimit {
  static final LimitKind KIND = new ConcurrentLimit();

  @Override
  public long billed(long work) {
    return 0;
  }
}
