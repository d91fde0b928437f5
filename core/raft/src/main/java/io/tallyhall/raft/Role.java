package io.tallyhall.raft;

import static io.tallyhall.raft.Raft.NOBODY;
import static java.util.Objects.requireNonNull;

import io.tallyhall.raft.Message.Append;
import io.tallyhall.raft.Message.Handover;
import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.Sleep;
import io.tallyhall.raft.Message.Succession;
import io.tallyhall.raft.RaftStart.Mode;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether a replica leads or follows, and every step that can change that. */
final class Role {
  private final ReplicaId self;
  private final RaftHost host;
  private final RaftLog log;
  private final Durability durability;
  private final RestartRecovery recovery;
  private final CatchUp catchUp;
  private final Election election;
  private final ForcedReconfiguration forcedReconfiguration;
  private final TimeWitnesses witnesses;
  private @Nullable LeaderState leadership;
  private @Nullable FollowerState following;
  private @Nullable Lapse lapse;

  /** Entries of this term or later were made since this replica started. */
  private long firstTermLed = Long.MAX_VALUE;

  private boolean questionsDue = true;

  Role(
      ReplicaId self,
      RaftHost host,
      RaftLog log,
      Durability durability,
      RestartRecovery recovery,
      Election election,
      ForcedReconfiguration forcedReconfiguration,
      TimeWitnesses witnesses) {
    this.self = self;
    this.host = host;
    this.log = log;
    this.durability = durability;
    this.recovery = recovery;
    this.catchUp = new CatchUp(self, log, durability, recovery.wasResumed());
    this.election = election;
    this.forcedReconfiguration = forcedReconfiguration;
    this.witnesses = witnesses;
  }

  void begin(RaftStart start) {
    switch (start.mode()) {
      case LEADING -> leadAsElected(false);
      case LEADING_OVER_QUICK_LINKS -> leadAsElected(true);
      case FOLLOWING -> election.heardFrom(start.vote().votedFor());
      case RESUMED, RECOVERING, DAMAGED -> {}
    }
  }

  /** Null unless this replica leads. */
  @Nullable LeaderState leadership() {
    return leadership;
  }

  CatchUp catchUp() {
    return catchUp;
  }

  /** Takes entries from the leader of the current term. */
  void follow(long from, Append append) {
    if (following == null || !following.isCurrent()) {
      following = new FollowerState(self, log, durability, from, host.peerNodes());
    }
    if (!following.receive(append, !recovery.isAsking())) {
      host.leaderContradicts(from);
    }
  }

  /** After {@link #follow} has had the heartbeat. */
  void sleep(Sleep sleep) {
    requireNonNull(following).sleep(sleep, !recovery.isAsking());
  }

  /** A question or a bid for votes shows that its sender does not sleep. */
  void beforeMessage(long from, Message message) {
    if (lapse != null) {
      lapse.hear(from, message);
    }
    LeaderPresence sleep = sleepAsFollower();
    if (sleep != null) {
      election.heardPulse(sleep.silentTicks());
    }
    if (message instanceof Question
        || message instanceof Message.Report
        || message instanceof Message.VoteRequest) {
      if (leadership != null) {
        leadership.withFollower(from, Progress::spokeUp);
      } else if (sleep != null && from == election.leader()) {
        sleep.wake();
      }
    }
  }

  boolean isAsleep() {
    if (leadership != null) {
      return leadership.isAsleep(witnesses.asksFirst());
    }
    LeaderPresence sleep = sleepAsFollower();
    return sleep != null
        && sleep.isSettled()
        && election.isSettled()
        && !recovery.isAsking()
        && (log.isEmpty() || catchUp.isOver())
        && forcedReconfiguration.outcome() != VouchOutcome.ASKING;
  }

  List<Long> reliesOn() {
    if (leadership != null) {
      return leadership.reliesOn();
    }
    return sleepAsFollower() == null ? List.of() : List.of(election.leader());
  }

  void doubtLeader() {
    LeaderPresence sleep = sleepAsFollower();
    if (sleep != null) {
      sleep.doubt();
    }
  }

  /** The next flush sends the questions of a restart. */
  void askSoon() {
    questionsDue = true;
  }

