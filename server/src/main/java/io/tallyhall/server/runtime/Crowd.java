package io.tallyhall.server.runtime;

import io.tallyhall.api.Position;

/**
 * Counts one I/O thread's unanswered attempts by workspace. When there are too many, the workspaces
 * with most of them are refused on the spot, which costs the decision thread nothing.
 */
final class Crowd {
  /** Beyond this, only workspaces with less than an average share are let in. */
  private static final int CROWDED = 32_768;

  private static final int FULL = 2 * CROWDED;

  /** Workspaces that share a counter share a fate, so there are many counters. */
  private final int[] byWorkspace = new int[1 << 14];

  private int attempts;
  private int workspaces;

  boolean enter(Position position) {
    int index = indexOf(position);
    if (attempts >= FULL || (attempts >= CROWDED && byWorkspace[index] >= attempts / workspaces)) {
      return false;
    }
    attempts++;
    workspaces += byWorkspace[index]++ == 0 ? 1 : 0;
    return true;
  }

  void leave(Position position) {
    attempts--;
    workspaces -= --byWorkspace[indexOf(position)] == 0 ? 1 : 0;
  }

  private int indexOf(Position position) {
    return (int) position.workspace() & (byWorkspace.length - 1);
  }
}
