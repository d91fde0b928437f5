package io.tallyhall.raft;

import io.tallyhall.raft.Message.Accepted;
import io.tallyhall.raft.Message.Append;
import io.tallyhall.raft.Message.Handover;
import io.tallyhall.raft.Message.Offer;
import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.Rejected;
import io.tallyhall.raft.Message.Report;
import io.tallyhall.raft.Message.SealGrant;
import io.tallyhall.raft.Message.SealRequest;
import io.tallyhall.raft.Message.TimeAnswer;
import io.tallyhall.raft.Message.TimeQuestion;
import io.tallyhall.raft.Message.VoteReply;
import io.tallyhall.raft.Message.VoteRequest;
import io.tallyhall.raft.Message.Witnessed;
import io.tallyhall.raft.RaftStart.Mode;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Keeps the term and the role, and hands each input to the part that it concerns. */
final class RaftReplica implements Raft {
  private static final int MAX_KIND = 255;

  /** Before every round: marks a rejection that only carries a term. */
  private static final long NO_ROUND = -1;

  private final ReplicaId self;
  private final RaftHost host;
  private final RaftLog log;
  private final Durability durability;
  private final RestartRecovery recovery;
  private final Election election;
  private final ForcedReconfiguration forcedReconfiguration;
  private final HeldSeals heldSeals;
  private final CleanStop stop;
  private final Reports reports;
  private final TimeWitnesses witnesses;
  private @Nullable LeaderState leadership;
  private @Nullable FollowerState following;

  /** Entries of this term or later were made since this replica started. */
  private long firstTermLed = Long.MAX_VALUE;

  private boolean questionsDue = true;

  RaftReplica(long group, long node, RaftStart start, RaftHost host, RandomGenerator random) {
    this.self = new ReplicaId(group, node, random.nextLong() | 1);
    this.host = host;
    log = new RaftLog(start);
    Vote vote = start.vote();
    long loggedTerm = log.last().term();
    // A crash may have come between storing a snapshot and storing its term.
    durability =
        new Durability(host, log, vote.term() < loggedTerm ? new Vote(loggedTerm, node) : vote);
    recovery = new RestartRecovery(self, log, durability, start.mode());
    election = new Election(self, log, durability, recovery, random);
    forcedReconfiguration = new ForcedReconfiguration(self, log, durability, random);
    stop = new CleanStop(self, log, durability);
    reports = new Reports(self, log, durability, recovery);
    heldSeals = new HeldSeals(log, durability, random);
    witnesses = new TimeWitnesses(node, log, durability, host);
    switch (start.mode()) {
      case LEADING -> lead();
      case FOLLOWING -> election.heardFrom(vote.votedFor());
      case RECOVERING, DAMAGED -> {}
    }
  }

  @Override
  public void receive(long from, Message message) {
    if (stop.isStopped()) {
      return;
    }
    forcedReconfiguration.hear(from, message.unwrapped());
    switch (message) {
      case Append append -> receiveAppend(from, append);
      case Offer offer -> receiveOffer(from, offer);
      case Witnessed reply -> {
        if (leadership != null) {
          leadership.witnessed(from, reply);
        }
      }
      case TimeQuestion question ->
          durability.sendNow(from, new TimeAnswer(question, host.clock().witnessMillis()));
      case TimeAnswer answer -> {
        if (leadership != null) {
          witnesses.hear(from, answer);
        }
      }
      case Accepted reply -> {
        if (observe(reply.term()) && leadership != null) {
          leadership.accepted(from, reply);
        }
      }
      case Rejected reply -> {
        if (observe(reply.term()) && leadership != null) {
          leadership.rejected(from, reply);
        }
      }
      case VoteRequest request -> receiveVoteRequest(from, request);
      case VoteReply reply -> {
        if (!(reply.preVote() && reply.granted())) {
          observe(reply.term());
        }
        election.count(from, reply);
      }
      case Handover handover -> {
        observe(handover.term());
        election.takeOver(handover);
      }
      case Question question -> {
        heldSeals.askedBy(from, question);
        reports.answer(from, question);
      }
      case SealRequest request -> {
        heldSeals.grant(from, request);
        if (leadership != null) {
          leadership.withFollower(from, follower -> follower.stops(request.incarnation()));
        }
      }
      case SealGrant grant -> {
        recovery.hear(from, grant);
        stop.granted(from, grant, leader());
      }
      case Report report -> receiveReport(from, report);
    }
    settle();
  }

  @Override
  public void tick(long number) {
    if (stop.isStopped()) {
      return;
    }
    stop.ask();
    boolean heartbeat = number % Timeouts.HEARTBEAT == 0;
    if (number % Timeouts.ELECTION == 0) {
      recovery.askSkipped();
    }
    if (leadership != null) {
      if (!leadership.tick(heartbeat) || !witnesses.tick(heartbeat)) {
        stepDown();
      }
      return;
    }
    if (forcedReconfiguration.tick()) {
      stepDown();
      recovery.skip();
      forcedReconfiguration.dropTheOther();
    }
    election.tick();
    questionsDue |= heartbeat && (recovery.isAsking() || leader() == NOBODY);
    if (number % Timeouts.ELECTION == 0 && leader() == NOBODY && !log.isEmpty()) {
      // A replica that missed its removal hears from no leader again.
      durability.sendToOthers(self.node(), log.membership().nodes(), Question.IDLE);
    }
    settle();
  }

