package io.tallyhall.cluster.load;

import java.util.Locale;

/** What makes a slow node slow. */
public enum SlowResource {
  NETWORK,
  CPU,
  DISK;

  /** As `status` and the metrics write it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
