package io.tallyhall.raft;

import io.tallyhall.raft.Message.Accepted;
import io.tallyhall.raft.Message.Append;
import io.tallyhall.raft.Message.Asleep;
import io.tallyhall.raft.Message.Offer;
import io.tallyhall.raft.Message.Rejected;
import io.tallyhall.raft.Message.Sleep;
import io.tallyhall.raft.Message.Witnessed;
import java.util.List;

/** What a leader knows of one follower's log, and what it sends there next. */
final class Progress {
  static final int MAX_IN_FLIGHT_BYTES = 4 << 20;
  private static final int MAX_APPEND_BYTES = 512 << 10;
  private static final long UNKNOWN = 0;

  private final long node;
  private final long term;
  private final RaftLog log;
  private final RaftHost host;
  private final FollowerPresence presence;

  private long matched;
  private long sent;
  private boolean counts;
  private boolean heartbeatDue = true;
  private boolean sleepOwed;

  /** Rises with each new start, so that one loss causes one resend. */
  private long round;

  private long roundBegin;
  private long incarnation = UNKNOWN;

  /** Replies from earlier rounds may come from a run of the follower that has since ended. */
  private long firstTrustedRound;

  private long witnessed;

  /** It found the last offer old and would refuse the next, so it gets entries once stored. */
  private boolean findsOffersOld;

  private long probeRound;
  private long acceptedRound;

  /** The follower may need entries that are gone, so it gets only heartbeats. */
  private boolean needsSnapshot;

  private boolean sendingSnapshot;
  private long snapshotIndex;
  private int catchUpTicksLeft;

  /** What was committed at that tick of the node, which goes on while the leader sleeps. */
  private long owed;

  private long owedSinceTick;
  private boolean isOwedNew;

  /** How long it took over what it last owed. */
  private long lagTicks;

  Progress(long node, long term, RaftLog log, RaftHost host, long assumedMatch, long firstRound) {
    this.node = node;
    this.term = term;
    this.log = log;
    this.host = host;
    this.presence = new FollowerPresence(node, host.peerNodes());
    this.sent = assumedMatch;
    this.roundBegin = assumedMatch;
    this.round = firstRound;
  }

  long round() {
    return round;
  }

  long node() {
    return node;
  }

  long incarnation() {
    return incarnation;
  }

  /** What this follower adds to a quorum. */
  long countedIndex() {
    return counts ? matched : 0;
  }

  /** It takes only entries that are stored, or whose time it has witnessed. */
  long witnessedIndex() {
    return Math.max(witnessed, matched);
  }

  void witnessed(Witnessed reply) {
    findsOffersOld = !reply.recent();
    if (reply.recent()) {
      witnessed = Math.max(witnessed, reply.last());
    }
  }

  /** A new entry needs a witness, even if it cannot be sent here yet. */
  void offer(boolean soleWitness) {
    heartbeatDue |= !takesUnstored(soleWitness) && !needsSnapshot;
  }

  boolean countsWithin(int ticks) {
    return counts && answeredWithin(ticks);
  }

  /** Whether it may be given new duties. */
  boolean isAvailable() {
    return isAvailableWithin(Timeouts.LIVE);
  }

  boolean isAvailableWithin(int ticks) {
    return countsWithin(ticks);
  }

  boolean needsSnapshot() {
    return needsSnapshot;
  }

  boolean answeredWithin(int ticks) {
    return presence.silentTicks() < ticks;
  }

  void accepted(Accepted reply) {
    if (!isFromCurrentRun(reply.round(), reply.incarnation())) {
      return;
    }
    counts |= reply.counts();
    acceptedRound = Math.max(acceptedRound, reply.round());
    matched = Math.max(matched, Math.min(reply.index(), log.lastIndex()));
    sent = Math.max(sent, matched);
    if (needsSnapshot && matched >= log.base().index()) {
      needsSnapshot = false;
      startRoundAt(matched);
    }
  }

  /** A late answer, to a request from before the leader last had work, puts nobody to sleep. */
  void asleep(Asleep reply, boolean leaderIsIdle) {
    Accepted accepted = reply.accepted();
    accepted(accepted);
    if (leaderIsIdle
        && accepted.incarnation() == incarnation
        && accepted.round() == round
        && (accepted.index() == log.lastIndex() || awaitsSnapshot())) {
      presence.fellAsleep(reply.run());
    }
  }

  FollowerPresence presence() {
    return presence;
  }

  void wake() {
    heartbeatDue |= presence.isAsleep();
    presence.wake();
  }

  /** The leader's answer will wake it, though an {@link Asleep} may still be on its way here. */
  void spokeUp() {
    wake();
    sleepOwed = true;
  }

  void rejected(Rejected reply) {
    if (!isFromCurrentRun(reply.round(), reply.incarnation())) {
      return;
    }
    // A follower that is being sent a snapshot may be needed for the quorum check.
    counts |= reply.counts();
    if (reply.round() != round) {
      return;
    }
    long guess = Math.max(matched, log.lastPossibleMatch(reply.hint()));
    needsSnapshot = guess < log.base().index();
    if (!needsSnapshot) {
      startRoundAt(guess);
      heartbeatDue = true;
    } else if (!sendingSnapshot && log.membershipAt(log.applied()).contains(node)) {
      // An earlier snapshot would tell its receiver that it is not a member.
      sendingSnapshot = true;
      snapshotIndex = log.applied();
      host.snapshotNeeded(node);
    }
  }

