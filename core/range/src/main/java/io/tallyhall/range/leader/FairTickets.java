package io.tallyhall.range.leader;

import io.tallyhall.replication.ChangeTickets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link ChangeTickets} for limits, with turns for far callers. A ticket comes back a
 * round trip old, so a nearer caller that keeps changing a limit would always overtake it. Once
 * that has happened twice in a row, the tickets of nearer callers are refused until the far caller
 * has had time to try again. Callers at several distances go in the order in which they first lost.
 * A turn only ever refuses, so it cannot let a late change in.
 */
public final class FairTickets {
  private static final long MS = 1_000_000;

  /** A round trip of 3 s, with some slack. An older ticket has been held up. */
  private static final long OLDEST_NANOS = 4_000 * MS;

  /** More than the clients pause between attempts. */
  private static final long PAUSE_NANOS = 1_000 * MS;

  private static final int MOST_LIMITS = 1_024;

  /**
   * The last try at one limit from about one distance, and the turn that is kept for the next.
   *
   * @param sinceNanos when those callers began to lose
   * @param rivalNanos the age of the oldest younger ticket that has been used meanwhile, or 0
   */
  private record Loss(
      long sinceNanos, long atNanos, long ageNanos, long rivalNanos, long turnNanos) {
    /** An attempt takes two round trips. Near callers that only collide must not wait long. */
    static long longestGapNanos(long ageNanos) {
      return 3 * ageNanos + Math.min(25 * ageNanos, PAUSE_NANOS);
    }

    boolean isOfANearerCaller(long otherAgeNanos) {
      return 2 * otherAgeNanos < ageNanos + rivalNanos;
    }

    boolean isOfThatCaller(long otherAgeNanos) {
      return !isOfANearerCaller(otherAgeNanos) && 2 * ageNanos >= otherAgeNanos;
    }

    boolean goesBefore(long otherAgeNanos, long otherSinceNanos, long nowNanos) {
      return isOfANearerCaller(otherAgeNanos)
          && sinceNanos <= otherSinceNanos
          && nowNanos - atNanos < turnNanos;
    }

    /** Only a ticket that was taken after a refusal shows a caller who is still there. */
    Loss again(long newAgeNanos, long nowNanos) {
      long cycleNanos = nowNanos - atNanos;
      if (cycleNanos < newAgeNanos) {
        return this;
      }
      long rival = rivalNanos < newAgeNanos ? rivalNanos : 0;
      long turn = Math.min(3 * cycleNanos, longestGapNanos(newAgeNanos));
      return new Loss(sinceNanos, nowNanos, newAgeNanos, rival, turn);
    }

    /** That ticket may be the far caller's own, so its turn ends. Another loss shows it was not. */
    Loss afterUseOf(long otherAgeNanos) {
      return new Loss(sinceNanos, atNanos, ageNanos, Math.max(rivalNanos, otherAgeNanos), 0);
    }
  }

  private final ChangeTickets tickets;

  /** The first ticket of each millisecond within {@link #OLDEST_NANOS}, and when it was given. */
  private final TreeMap<Long, Long> givenAtNanos = new TreeMap<>();

  private final LinkedHashMap<Long, List<Loss>> lossesByLimit = new LinkedHashMap<>();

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
    List<Loss> losses = new ArrayList<>(lossesByLimit.getOrDefault(limit, List.of()));
    losses.removeIf(loss -> nowNanos - loss.atNanos() > Loss.longestGapNanos(loss.ageNanos()));
    Loss own = losses.stream().filter(it -> it.isOfThatCaller(ageNanos)).findFirst().orElse(null);
    long sinceNanos = own == null ? nowNanos : own.sinceNanos();
    String refusal = null;
    if (losses.stream().anyMatch(it -> it.goesBefore(ageNanos, sinceNanos, nowNanos))) {
      refusal = "busy: a change of this limit from farther away has the next turn";
    } else if (!tickets.use(limit, ticket, termBegan)) {
      refusal = "busy: a later change of this limit, or a new leader, came first";
    }
    losses.remove(own);
    if (refusal != null && ageNanos > 0) {
      losses.add(
          own == null
              ? new Loss(nowNanos, nowNanos, ageNanos, 0, 0)
              : own.again(ageNanos, nowNanos));
    } else if (own != null && ageNanos < own.ageNanos()) {
      losses.add(own.afterUseOf(ageNanos));
    }
    keep(limit, losses);
    return refusal;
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

  private void keep(long limit, List<Loss> losses) {
    if (losses.isEmpty()) {
      lossesByLimit.remove(limit);
    } else {
      lossesByLimit.putLast(limit, losses);
    }
    if (lossesByLimit.size() > MOST_LIMITS) {
      lossesByLimit.pollFirstEntry();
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
