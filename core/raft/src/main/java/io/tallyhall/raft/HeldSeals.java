package io.tallyhall.raft;

import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.SealGrant;
import io.tallyhall.raft.Message.SealRequest;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;

/**
 * The seals that this replica keeps for stopped members, in memory only.
 *
 * <p>The holder draws the value, so a request that arrives after its sender has ended makes a seal
 * that no disk has. Every later run asks before it counts, and only the first to ask gets the seal.
 *
 * <p>A run that is vouched for asks no holder that is cut off. So a holder that has lost touch with
 * enough voters to make a quorum with that run gives no seal back: it would not know.
 */
final class HeldSeals {
  private static final long UNCLAIMED = 0;

  private record Held(long value, long stoppedRun, long grantedAt, long claimedBy) {}

  private final long self;
  private final RaftLog log;
  private final Durability durability;
  private final Contacts contacts;
  private final RandomGenerator random;
  private final Map<Long, Held> byMember = new TreeMap<>();

  HeldSeals(
      long self, RaftLog log, Durability durability, Contacts contacts, RandomGenerator random) {
    this.self = self;
    this.log = log;
    this.durability = durability;
    this.contacts = contacts;
    this.random = random;
  }

  void grant(long member, SealRequest request) {
    Held held = byMember.get(member);
    if (held == null || held.stoppedRun() != request.incarnation()) {
      held = new Held(random.nextLong(), request.incarnation(), contacts.now(), UNCLAIMED);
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
    if (held.claimedBy() == UNCLAIMED && mayHaveMissedARun(member, held.grantedAt())) {
      byMember.remove(member);
      return;
    }
    if (held.claimedBy() == UNCLAIMED || held.claimedBy() == run) {
      byMember.put(member, new Held(held.value(), held.stoppedRun(), held.grantedAt(), run));
      durability.sendNow(member, new SealGrant(run, held.value()));
    }
  }

  private boolean mayHaveMissedARun(long member, long since) {
    Membership members = log.membership();
    LongPredicate fellSilent = node -> node != member && contacts.fellSilentAfter(node, since);
    return members.voters().stream().anyMatch(fellSilent::test)
        && members.isQuorum(
            node ->
                node == member
                    || fellSilent.test(node)
                    || (node != self && !contacts.isHeard(node)));
  }
}