  void snapshotEnded() {
    if (sendingSnapshot) {
      sendingSnapshot = false;
      catchUpTicksLeft = Timeouts.CATCH_UP;
      round++;
      wake();
    }
  }

  private boolean awaitsSnapshot() {
    return needsSnapshot && sendingSnapshot;
  }

  /** Asks for an answer that the follower can only have given after this call. */
  void probe() {
    probeRound = ++round;
    heartbeatDue = true;
  }

  boolean hasAnsweredProbe() {
    return counts && acceptedRound >= probeRound;
  }

  void lost() {
    presence.lost();
  }

  boolean isBehind() {
    return needsSnapshot
        || (countedIndex() < owed && host.peerNodes().tick() - owedSinceTick >= Timeouts.BEHIND);
  }

  /** Whether an offer would wait for it in vain, as far as its acknowledgements show. */
  boolean isLate() {
    return lagTicks >= Timeouts.WITNESS;
  }

  void tick() {
    long tick = host.peerNodes().tick();
    if (countedIndex() < owed) {
      lagTicks = Math.max(lagTicks, tick - owedSinceTick);
    } else {
      lagTicks = isOwedNew ? tick - owedSinceTick : lagTicks;
      isOwedNew = log.committed() > owed;
      owed = log.committed();
      owedSinceTick = tick;
    }
    presence.tick();
    catchUpTicksLeft = Math.max(catchUpTicksLeft - 1, 0);
  }

  void requestHeartbeat() {
    heartbeatDue = true;
  }

  /** The highest index, at most {@code index}, that this follower no longer needs in the log. */
  long droppableThrough(long index, long keepBytes) {
    boolean answers = answeredWithin(Timeouts.CHECK_QUORUM);
    if (sendingSnapshot || (answers && catchUpTicksLeft > 0)) {
      return Math.min(index, Math.max(matched, snapshotIndex));
    }
    long base = log.base().index();
    // Until it accepts, a round's beginning is a guess: a former leader often lacks its last entry.
    long needed = matched == 0 ? Math.min(roundBegin, base) : Math.max(matched, roundBegin);
    boolean affordable = needed >= base && log.bytesBetween(needed, log.lastIndex()) <= keepBytes;
    return affordable && !needsSnapshot ? Math.min(index, needed) : index;
  }

  /** {@code soleWitness}: this follower's word alone would let the leader store an entry. */
  void flush(boolean soleWitness) {
    if (needsSnapshot || sent < log.base().index()) {
      needsSnapshot = true;
      sent = log.base().index();
    }
    long last = takesUnstored(soleWitness) ? log.lastIndex() : log.stored();
    while (!needsSnapshot && sent < last && inFlightBytes() < MAX_IN_FLIGHT_BYTES) {
      send(log.entriesAfter(sent, Math.min(MAX_APPEND_BYTES, log.bytesBetween(sent, last))));
    }
    if (heartbeatDue) {
      send(List.of());
    }
  }

  private boolean takesUnstored(boolean soleWitness) {
    return soleWitness && !findsOffersOld;
  }

  /**
   * In place of {@link #flush}, while the leader is idle. False if there is more to send or find
   * out.
   */
  boolean flushIdle() {
    if (!awaitsSnapshot() && (needsSnapshot || matched < log.lastIndex())) {
      return false;
    }
    if (sleepOwed || (heartbeatDue && !presence.isAsleep())) {
      sleepOwed = false;
      Append heartbeat = appendAfter(log.lastIndex(), List.of());
      host.send(node, new Sleep(heartbeat, host.peerNodes().ownRun()));
    }
    heartbeatDue = false;
    return true;
  }

  private long inFlightBytes() {
    return log.bytesBetween(Math.max(matched, roundBegin), sent);
  }

  private void send(List<Entry> entries) {
    Append append = appendAfter(sent, entries);
    host.send(
        node,
        log.stored() == log.lastIndex()
            ? append
            : new Offer(append, log.stored(), log.lastIndex(), host.clock().millis()));
    sent += entries.size();
    heartbeatDue = false;
  }

  private Append appendAfter(long index, List<Entry> entries) {
    long signer = log.history().signerAt(index);
    return new Append(term, round, log.idAt(index), signer, entries, log.committed());
  }

  private void startRoundAt(long index) {
    round++;
    roundBegin = index;
    sent = index;
  }

  /**
   * Two incarnations in a row mean a restart, but not which came first. So the leader forgets both,
   * and trusts only replies to what it sends from now on, which the ended run cannot have seen.
   */
  private boolean isFromCurrentRun(long repliedRound, long sender) {
    if (repliedRound < firstTrustedRound) {
      return false;
    }
    if (incarnation != UNKNOWN && incarnation != sender) {
      incarnation = UNKNOWN;
      matched = 0;
      counts = false;
      startRoundAt(log.lastIndex());
      firstTrustedRound = round;
      heartbeatDue = true;
      return false;
    }
    incarnation = sender;
    presence.answered();
    return true;
  }
}
