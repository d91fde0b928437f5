package io.tallyhall.raft;

import io.tallyhall.raft.Message.Offer;
import io.tallyhall.raft.Message.TimeAnswer;
import io.tallyhall.raft.Message.TimeQuestion;
import io.tallyhall.raft.Message.Witnessed;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader whose clock has stood still or leapt, as on a virtual machine, from deciding by
 * it. The leader cannot notice that itself, so a quorum has to witness its time, in one of two
 * ways.
 *
 * <p><b>Offering</b> sends the leader's time for each stamped entry. No replica stores the entry
 * until a quorum has found that time recent, because whatever any disk holds may be committed in a
 * later term. A follower that makes a quorum with the leader knows that by itself, so it gets the
 * entry with the offer, at no round trip. Any other gets it once the leader has stored it.
 *
 * <p>Over slow links nothing looks recent. So an elected leader begins by <b>asking first</b>: the
 * host starts a request only after a quorum has shown that the leader's time is no earlier than the
 * request. Nobody checks its entries then, so it goes by no later time than that quorum has shown.
 */
final class TimeWitnesses {
  /** More than nodes that agree on the time differ by, and less than a stamp may be off. */
  private static final long MAX_LAG_MILLIS = 700;

  private static final long NO_QUESTION = 0;

  /** A voter has confirmed this leader's time in its answer to that question. */
  private record Confirmation(long question, long witnessMillis) {}

  private final long self;
  private final RaftLog log;
  private final Durability durability;
  private final RaftHost host;

  /** By voter, its newest. */
  private final Map<Long, Confirmation> confirmations = new HashMap<>();

  /** By tick, the time of its first question; for {@link Timeouts#LONGEST} ticks at most. */
  private final TreeMap<Long, Long> askedAt = new TreeMap<>();

  /** Waits for the turn's end, by when an acknowledgement may have said as much. */
  private @Nullable Witnessed owed;

  private long owedTo;

  private boolean offering;
  private boolean wasQuickWhenIdle;

  /** It has stopped offering within its term, and its time has not been confirmed since. */
  private boolean returningToAsk;

  private long leapsBeforeOffering;
  private long asked;
  private long wanted;
  private long confirmed;
  private long confirmedUntilMillis;
  private boolean questionDue;
  private long storedAtLastTick;
  private int stuckTicks;

  /** Outlasts a term, so that a leader that lost one by offering does not lose the next too. */
  private long slowUntilTick;

  TimeWitnesses(long self, RaftLog log, Durability durability, RaftHost host) {
    this.self = self;
    this.log = log;
    this.durability = durability;
    this.host = host;
  }

  /** The witness read its clock between two readings of the leader's. */
  private static boolean isRecent(long fromMillis, long untilMillis, long witnessMillis) {
    return witnessMillis - untilMillis <= MAX_LAG_MILLIS
        && fromMillis - witnessMillis <= MAX_LAG_MILLIS;
  }

  /**
   * {@code quickLinks}: the last leader, or the parent, has just shown that offers are found
   * recent.
   */
  void beginTerm(boolean quickLinks) {
    if (stuckTicks > Timeouts.QUICK_WITNESS) {
      // The election beside such a voter can outlast the memory of its slowness.
      noteSlowness();
    }
    askAnew();
    returningToAsk = false;
    wasQuickWhenIdle = true;
    if (quickLinks) {
      offerUnlessLatelySlow();
    }
  }

  void whileIdle(boolean quickQuorum) {
    // Only once, since a question may find a link quick that pulses find slow.
    if (wasQuickWhenIdle && !quickQuorum) {
      askFirstAgain();
    }
    wasQuickWhenIdle = quickQuorum;
  }

  /**
   * An offer over slow links would cost the term. So a leader whose quorum has turned slow asks
   * first again, which it may while no entry awaits a witness.
   */
  void askFirstAgain() {
    if (offers()) {
      askAnew();
      returningToAsk = true;
    }
  }

  private void askAnew() {
    confirmations.clear();
    askedAt.clear();
    offering = false;
    confirmed = asked;
    confirmedUntilMillis = 0;
    wanted = NO_QUESTION;
    questionDue = true;
    stuckTicks = 0;
  }

  boolean offers() {
    return offering && !isAlone();
  }

  boolean asksFirst() {
    return !offering && host.clock().isWitnessed() && !isAlone();
  }

