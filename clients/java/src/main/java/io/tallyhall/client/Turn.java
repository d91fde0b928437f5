package io.tallyhall.client;

import io.tallyhall.api.Request.Decide;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Lets only one scope of a process work under a hold. The cluster gives an open hold to every
 * reserve of its owner, and bills the highest total, not the sum. So a second scope would hide the
 * work that the first has yet to report.
 */
final class Turn {
  private static final int MAX_UNSETTLED = 10_000;

  /** Its lock guards all turns. */
  private static final Map<List<String>, Key> KEYS = new HashMap<>();

  private static final Queue<Turn> UNSETTLED = new ArrayDeque<>();

  private static final class Key {
    /** When each was admitted, since another cluster or a later day can have the same key. */
    final Set<Long> takenHolds = new HashSet<>();

    int turns;
  }

  private final List<String> name;
  private final Key key;
  private boolean ended;

  /** It begins before the reserve, whose answer may come after another scope has ended. */
  Turn(Decide reserve) {
    name = List.of(reserve.workspace(), reserve.key());
    synchronized (KEYS) {
      key = KEYS.computeIfAbsent(name, absent -> new Key());
      key.turns++;
    }
  }

  boolean take(long admittedAtMs) {
    synchronized (KEYS) {
      return key.takenHolds.add(admittedAtMs);
    }
  }

  /** A hold whose bill was only logged stays taken, since that bill may yet be made. */
  void end(boolean isSettled) {
    synchronized (KEYS) {
      if (ended) {
        return;
      }
      ended = true;
      if (isSettled) {
        forget();
      } else if (UNSETTLED.add(this) && UNSETTLED.size() > MAX_UNSETTLED) {
        UNSETTLED.remove().forget();
      }
    }
  }

  private void forget() {
    if (--key.turns == 0) {
      KEYS.remove(name);
    }
  }
}
