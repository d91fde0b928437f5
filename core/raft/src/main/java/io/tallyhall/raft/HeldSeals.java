package io.tallyhall.raft;

import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.SealGrant;
import io.tallyhall.raft.Message.SealRequest;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The seals that this replica keeps for stopped members, in memory only.
 *
 * <p>The holder draws the value, so a request that arrives after its sender has ended makes a seal
 * that no disk has. Every later run asks before it counts, and only the first to ask gets the seal.
 *
 * <p>A run that is vouched for asks no holder that is cut off. It outwaits the seal instead, which
 * is given back only within {@link Seal#LIFE_MILLIS}.
 */
final class HeldSeals {
  private static final long UNCLAIMED = 0;

  private record Held(long value, long stoppedRun, long grantedAt, long claimedBy) {}

  private final RaftLog log;
  private final Durability durability;
  private final LongSupplier monotonicMillis;
  private final RandomGenerator random;
  private final Map<Long, Held> byMember = new TreeMap<>();

  HeldSeals(
      RaftLog log, Durability durability, LongSupplier monotonicMillis, RandomGenerator random) {
    this.log = log;
    this.durability = durability;
    this.monotonicMillis = monotonicMillis;
    this.random = random;
  }

  void grant(long member, SealRequest request) {
    Held held = byMember.get(member);
    if (held == null || held.stoppedRun() != request.incarnation()) {
      held =
          new Held(
              random.nextLong(), request.incarnation(), monotonicMillis.getAsLong(), UNCLAIMED);
      byMember.put(member, held);
    }
    byMember.keySet().removeIf(node -> !log.membership().isVoter(node));
    if (byMember.containsKey(member)) {
      durability.sendNow(member, new SealGrant(request.incarnation(), held.value()));
    }
  }

  void askedBy(long member, Question question) {
    Held held = byMember.get(member);
    long run = question.incarnation();
    if (held == null || question.equals(Question.IDLE) || run == held.stoppedRun()) {
      return;
    }
    if (held.claimedBy() == UNCLAIMED
        && Seal.hasExpired(held.grantedAt(), monotonicMillis.getAsLong())) {
      byMember.remove(member);
      return;
    }
    if (held.claimedBy() == UNCLAIMED || held.claimedBy() == run) {
      byMember.put(member, new Held(held.value(), held.stoppedRun(), held.grantedAt(), run));
      durability.sendNow(member, new SealGrant(run, held.value()));
    }
  }
}
