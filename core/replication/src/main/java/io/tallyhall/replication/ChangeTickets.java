package io.tallyhall.replication;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * Orders the changes that reach one node, so that a late one cannot undo a later one. It lies in
 * memory alone: a ticket is good only with the leader that gave it, for the rest of its term.
 */
public final class ChangeTickets {
  private static final int MOST_SUBJECTS = 16_384;

  /** By subject, the longest unchanged first. */
  private final Long2LongLinkedOpenHashMap lastUsed = new Long2LongLinkedOpenHashMap();

  private long lastGiven;
  private long lastForgotten;

  /** {@code origin} must be far from that of any other giver, as a random one is. */
  public ChangeTickets(long origin) {
    lastGiven = origin >>> 2;
  }

  public long next() {
    return ++lastGiven;
  }

  /**
   * Whether the change may be logged next. If so, none with an earlier ticket may follow it on that
   * subject. One with ticket 0 counts as the latest.
   *
   * @param subject a hash of what is changed
   * @param termBegan a ticket that was taken when the leader began its term
   */
  public boolean use(long subject, long given, long termBegan) {
    long ticket = given == 0 ? next() : given;
    long earliest = Math.max(termBegan, Math.max(lastForgotten, lastUsed.get(subject)));
    if (ticket < earliest || ticket > lastGiven) {
      return false;
    }
    note(subject, ticket);
    return true;
  }

  /** Whether a change of that subject has had a later ticket. */
  public boolean isOvertaken(long subject, long given) {
    return given != 0 && given < lastUsed.get(subject);
  }

  /** For a subject that stands for a state: every ticket from before it was seen is overtaken. */
  public void noteIfNew(long subject) {
    if (!lastUsed.containsKey(subject)) {
      note(subject, next());
    }
  }

  /** For a change that has just been let in, and that touches this subject too. */
  public void note(long subject, long given) {
    lastUsed.putAndMoveToLast(
        subject, Math.max(lastUsed.get(subject), given == 0 ? lastGiven : given));
    if (lastUsed.size() > MOST_SUBJECTS) {
      lastForgotten = Math.max(lastForgotten, lastUsed.removeFirstLong());
    }
  }
}
