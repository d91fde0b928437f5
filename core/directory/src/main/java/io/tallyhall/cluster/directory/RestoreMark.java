package io.tallyhall.cluster.directory;

import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shared settings that tell every node of a restore, even one without replicas. Each step has a
 * key of its own, so a late copy of the first cannot undo the last.
 */
public enum RestoreMark {
  BEGUN,
  /** Takes {@link #BEGUN} back. */
  CANCELLED,
  FINISHED,
  /** In a restore by several commands: the ranges are where the keys are to go. */
  LAID_OUT,
  /** One of those commands has done its part. Each part has an id of its own. */
  LOADED;

  /** Why such a cluster is not ready. */
  public static final String UNFINISHED = "a restore is under way or was interrupted";

  private static final String BEGUN_PREFIX = "restore/begun/";
  private static final String FINISHED_KEY = "restore/finished";

  /** A cluster finishes at most one restore. */
  public static boolean isUnfinished(Map<String, String> settings) {
    return !settings.containsKey(FINISHED_KEY)
        && settings.keySet().stream().anyMatch(key -> key.startsWith(BEGUN_PREFIX));
  }

  /**
   * When the cluster's restore finished, which is later than any epoch of the cluster that it
   * replaces; 0 if there was none, or a node of 0.5.0 marked it.
   */
  public static long finishedAtMs(Map<String, String> settings) {
    String value = settings.get(FINISHED_KEY);
    return value == null || value.equals("yes") ? 0 : Long.parseLong(value);
  }

  public @Nullable String valueAt(long nowMs) {
    return this == CANCELLED ? null : Long.toString(nowMs);
  }

  public String keyFor(long restore) {
    String id = HexFormat.of().toHexDigits(restore);
    return switch (this) {
      case BEGUN, CANCELLED -> BEGUN_PREFIX + id;
      case FINISHED -> FINISHED_KEY;
      case LAID_OUT -> "restore/laid-out/" + id;
      case LOADED -> "restore/loaded/" + id;
    };
  }

  public boolean isIn(Map<String, String> settings, long restore) {
    return settings.containsKey(keyFor(restore)) != (this == CANCELLED);
  }
}
