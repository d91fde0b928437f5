package io.tallyhall.cluster.directory;

import java.util.HexFormat;
import java.util.Map;

/**
 * The shared settings that tell every node of a restore, even one without replicas. Each step has a
 * key of its own, so a late copy of the first cannot undo the last.
 */
public enum RestoreMark {
  BEGUN,
  /** Takes {@link #BEGUN} back. */
  CANCELLED,
  FINISHED;

  /** Why such a cluster is not ready. */
  public static final String UNFINISHED = "a restore is under way or was interrupted";

  private static final String BEGUN_PREFIX = "restore/begun/";
  private static final String FINISHED_KEY = "restore/finished";

  /** A cluster finishes at most one restore. */
  public static boolean isUnfinished(Map<String, String> settings) {
    return !settings.containsKey(FINISHED_KEY)
        && settings.keySet().stream().anyMatch(key -> key.startsWith(BEGUN_PREFIX));
  }

  public String keyFor(long restore) {
    return this == FINISHED ? FINISHED_KEY : BEGUN_PREFIX + HexFormat.of().toHexDigits(restore);
  }

  public boolean isIn(Map<String, String> settings, long restore) {
    return settings.containsKey(keyFor(restore)) != (this == CANCELLED);
  }
}
