package io.tallyhall.range.reference;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A limit, which stays the same one through new sizes and through deletions. */
final class Limit {
  final @Nullable Long anchorMs;
  Terms terms;
  boolean isLive;
  long lastLiveAtMs;

  /** Its subjects' counters have gone on in a period with another end. */
  boolean isGoneForGood;

  @Nullable Limit successor;

  Limit(Terms terms, @Nullable Long anchorMs) {
    this.terms = terms;
    this.anchorMs = terms.hours() == 0 ? null : anchorMs;
  }

  Limit latest() {
    return successor == null ? this : successor.latest();
  }

  boolean isSameAs(Limit other) {
    return terms.countsLike(other.terms)
        && terms.soft() == other.terms.soft()
        && Objects.equals(anchorMs, other.anchorMs);
  }

  long startOfPeriod(long atMs) {
    long sinceAnchorMs = atMs - (anchorMs == null ? 0 : anchorMs);
    return terms.hours() == 0 ? 0 : atMs - Math.floorMod(sinceAnchorMs, lengthMs());
  }

  long endOfPeriod(long atMs) {
    return terms.hours() == 0 ? Step.NEVER : startOfPeriod(atMs) + lengthMs();
  }

  Figures.Row row(String owner, long endMs) {
    return new Figures.Row(owner, terms.soft(), !isLive, startOfPeriod(endMs - 1), endMs);
  }

  private long lengthMs() {
    return terms.hours() * Step.HOUR_MS;
  }
}
