package io.tallyhall.wire;

/** Every feature that has requests or answers of its own. */
final class Features {
  /** The commonest first. */
  static final FeatureCodec[] CODECS = {
    new DecisionCodec(),
    new RoutingCodec(),
    new CreditCodec(),
    new LimitCodec(),
    new ListingCodec(),
    new PlanCodec(),
    new LineItemCodec(),
    new SubjectCodec()
  };

  private Features() {}
}
