package io.tallyhall.ledger.limits;

/**
 * Ties an override to its limit. Each time that a limit is put after being absent, a new stint
 * begins, with a greater number.
 *
 * @param first the stint since which overrides have lasted. Only a new anchor or zone keeps it
 */
public record Lineage(long first, long stint) {
  static Lineage begin(int limit, long version) {
    long stint = version * LimitSet.MAX_LIMITS_EVER + limit;
    return new Lineage(stint, stint);
  }

  public long firstVersion() {
    return first / LimitSet.MAX_LIMITS_EVER;
  }

  /** Whether an override from that stint lasts into this one. */
  public boolean continues(Lineage other) {
    return first == other.first && stint >= other.stint;
  }
}
