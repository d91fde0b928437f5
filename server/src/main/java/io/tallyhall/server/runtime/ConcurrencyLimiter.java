package io.tallyhall.server.runtime;

import io.tallyhall.api.Request;

/**
 * Counts one I/O thread's unanswered attempts by workspace. When there are more than the node will
 * decide before a caller gives up, the workspaces with most of them are refused on the spot, which
 * costs the decision thread nothing.
 */
final class ConcurrencyLimiter {
  /** However patient the callers. Settlements and quiet workspaces may add as many again. */
  private static final int MOST_ROOM = 32_768;

  private static final int LEAST_ROOM = 256;

  /** A queue that never drains adds nothing but cache misses and work for the collector. */
  private static final int ROOM_IN_OVERLOAD = 4_096;

  /** Refusing for this long is an overload, and no longer a burst of retries. */
  private static final long OVERLOAD_NANOS = 400_000_000;

  /** More than this from one workspace is a flood, which the others must not queue behind. */
  private static final int FLOOD = 512;

  /** The rest is for deciding and answering. */
  private static final double PATIENCE_SPENT_WAITING = 0.75;

  /** Assumed until the node has shown more. */
  private static final double LEAST_ANSWERS_PER_MS = 40;

  private static final long WINDOW_NANOS = 40_000_000;
  private static final double PEAK_MEMORY_NANOS = 10e9;

  /** Workspaces that share a counter share a fate, so there are many counters. */
  private static final int COUNTER_BITS = 14;

  /** For an answer with a row for each limit, or a page of routes. */
  private static final int LIST_WEIGHT = 8;

  private final int[] byWorkspace = new int[1 << COUNTER_BITS];
  private int attempts;
  private int workspaces;
  private double peakAnswersPerMs = LEAST_ANSWERS_PER_MS;
  private long windowStartNanos;
  private int servedInWindow;
  private boolean turnedAwayInWindow;
  private double crowdedNanos;

  ConcurrencyLimiter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Not from the position, so that a refusal need not work one out. */
  static int counterOf(String workspace) {
    return (workspace.hashCode() * 0x9e3779b9) >>> (Integer.SIZE - COUNTER_BITS);
  }

  /** Call often. */
  void adapt(long nowNanos) {
    double elapsed = (double) (nowNanos - windowStartNanos);
    if (elapsed >= WINDOW_NANOS) {
      double faded = peakAnswersPerMs * PEAK_MEMORY_NANOS / (PEAK_MEMORY_NANOS + elapsed);
      peakAnswersPerMs =
          Math.max(LEAST_ANSWERS_PER_MS, Math.max(faded, servedInWindow * 1e6 / elapsed));
      boolean unbroken = turnedAwayInWindow && elapsed < 4 * WINDOW_NANOS;
      crowdedNanos = unbroken ? crowdedNanos + elapsed : 0;
      windowStartNanos = nowNanos;
      servedInWindow = 0;
      turnedAwayInWindow = false;
    }
  }

  /** Whether it matters which workspace a caller with that much patience asks about. */
  boolean isCrowded(long timeoutMs) {
    return timeoutMs < 0 || attempts >= room(timeoutMs);
  }

  /** A budget below zero has run out before the request was read. */
  boolean admits(int counter, long timeoutMs, boolean settles) {
    if (timeoutMs < 0) {
      return false;
    }
    // Settlements free budget and memory, so they are the last to be refused.
    int room = room(timeoutMs) * (settles ? 2 : 1);
    boolean admits =
        attempts < room || (attempts < 2 * MOST_ROOM && byWorkspace[counter] < room / workspaces);
    turnedAwayInWindow |= !admits;
    return admits;
  }

  boolean floods(int counter) {
    return byWorkspace[counter] > FLOOD;
  }

  /** A request with a large answer counts as many, which bounds the answers' memory too. */
  static int weightOf(Request request) {
    return switch (request) {
      case Request.Decide _ -> 1;
      case Request.ListHolds page -> page.max();
      case Request.ListWorkspaces page -> page.max();
      default -> LIST_WEIGHT;
    };
  }

  void enter(int counter, int weight) {
    attempts += weight;
    workspaces += byWorkspace[counter] == 0 ? 1 : 0;
    byWorkspace[counter] += weight;
  }

  /** A refusal is not {@code served}. */
  void leave(int counter, int weight, boolean served) {
    attempts -= weight;
    byWorkspace[counter] -= weight;
    workspaces -= byWorkspace[counter] == 0 ? 1 : 0;
    servedInWindow += served ? 1 : 0;
  }

  private int room(long timeoutMs) {
    long inTime = (long) (peakAnswersPerMs * PATIENCE_SPENT_WAITING * timeoutMs);
    boolean overloaded = crowdedNanos >= OVERLOAD_NANOS;
    return Math.clamp(inTime, LEAST_ROOM, overloaded ? ROOM_IN_OVERLOAD : MOST_ROOM);
  }
}
