package io.tallyhall.cluster.placement;

/**
 * The time after a restart under heavy load. Rates then show a backlog, and prices show cold code.
 * The replicas lie as they did while they carried the load, so a copy would only have to be undone.
 */
public final class Aftermath {
  /** By then the code has been compiled. */
  private static final long MILLIS = 30_000;

  private final Site site;
  private final long endMillis;
  private boolean lasts;

  /** {@code restarted}: this node has served before. */
  public Aftermath(Site site, boolean restarted) {
    this.site = site;
    this.endMillis = site.nowMillis() + (restarted ? MILLIS : 0);
  }

  /** Call a few times a second. */
  void tick() {
    if (site.nowMillis() < endMillis) {
      lasts |= site.meter().isOverloaded() || site.meter().actual().standby() > 0;
    } else if (lasts) {
      // A node that has been emptied for its cold price would keep it for minutes.
      site.meter().forgetPrice();
      lasts = false;
    }
  }

  boolean lasts() {
    return lasts;
  }
}
