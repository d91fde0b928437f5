package io.tallyhall.range.leader;

import io.tallyhall.replication.ChangeTickets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link ChangeTickets} for limits, with turns for far callers. A ticket comes back a
 * round trip old, so a nearer caller that keeps changing a limit would always overtake it. Once
 * that has happened twice in a row, the tickets of nearer callers are refused until the far caller
 * has had time to try again. A turn only ever refuses, so it cannot let a late change in.
 */
public final class FairTickets {
  private static final long MS = 1_000_000;

  /** A round trip of 3 s, with some slack. An older ticket has been held up. */
  private static final long OLDEST_NANOS = 4_000 * MS;

  /** More than the clients pause between attempts. */
  private static final long PAUSE_NANOS = 1_000 * MS;

  private static final int MOST_LOSSES = 1_024;

  /**
   * The farthest caller's last try at one limit, and the turn that is kept for its next.
   *
   * @param rivalNanos the age of the oldest younger ticket that has been used meanwhile, or 0
   */
  private record Loss(long atNanos, long ageNanos, long rivalNanos, long turnNanos) {
    /** An attempt takes two round trips. Near callers that only collide must not wait long. */
    long longestGapNanos() {
      return 3 * ageNanos + Math.min(25 * ageNanos, PAUSE_NANOS);
    }

    boolean isOfANearerCaller(long otherAgeNanos) {
      return 2 * otherAgeNanos < ageNanos + rivalNanos;
    }

    /** That ticket may be the far caller's own, so its turn ends. Another loss shows it was not. */
    Loss afterUseOf(long otherAgeNanos) {
      return new Loss(atNanos, ageNanos, Math.max(rivalNanos, otherAgeNanos), 0);
    }
  }

  private final ChangeTickets tickets;

  /** The first ticket of each millisecond within {@link #OLDEST_NANOS}, and when it was given. */
  private final TreeMap<Long, Long> givenAtNanos = new TreeMap<>();

  private final LinkedHashMap<Long, Loss> lossByLimit = new LinkedHashMap<>();

  public FairTickets(ChangeTickets tickets) {
    this.tickets = tickets;
  }

  public long next(long nowNanos) {
    long ticket = tickets.next();
    if (givenAtNanos.isEmpty() || nowNanos - givenAtNanos.lastEntry().getValue() >= MS) {
      givenAtNanos.put(ticket, nowNanos);
    }
    while (nowNanos - givenAtNanos.firstEntry().getValue() > OLDEST_NANOS) {
      givenAtNanos.pollFirstEntry();
    }
    return ticket;
  }

  /** As {@link ChangeTickets#use}. Returns null if the change may be logged, or else why not. */
  public @Nullable String use(long limit, long ticket, long termBegan, long nowNanos) {
    long ageNanos = ageNanos(ticket, nowNanos);
    Loss last = lossByLimit.get(limit);
    if (last != null && nowNanos - last.atNanos() > last.longestGapNanos()) {
      lossByLimit.remove(limit);
      last = null;
    }
    boolean isNearer = last != null && last.isOfANearerCaller(ageNanos);
    if (last != null && isNearer && nowNanos - last.atNanos() < last.turnNanos()) {
      return "busy: a change of this limit from farther away has the next turn";
    }
    if (tickets.use(limit, ticket, termBegan)) {
      if (last != null && ageNanos >= last.ageNanos()) {
        lossByLimit.remove(limit);
      } else if (last != null && !isNearer) {
        lossByLimit.put(limit, last.afterUseOf(ageNanos));
      }
      return null;
    }
    if (!isNearer && ageNanos > 0) {
      noteLoss(limit, last, ageNanos, nowNanos);
    }
    return "busy: a later change of this limit, or a new leader, came first";
  }

  /** See {@link ChangeTickets#isOvertaken}. */
  public boolean isOvertaken(long subject, long ticket) {
    return tickets.isOvertaken(subject, ticket);
  }

  /** See {@link ChangeTickets#note}. */
  public void note(long subject, long ticket) {
    tickets.note(subject, ticket);
  }

  /** See {@link ChangeTickets#noteIfNew}. */
  public void noteIfNew(long subject) {
    tickets.noteIfNew(subject);
  }

  /** Only a ticket that was taken after a refusal shows a caller who is still there. */
  private void noteLoss(long limit, @Nullable Loss last, long ageNanos, long nowNanos) {
    var loss = new Loss(nowNanos, ageNanos, 0, 0);
    if (last == null || loss.isOfANearerCaller(last.ageNanos())) {
      lossByLimit.putLast(limit, loss);
    } else if (nowNanos - last.atNanos() >= ageNanos) {
      long cycleNanos = nowNanos - last.atNanos();
      long turnNanos = Math.min(3 * cycleNanos, loss.longestGapNanos());
      long rivalNanos = last.rivalNanos() < ageNanos ? last.rivalNanos() : 0;
      lossByLimit.putLast(limit, new Loss(nowNanos, ageNanos, rivalNanos, turnNanos));
    }
    if (lossByLimit.size() > MOST_LOSSES) {
      lossByLimit.pollFirstEntry();
    }
  }

  /** 0 for no ticket, and for one that is too old to tell. */
  private long ageNanos(long ticket, long nowNanos) {
    Map.Entry<Long, Long> given = givenAtNanos.floorEntry(ticket);
    return given == null || nowNanos - given.getValue() > OLDEST_NANOS
        ? 0
        : nowNanos - given.getValue();
  }
}
