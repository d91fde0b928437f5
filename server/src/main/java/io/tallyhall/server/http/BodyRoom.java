package io.tallyhall.server.http;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the {@link ParsedSize} of the large bodies of running requests, and what tokens of one
 * workspace take of that. A body may take half of what is free, so that it leaves room for smaller
 * ones. Those would then keep the largest out for ever, so one such at a time may take all that is
 * free. One that is alone always fits. The histories that are being added up have such a room too.
 */
final class BodyRoom {
  private static final long MOST_BYTES = 512 << 20;

  private final Map<String, Long> byWorkspace = new HashMap<>();
  private final long maxBytes;
  private long taken;
  private int largestRunning;

  BodyRoom(long heapBytes) {
    maxBytes = Math.min(heapBytes / 8, MOST_BYTES);
  }

  long maxBytes() {
    return maxBytes;
  }

  synchronized long taken() {
    return taken;
  }

  /** {@code workspace} is null for a token that is bound to none. */
  synchronized boolean fits(@Nullable String workspace, long bytes) {
    if (isAmongTheLargest(bytes) && largestRunning == 0 && taken + bytes <= maxBytes) {
      return true;
    }
    long own = workspace == null ? 0 : byWorkspace.getOrDefault(workspace, 0L);
    return (taken == 0 || taken + 2 * bytes <= maxBytes)
        && (own == 0 || own + bytes <= maxBytes / 4);
  }

  synchronized boolean tryTake(@Nullable String workspace, long bytes) {
    boolean fits = fits(workspace, bytes);
    if (fits) {
      add(workspace, bytes);
      largestRunning += isAmongTheLargest(bytes) ? 1 : 0;
    }
    return fits;
  }

  synchronized void giveBack(@Nullable String workspace, long bytes) {
    add(workspace, -bytes);
    largestRunning -= isAmongTheLargest(bytes) ? 1 : 0;
  }

  private boolean isAmongTheLargest(long bytes) {
    return bytes > maxBytes / 8;
  }

  private void add(@Nullable String workspace, long bytes) {
    taken += bytes;
    if (workspace != null) {
      byWorkspace.merge(workspace, bytes, (had, more) -> had + more == 0 ? null : had + more);
    }
  }
}
