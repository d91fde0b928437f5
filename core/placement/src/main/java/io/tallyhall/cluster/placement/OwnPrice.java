package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;

/** What this node's price has lately done, which decides whether it is fit to lead hot slices. */
final class OwnPrice {
  /** A price that is high for less may be that of a copy, or of the compiler. */
  private static final long DEAR_MILLIS = 2_000;

  /** A nearly full leader's own load raises its price for a while, as it would its successor's. */
  private static final long SELF_MADE_MILLIS = 5_000;

  private final Site site;
  private final Parts parts;
  private double last = Double.MAX_VALUE;
  private long roseMillis = Long.MIN_VALUE;
  private long cheapMillis;

  OwnPrice(Site site, Parts parts) {
    this.site = site;
    this.parts = parts;
    this.cheapMillis = site.nowMillis();
  }

  /** Call a few times a second, before any slice is placed. */
  void tick() {
    Load own = site.meter().actual();
    Fitness fitness = Fitness.at(site);
    roseMillis = own.price() / last > 1 + Tolerance.PRICE_NOISE ? site.nowMillis() : roseMillis;
    last = own.price();
    cheapMillis = fitness.isDear(own) ? cheapMillis : site.nowMillis();
    if (fitness.isQuick(own)) {
      parts.setTooDear(false);
    }
  }

  /**
   * For how long its price has been a reason to give up that workspace; negative if it is none. The
   * one leader of an unsplit range should be the best of its replicas, even if it is not dear.
   */
  long dearMillis(Crew crew) {
    long now = site.nowMillis();
    if (!crew.isUnsplit()) {
      return now - cheapMillis - DEAR_MILLIS;
    }
    boolean mayBeSelfMade =
        roseMillis > now - SELF_MADE_MILLIS && !Fitness.at(site).isPoor(site.meter().actual());
    return mayBeSelfMade ? -1 : 0;
  }
}
