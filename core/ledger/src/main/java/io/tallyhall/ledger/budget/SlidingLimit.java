package io.tallyhall.ledger.budget;

/**
 * Caps the open holds and the work of the last window. Only holds take from its budget. The work is
 * in a window at home, so its budget always stays gathered there.
 */
final class SlidingLimit extends HardLimit {
  private final long windowMs;

  SlidingLimit(long windowMs) {
    this.windowMs = windowMs;
  }

  @Override
  public long windowMs() {
    return windowMs;
  }

  @Override
  public long billed(long work) {
    return 0;
  }

  @Override
  public long need(Use use, long held, long asked) {
    return asked - held;
  }

  @Override
  public long paid(Use use, long held, long asked, long overage) {
    return super.need(use, held, asked);
  }

  @Override
  public void count(Allotment share, Use use, long held, long asked, long overage) {
    super.count(share, use, held, asked, 0);
  }
}