  long latestStampMillis() {
    return asksFirst() ? confirmedUntilMillis : Long.MAX_VALUE;
  }

  /** Returns the number of a question that has yet to be sent. */
  long ask() {
    questionDue = true;
    wanted = asked + 1;
    return wanted;
  }

  boolean isConfirmed(long question) {
    return question <= confirmed || !asksFirst();
  }

  /** Requests under way were judged by the old time, and no witness would show that any more. */
  boolean hasLeapt() {
    return (offers() || returningToAsk) && host.clock().leaps() != leapsBeforeOffering;
  }

  void flush() {
    if (questionDue && asksFirst()) {
      var question = new TimeQuestion(durability.term(), ++asked, ticks());
      askedAt.headMap(ticks() - Timeouts.LONGEST).clear();
      askedAt.putIfAbsent(ticks(), host.clock().millis());
      durability.sendToOthers(self, log.membership().voters(), question);
    }
    questionDue = false;
  }

  void answer(long from, TimeQuestion question) {
    if (host.clock().isKnown()) {
      durability.sendNow(from, new TimeAnswer(question, host.clock().millis()));
    }
  }

  /** On a follower: returns whether the offer's time is recent. */
  boolean witness(long from, Offer offer) {
    boolean recent =
        host.clock().isKnown()
            && isRecent(offer.leaderMillis(), offer.leaderMillis(), host.clock().millis());
    answerOffer(null);
    owed = new Witnessed(offer.append().term(), offer.last(), recent);
    owedTo = from;
    return recent;
  }

  /**
   * A follower acknowledges only entries that are stored or recent, so that counts as a witness.
   */
  void answerOffer(@Nullable FollowerState follower) {
    if (owed != null
        && !(owed.recent()
            && follower != null
            && follower.hasAcknowledged(owed.term(), owed.last()))) {
      durability.sendNow(owedTo, owed);
    }
    owed = null;
  }

  void hear(long from, TimeAnswer answer) {
    TimeQuestion question = answer.question();
    long number = question.number();
    Long askedMillis = askedAt.get(question.tick());
    if (offering
        || question.term() != durability.term()
        || number <= confirmed
        || askedMillis == null
        || !isRecent(askedMillis, host.clock().millis(), answer.millis())) {
      return;
    }
    if (!hasConfirmed(from, number)) {
      confirmations.put(from, new Confirmation(number, answer.millis()));
    }
    if (!log.membership().areWitnesses(node -> node == self || hasConfirmed(node, number))) {
      return;
    }
    confirmed = number;
    returningToAsk = false;
    long shownMillis =
        confirmations.values().stream()
            .filter(confirmation -> confirmation.question() >= number)
            .mapToLong(Confirmation::witnessMillis)
            .min()
            .orElseThrow();
    confirmedUntilMillis = Math.max(confirmedUntilMillis, shownMillis + MAX_LAG_MILLIS);
    askedAt.headMap(question.tick()).clear();
    stuckTicks = 0;
    if (ticks() - question.tick() > Timeouts.QUICK_WITNESS) {
      noteSlowness();
    } else {
      offerUnlessLatelySlow();
    }
  }

  private boolean hasConfirmed(long voter, long question) {
    Confirmation newest = confirmations.get(voter);
    return newest != null && newest.question() >= question;
  }

  private void offerUnlessLatelySlow() {
    if (ticks() >= slowUntilTick) {
      offering = true;
      askedAt.clear();
      leapsBeforeOffering = host.clock().leaps();
    }
  }

  /** Returns false if this leader has waited too long for its time to be witnessed. */
  boolean tick(boolean heartbeat) {
    questionDue |= heartbeat;
    boolean stuck =
        offering
            ? log.stored() < log.lastIndex() && log.stored() == storedAtLastTick
            : !isConfirmed(wanted);
    storedAtLastTick = log.stored();
    stuckTicks = stuck ? stuckTicks + 1 : 0;
    if (stuckTicks < (offering ? Timeouts.WITNESS : Timeouts.LONGEST)) {
      return true;
    }
    noteSlowness();
    return false;
  }

  void noteSlowness() {
    slowUntilTick = ticks() + Timeouts.PROMPT;
  }

  /** The node's, since a replica's own stop while it sleeps, and an answer would seem quick. */
  private long ticks() {
    return host.peerNodes().tick();
  }

  private boolean isAlone() {
    return log.membership().voters().size() == 1;
  }
}
