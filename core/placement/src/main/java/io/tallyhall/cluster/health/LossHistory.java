package io.tallyhall.cluster.health;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The time that a node has lost in the last seconds, and what that proves. A leader should go once
 * it has lost more than a follower would have, by as much as a handover costs. That is so if any
 * stretch of time that ends now has
 *
 * <pre>lost > HANDOVER + SLACK * stretch + follower's share * (TIMES * stretch + BURST)</pre>
 *
 * <p>So a heavy loss is proved in a tenth of a second, a mild one in seconds, and an equal one
 * never. See journal/robbed-leaders.md.
 */
final class LossHistory {
  private static final double HANDOVER_MILLIS = 40;

  /** A smaller difference is never worth a handover. */
  private static final double SLACK = 0.12;

  private static final double TIMES = 1.5;

  /** Time is lost in bursts, so a short stretch says less than a long one. */
  private static final double BURST_MILLIS = 160;

  /** One pause is over when it is noticed, so however long it was, it proves no more than this. */
  private static final double ONE_PAUSE_MILLIS = 25;

  private static final double KEPT_MILLIS = 5_000;

  private record Slice(double millis, double lostMillis) {}

  private final Deque<Slice> slices = new ArrayDeque<>();
  private double keptMillis;
  private double provedAbove;
  private double provingShare;
  private double share;

  void add(double millis, double lostMillis) {
    slices.addFirst(new Slice(millis, lostMillis));
    keptMillis += millis;
    while (keptMillis - slices.getLast().millis() >= KEPT_MILLIS) {
      keptMillis -= slices.removeLast().millis();
    }
    judge();
  }

  /** A follower whose {@link #share} is below this would clearly do better. */
  double provedAbove() {
    return provedAbove;
  }

  /** The part that was lost of the stretch that proves most. */
  double provingShare() {
    return provingShare;
  }

  /** From 0 to 1: the most that this node may be losing. It rises at once, and falls in seconds. */
  double share() {
    return share;
  }

  private void judge() {
    provedAbove = 0;
    provingShare = 0;
    share = 0;
    double stretch = 0;
    double lost = 0;
    double longest = ONE_PAUSE_MILLIS;
    for (Slice slice : slices) {
      stretch += slice.millis();
      lost += slice.lostMillis();
      longest = Math.max(longest, slice.lostMillis());
      share = Math.max(share, lost / (stretch + BURST_MILLIS));
      double unproved = longest - ONE_PAUSE_MILLIS;
      double excess = lost - unproved - HANDOVER_MILLIS - SLACK * (stretch - unproved);
      double above = excess / (TIMES * stretch + BURST_MILLIS);
      if (above > provedAbove) {
        provedAbove = above;
        provingShare = lost / stretch;
      }
    }
  }
}
