package io.tallyhall.server.runtime;

import io.tallyhall.api.Request;

/**
 * Counts one I/O thread's unanswered attempts by workspace. When there are too many, the workspaces
 * with most of them are refused on the spot, which costs the decision thread nothing.
 */
final class Crowd {
  /** For a whole node: about what it decides while a caller waits 150 ms. */
  private static final int ROOM_FOR_A_BURST = 65_536;

  private static final int LEAST_ROOM_FOR_A_BURST = 16_384;

  /** A queue that never drains adds nothing but cache misses and work for the collector. */
  private static final int ROOM_IN_OVERLOAD = 4_096;

  /** More than this from one workspace is a flood, which the others must not queue behind. */
  private static final int FLOOD = 512;

  /** Workspaces that share a counter share a fate, so there are many counters. */
  private static final int COUNTER_BITS = 14;

  private final int[] byWorkspace = new int[1 << COUNTER_BITS];
  private final int burstRoom;

  /** Beyond this, only workspaces with less than an average share are let in. */
  private int room;

  private int attempts;
  private int workspaces;

  Crowd(int ioThreads) {
    burstRoom = Math.max(LEAST_ROOM_FOR_A_BURST, ROOM_FOR_A_BURST / ioThreads);
    room = burstRoom;
  }

  /** Not from the position, so that a refusal need not work one out. */
  static int counterOf(Request request) {
    int hash = request instanceof Request.OnWorkspace named ? named.workspace().hashCode() : 0;
    return (hash * 0x9e3779b9) >>> (Integer.SIZE - COUNTER_BITS);
  }

  /** {@code saturated} says that the decision thread has long had no rest. */
  void adapt(boolean saturated) {
    if (!saturated) {
      room = burstRoom;
    } else if (attempts >= room) {
      room = ROOM_IN_OVERLOAD;
    }
  }

  boolean admits(int counter) {
    return attempts < room
        || (attempts < 2 * burstRoom && byWorkspace[counter] < room / workspaces);
  }

  boolean floods(int counter) {
    return byWorkspace[counter] > FLOOD;
  }

  void enter(int counter) {
    attempts++;
    workspaces += byWorkspace[counter]++ == 0 ? 1 : 0;
  }

  void leave(int counter) {
    attempts--;
    workspaces -= --byWorkspace[counter] == 0 ? 1 : 0;
  }
}