  @Override
  public void persisted(long ticket) {
    durability.persisted(ticket);
    if (leadership != null) {
      leadership.advanceCommit();
    }
    settle();
  }

  @Override
  public void peerLost(long node) {
    if (leadership != null) {
      leadership.withFollower(node, Progress::lost);
    } else {
      election.peerLost(node);
    }
  }

  @Override
  public void flush() {
    if (leadership != null && witnesses.hasLeapt()) {
      stepDown();
    }
    if (leadership != null) {
      Progress successor = leadership.readySuccessor();
      if (successor == null) {
        leadership.flush();
        witnesses.flush();
      } else {
        handOver(successor);
      }
      return;
    }
    if (questionsDue) {
      questionsDue = false;
      settle();
      recovery.ask();
    }
    if (following != null) {
      following.flush(!recovery.isAsking());
    }
  }

  @Override
  public @Nullable Entry nextCommitted() {
    Entry entry = log.nextCommitted();
    if (leadership != null && entry != null && entry.kind() == Entry.MEMBERSHIP) {
      reports.tellThoseRemovedBy(entry);
    }
    return entry;
  }

  @Override
  public boolean canPropose() {
    return leadership != null && leadership.canPropose();
  }

  @Override
  public long propose(int kind, byte[] command) {
    return proposer(kind).propose(kind, command);
  }

  @Override
  public long proposeStamped(int kind, byte[] command) {
    return witnesses.offers() ? proposer(kind).offer(kind, command) : propose(kind, command);
  }

  @Override
  public boolean mustConfirmTime() {
    return leadership != null && witnesses.asksFirst();
  }

  @Override
  public long askTime() {
    return witnesses.ask();
  }

  @Override
  public boolean isTimeConfirmed(long question) {
    return leadership != null && witnesses.isConfirmed(question);
  }

  @Override
  public long stored() {
    return log.stored();
  }

  private LeaderState proposer(int kind) {
    if (kind < Entry.FIRST_HOST_KIND || kind > MAX_KIND) {
      throw new IllegalArgumentException(kind + " is not a kind that a host may propose");
    }
    if (leadership == null || !leadership.canPropose()) {
      throw new IllegalStateException("this replica of " + self.group() + " cannot propose now");
    }
    return leadership;
  }

  @Override
  public void learnCommitted(LogId id) {
    // Whatever the same leader logged before a committed entry is committed too.
    long index = log.lastPossibleMatch(id);
    if (index > log.committed() && log.idAt(index).term() == id.term()) {
      durability.commit(index);
    }
  }

  @Override
  public void announceCommit() {
    if (leadership != null) {
      leadership.requestHeartbeats();
    }
  }

  @Override
  public boolean changeMembership(Membership.Change change, long node) {
    return leadership != null && leadership.changeMembership(change, node);
  }

  @Override
  public boolean swap(long learner, long voter) {
    return leadership != null && leadership.swap(learner, voter);
  }

  @Override
  public boolean transferTo(long node) {
    return leadership != null && leadership.transferTo(node);
  }

  @Override
  public void resign() {
    if (leadership != null) {
      stepDown();
      election.standAside();
    }
  }

  @Override
  public boolean isCaughtUp(long node) {
    return leadership != null && leadership.isCaughtUp(node);
  }

  @Override
  public boolean hasAvailableQuorum() {
    return leadership != null && leadership.hasAvailableQuorum(log.membership());
  }

  @Override
  public boolean hears(long node) {
    return leadership != null && leadership.hears(node);
  }

  @Override
  public void compact(long index, long keepBytes) {
    log.compact(leadership == null ? index : leadership.droppableThrough(index, keepBytes));
  }

  @Override
  public void snapshotEnded(long node) {
    if (leadership != null) {
      leadership.withFollower(node, Progress::snapshotEnded);
    }
  }

  @Override
  public boolean install(LogId last, Membership membership) {
    if (last.index() <= log.applied()) {
      return false;
    }
    if (leadership != null || !log.contains(last)) {
      // Leading or standing rests on the log that is being replaced.
      stepDown();
    }
    observe(last.term());
    log.install(last, membership);
    if (following != null) {
      following.matchCommitted();
    }
    questionsDue = true;
    return true;
  }

  @Override
  public RaftStart childStart(Entry split, long firstLeader) {
    Mode mode;
    if (firstLeader == self.node() && split.term() >= firstTermLed) {
      mode = Mode.LEADING;
    } else if (firstLeader == self.node() || recovery.mayHaveAppliedBefore(split.index())) {
      mode = Mode.RECOVERING;
    } else {
      mode = Mode.FOLLOWING;
    }
    return RaftStart.first(mode, log.membershipAt(split.index()), firstLeader);
  }

  @Override
  public boolean mayHaveAppliedBefore(long index) {
    return recovery.mayHaveAppliedBefore(index);
  }

