package io.tallyhall.range.leader;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * Orders the limit changes that reach one node, so that a late one cannot undo a later one. It lies
 * in memory alone: a ticket is good only with the leader that gave it, for the rest of its term.
 */
public final class ChangeTickets {
  private static final int MOST_LIMITS = 16_384;

  /** By a hash of workspace and name, the longest unchanged first. */
  private final Long2LongLinkedOpenHashMap lastUsed = new Long2LongLinkedOpenHashMap();

  private long lastGiven;
  private long lastForgotten;

  /** Numbers begin at random, far from those of any other process. */
  public ChangeTickets(long random) {
    lastGiven = random >>> 2;
  }

  public long next() {
    return ++lastGiven;
  }

  /**
   * Whether the change may be logged next. If so, none with an earlier ticket may follow it on that
   * limit. One without a ticket counts as the latest.
   *
   * @param termBegan a ticket that was taken when the range's leader began its term
   */
  public boolean use(Request.LimitChange change, long termBegan) {
    long limit = Position.of(change.workspace(), change.name()).keyLow();
    long ticket = change.ticket() == 0 ? next() : change.ticket();
    long earliest = Math.max(termBegan, Math.max(lastForgotten, lastUsed.get(limit)));
    if (ticket < earliest || ticket > lastGiven) {
      return false;
    }
    lastUsed.putAndMoveToLast(limit, ticket);
    if (lastUsed.size() > MOST_LIMITS) {
      lastForgotten = Math.max(lastForgotten, lastUsed.removeFirstLong());
    }
    return true;
  }
}