  void tick(long number) {
    boolean heartbeat = number % Timeouts.HEARTBEAT == 0;
    if (leadership != null) {
      if (!leadership.tick(heartbeat) || !witnesses.tick(heartbeat)) {
        beginLapse(leadership.lapse());
      } else if (leadership.isIdle()) {
        witnesses.whileIdle(leadership.hasQuickQuorum());
      }
      return;
    }
    if (forcedReconfiguration.tick()) {
      stepDown();
      boolean mayHaveLost =
          !recovery.isDone() || Terms.isOfALaterEra(durability.term(), log.last().term());
      recovery.skip();
      forcedReconfiguration.dropTheOther();
      if (mayHaveLost) {
        notePossibleLoss();
      }
    }
    LeaderPresence sleep = sleepAsFollower();
    if (sleep != null) {
      // The pulses have had this tick already, and the election is about to count it.
      election.heardPulse(Math.max(sleep.silentTicks() - 1, 0));
      sleep.tick();
    }
    if (lapse != null) {
      lapse.tick(log.membership());
    }
    election.tick();
    questionsDue |=
        heartbeat && (recovery.isAsking() || !catchUp.isOver() || election.leader() == NOBODY);
    boolean lacksLeader = election.leader() == NOBODY || (sleep != null && sleep.isInDoubt());
    if (number % Timeouts.ELECTION == 0 && lacksLeader && !log.isEmpty()) {
      // A replica that missed its removal hears from no leader again.
      callMembers();
    }
    settle();
  }

  void persisted(long ticket) {
    durability.persisted(ticket);
    if (leadership != null) {
      leadership.advanceCommit();
    }
    settle();
  }

  void peerLost(long node) {
    if (leadership == null) {
      election.peerLost(node);
      return;
    }
    leadership.withFollower(node, Progress::lost);
    if (witnesses.offers() && leadership.needsALateWitness()) {
      witnesses.noteSlowness();
      if (log.stored() == log.lastIndex()) {
        witnesses.askFirstAgain();
      } else {
        beginLapse(leadership.lapse());
      }
    }
  }

  void flush() {
    flushAsLeaderOrFollower();
    witnesses.answerOffer(following);
  }

  private void flushAsLeaderOrFollower() {
    if (leadership != null && witnesses.hasLeapt()) {
      stepDown();
    }
    if (leadership != null) {
      Transfer transfer = leadership.transfer();
      if (transfer == null || !transfer.isDone()) {
        leadership.flush();
        witnesses.flush();
      } else {
        handOver(transfer);
      }
      return;
    }
    if (questionsDue) {
      questionsDue = false;
      settle();
      recovery.ask();
      catchUp.ask();
    }
    if (following != null) {
      following.flush(!recovery.isAsking());
    }
  }

  void learnCommitted(LogId id) {
    // Whatever the same leader logged before a committed entry is committed too.
    long index = log.lastPossibleMatch(id);
    if (index > log.committed() && log.idAt(index).term() == id.term()) {
      durability.commit(index);
    }
  }

  void resign() {
    if (leadership != null) {
      stepDown();
      election.standAside();
    }
  }

  boolean install(LogId last, Membership membership, History history) {
    // An empty replica may know of its removal, which a deposed leader's snapshot would erase.
    if (last.index() <= log.applied()
        || (log.isEmpty() && last.index() < log.settledMembership().since().index())) {
      return false;
    }
    if (leadership != null
        || lapse != null
        || !log.contains(last, history.signerAt(last.index()))) {
      // Leading or standing rests on the log that is being replaced.
      stepDown();
    }
    observe(last.term());
    log.install(last, membership, history);
    if (following != null) {
      following.matchCommitted();
    }
    questionsDue = true;
    return true;
  }

  void dropFrom(History.Mark mark) {
    long index = mark.entry().index();
    if (index > log.committed() && log.contains(mark.entry(), mark.signer())) {
      // Leading, standing and following all rest on the log that is being cut.
      stepDown();
      following = null;
      log.truncateAfter(Math.min(index - 1, log.stored()));
    }
  }

  RaftStart childStart(Entry split, long firstLeader) {
    Mode mode;
    if (firstLeader == self.node() && split.term() >= firstTermLed) {
      mode =
          leadership != null && witnesses.offers() ? Mode.LEADING_OVER_QUICK_LINKS : Mode.LEADING;
    } else if (recovery.wasResumed()
        && (firstLeader == self.node() || catchUp.mayPredate(split.index()))) {
      // The child may have gone on meanwhile, even under this node, though with nothing synced
      // here.
      mode = Mode.RESUMED;
    } else if (firstLeader == self.node() || recovery.mayHaveAppliedBefore(split.index())) {
      mode = Mode.RECOVERING;
    } else {
      mode = Mode.FOLLOWING;
    }
    return RaftStart.first(mode, log.membershipAt(split.index()), firstLeader);
  }