  @Override
  public void skipRecovery() {
    recovery.skip();
  }

  @Override
  public boolean requestSeal() {
    Membership members = log.membership();
    boolean gains =
        recovery.waitingFor() == null
            && members.isVoter(self.node())
            && members.voters().size() > 1;
    if (gains) {
      stop.request();
    }
    return gains;
  }

  @Override
  public @Nullable Seal stopCleanly() {
    Seal seal = stop.tryToStop();
    if (seal != null) {
      stepDown();
      following = null;
    }
    return seal;
  }

  @Override
  public void restartedFrom(Seal seal) {
    recovery.restartedFrom(seal);
  }

  @Override
  public ElectionStatus electionStatus() {
    return election.status();
  }

  @Override
  public VouchOutcome giveUpOn(Collection<Long> gone) {
    VouchOutcome outcome = recovery.giveUpOn(gone);
    questionsDue = true;
    settle();
    return outcome;
  }

  @Override
  public void goOnAlone() {
    forcedReconfiguration.begin(leader() != NOBODY);
  }

  @Override
  public VouchOutcome aloneOutcome() {
    return forcedReconfiguration.outcome();
  }

  @Override
  public @Nullable RecoveryWait recoveryWait() {
    return recovery.waitingFor();
  }

  @Override
  public @Nullable Membership removedBy() {
    return reports.removedBy();
  }

  @Override
  public long servingTerm() {
    return leadership != null && leadership.isServing() ? term() : 0;
  }

  @Override
  public long leader() {
    return election.leader();
  }

  @Override
  public long term() {
    return durability.term();
  }

  @Override
  public Vote vote() {
    return durability.vote();
  }

  @Override
  public Membership membership() {
    return log.membership();
  }

  @Override
  public Membership appliedMembership() {
    return log.membershipAt(log.applied());
  }

  @Override
  public LogId applied() {
    return log.idAt(log.applied());
  }

  @Override
  public long committed() {
    return log.committed();
  }

  @Override
  public long lastIndex() {
    return log.lastIndex();
  }

  @Override
  public List<Entry> entriesAfter(long index) {
    return log.entriesAfter(Math.max(index, log.base().index()), Long.MAX_VALUE);
  }

  @Override
  public long logBytes() {
    return log.bytesBetween(log.base().index(), log.lastIndex());
  }

  private void receiveOffer(long from, Offer offer) {
    boolean recent = TimeWitnesses.isRecent(offer.leaderMillis(), host.clock().witnessMillis());
    durability.sendNow(from, new Witnessed(offer.append().term(), offer.last(), recent));
    receiveAppend(from, recent ? offer.append() : offer.storedPart());
  }

  private void receiveAppend(long from, Append append) {
    if (!observe(append.term())) {
      durability.sendAfterVote(
          from, new Rejected(term(), NO_ROUND, self.incarnation(), log.last(), false));
      return;
    }
    if (leadership != null) {
      throw new AssertionError("%s and node %d both lead term %d".formatted(self, from, term()));
    }
    if (election.ignores(from)) {
      return;
    }
    election.heardFrom(from);
    if (following == null || !following.isCurrent()) {
      following = new FollowerState(self, log, durability, from);
    }
    following.receive(append, !recovery.isAsking());
    recovery.calledBy(from);
  }

  private void receiveVoteRequest(long from, VoteRequest request) {
    if (!request.preVote()) {
      observe(request.term());
    }
    recovery.calledBy(from);
    election.answer(from, request);
  }

  private void receiveReport(long from, Report report) {
    // The host applies what it can before it drops the replica: a split may be among it.
    reports.noteRemoval(report, leader() != NOBODY).ifPresent(this::learnCommitted);
    if (report.question().incarnation() == self.incarnation()) {
      if (!recovery.isDone()) {
        observe(report.term());
      }
      questionsDue |= recovery.hear(from, report);
    }
  }

  /** Takes on a later term. Returns whether {@code seen} is now the current one. */
  private boolean observe(long seen) {
    if (seen > term()) {
      stepDown();
      durability.vote(seen, NOBODY);
    }
    return seen == term();
  }

  /** Takes the steps that need no further input. */
  private void settle() {
    if (leadership != null || stop.isStopped()) {
      return;
    }
    recovery.advance();
    if (leader() == NOBODY) {
      election.standIfAlone();
    }
    if (election.isWon()) {
      lead();
    }
  }

  private void lead() {
    int electionTicks = election.leaderlessTicks();
    election.heardFrom(self.node());
    firstTermLed = Math.min(firstTermLed, term());
    witnesses.beginTerm();
    leadership = new LeaderState(self.node(), log, durability, host, electionTicks);
  }

  /** The vote is synced while the handover travels, and is given when the successor asks. */
  private void handOver(Progress successor) {
    stepDown();
    durability.vote(term() + 1, successor.node());
    election.heardFrom(successor.node());
    durability.sendNow(successor.node(), new Handover(term(), successor.incarnation(), log.last()));
  }

  private void stepDown() {
    leadership = null;
    durability.dropUnstored();
    election.reset();
  }
}
