package io.tallyhall.ledger;

import io.tallyhall.api.Position;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * The calls whose extensions a node's replicas have lately applied, leading or not. Only a leader
 * looks here, before it logs another attempt, so it is no part of any replicated state.
 */
public final class MadeExtensions {
  /** They fill a table of 1 MiB. */
  private static final int MOST = 49_000;

  private final LongLinkedOpenHashSet calls = new LongLinkedOpenHashSet();

  void note(Position hold, long ttlMs, long callId) {
    if (callId != 0 && calls.add(hash(hold, ttlMs, callId)) && calls.size() > MOST) {
      calls.removeFirstLong();
    }
  }

  public boolean contains(Position hold, long ttlMs, long callId) {
    return callId != 0 && calls.contains(hash(hold, ttlMs, callId));
  }

  private static long hash(Position hold, long ttlMs, long callId) {
    return 31 * (hold.keyLow() ^ callId) + ttlMs;
  }
}
