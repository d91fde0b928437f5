package io.tallyhall.server.http;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Bounds the large bodies of running requests, and what tokens of one workspace take of that. */
final class BodyRoom {
  static final long MAX_BYTES = 32 << 20;
  static final long MAX_WORKSPACE_BYTES = MAX_BYTES / 4;

  private final Map<String, Long> byWorkspace = new HashMap<>();
  private long taken;

  synchronized long taken() {
    return taken;
  }

  /** {@code workspace} is null for a token that is bound to none. */
  synchronized boolean fits(@Nullable String workspace, long bytes) {
    return taken + bytes <= MAX_BYTES
        && (workspace == null
            || byWorkspace.getOrDefault(workspace, 0L) + bytes <= MAX_WORKSPACE_BYTES);
  }

  synchronized boolean tryTake(@Nullable String workspace, long bytes) {
    boolean fits = fits(workspace, bytes);
    if (fits) {
      add(workspace, bytes);
    }
    return fits;
  }

  synchronized void giveBack(@Nullable String workspace, long bytes) {
    add(workspace, -bytes);
  }

  private void add(@Nullable String workspace, long bytes) {
    taken += bytes;
    if (workspace != null) {
      byWorkspace.merge(workspace, bytes, (had, more) -> had + more == 0 ? null : had + more);
    }
  }
}