  VouchOutcome giveUpOn(Collection<Long> gone) {
    VouchOutcome outcome = recovery.giveUpOn(gone);
    questionsDue = true;
    settle();
    return outcome;
  }

  /** See {@link Terms}. */
  void notePossibleLoss() {
    observe(Terms.nextEra(durability.term()));
  }

  /** Takes on a later term. Returns whether {@code seen} is now the current one. */
  boolean observe(long seen) {
    if (seen > durability.term()) {
      stepDown();
      durability.vote(seen, NOBODY);
    }
    return seen == durability.term();
  }

  /** Takes the steps that need no further input. */
  void settle() {
    if (leadership != null) {
      return;
    }
    recovery.advance();
    if (recovery.takePossibleLoss()) {
      notePossibleLoss();
    }
    if (election.leader() == NOBODY) {
      election.standIfAlone();
    }
    if (election.isWon()) {
      leadAsElected(false);
    } else {
      endLapse();
    }
  }

  private void beginLapse(Lapse begun) {
    stepDown();
    lapse = Terms.ownsNext(begun.term()) ? begun : null;
  }

  /** Leads again with no votes and no sync, if a quorum has answered since it stepped down. */
  void endLapse() {
    if (lapse != null && lapse.term() == durability.term() && lapse.isOver(log.membership())) {
      durability.vote(lapse.term() + 1, self.node());
      lead(lapse.roundTripTicks(log.membership()), log.committed() == log.lastIndex(), false);
      requireNonNull(leadership).noteLateQuorum();
    }
  }

  /** Leads with no votes and no sync. The caller has already taken on the term. */
  void succeed(Succession succession) {
    Handover handover = succession.handover();
    if (election.isOpenTo(handover)) {
      durability.vote(handover.term(), self.node());
      durability.commit(handover.last().index());
      // A starved leader misses ticks, so its transfer seems quicker to it than it was.
      int ticks = Math.max(succession.transferTicks(), election.raisedTimeoutTicks());
      lead(ticks, true, succession.showsQuickLinks());
    }
  }

  private void leadAsElected(boolean quickLinks) {
    lead(election.leaderlessTicks(), false, quickLinks);
  }

  private void lead(int electionTicks, boolean inherited, boolean quickLinks) {
    lapse = null;
    election.heardFrom(self.node());
    catchUp.end();
    firstTermLed = Math.min(firstTermLed, durability.term());
    witnesses.beginTerm(quickLinks);
    leadership = new LeaderState(self, log, durability, host, electionTicks, inherited);
  }

  /** If the successor must stand, the vote is synced while the handover travels. */
  private void handOver(Transfer transfer) {
    Progress successor = transfer.successor();
    long term =
        transfer.needsNoVotes() ? durability.term() + 1 : Terms.nextElection(durability.term());
    boolean offered = witnesses.offers();
    stepDown();
    durability.vote(term, successor.node());
    election.awaitSuccessor(successor.node(), transfer.ticks());
    var handover = new Handover(term, successor.incarnation(), log.last());
    durability.sendNow(
        successor.node(),
        transfer.needsNoVotes() ? new Succession(handover, transfer.ticks(), offered) : handover);
  }

  /** Null unless this replica follows a leader that sends it no heartbeats. */
  private @Nullable LeaderPresence sleepAsFollower() {
    return following != null && following.sleepsUnder(election.leader())
        ? following.presence()
        : null;
  }

  /** One whose removal is only logged has not been told, and may still sleep under this node. */
  private void callMembers() {
    List<Long> members =
        Stream.concat(log.membership().nodes().stream(), log.settledMembership().nodes().stream())
            .distinct()
            .toList();
    durability.sendToOthers(self.node(), members, Question.IDLE);
  }

  private void stepDown() {
    if (leadership != null && leadership.mayHaveSleepers()) {
      // That wakes them, so they time out as after any leader's last heartbeat.
      callMembers();
    }
    leadership = null;
    lapse = null;
    durability.dropUnstored();
    election.reset();
  }
}
