package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;

/** Compares machines as leaders of a hot workspace, whose slowest leader sets its tail. */
record Fitness(double usualPrice) {
  /** Prices of like machines lie less far apart, and drift by less. */
  private static final double FAR_DEARER = 1.5;

  /** Enough to replace a follower of an unsplit range, which no caller notices. */
  private static final double DEARER = 1.3;

  /** Of its time. A node that loses less may only be paying for the load that it has taken. */
  private static final double ROBBED = 0.2;

  /** Like machines tell prices that are closer than this. */
  private static final double ALIKE = 1.1;

  static Fitness at(Site site) {
    return new Fitness(site.peerLoads().usualPrice(site.meter().actual().price()));
  }

  boolean isPoor(Load node) {
    return node.slow() != null
        || node.lostShare() > ROBBED
        || node.price() > FAR_DEARER * usualPrice;
  }

  /** Whether it is in the quicker half, or like those that are. */
  boolean isQuick(Load node) {
    return !isPoor(node) && node.price() <= ALIKE * usualPrice;
  }

  /**
   * Its calls would be a spread workspace's tail. Far enough from quick that no drift spans both.
   */
  boolean isDear(Load node) {
    return node.price() > DEARER * usualPrice;
  }

  /** Whether a slice would do better there, by more than a drift of either price. */
  boolean isFitToRelieve(Load node, Load giver) {
    return isQuick(node) || (!isPoor(node) && !isDear(node) && isDearer(giver, node));
  }

  /** The quicker half of the machines are good enough. */
  boolean isFarDearer(Load node, Load other) {
    return node.price() >= usualPrice && node.price() > FAR_DEARER * other.price();
  }

  boolean isDearer(Load node, Load other) {
    return node.price() >= usualPrice && node.price() > DEARER * other.price();
  }

  boolean isClearlyWorse(Load node, Load other) {
    return (node.slow() != null && other.slow() == null)
        || node.isClearlyLessSteadyThan(other)
        || (isFarDearer(node, other) && !other.isClearlyLessSteadyThan(node));
  }
}
