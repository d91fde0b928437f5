package io.tallyhall.ledger.budget;

/**
 * The shared budget of a limit that each subject or member counts alone. It is never spent, and is
 * there so that the limit's periods reach every holder as any other's do.
 */
final class UnpooledLimit extends HardLimit {
  static final LimitKind KIND = new UnpooledLimit();

  @Override
  public long billed(long work) {
    return 0;
  }

  @Override
  public long need(Use use, long held, long asked) {
    return 0;
  }

  @Override
  public long shortfall(Use use, long need, long free, long room) {
    return 0;
  }

  @Override
  public void count(Allotment share, Use use, long held, long asked, long overage) {
    super.count(share, use, 0, 0, 0);
  }
}
