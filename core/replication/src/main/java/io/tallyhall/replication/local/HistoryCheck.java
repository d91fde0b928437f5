package io.tallyhall.replication.local;

import static java.util.Objects.requireNonNull;

import io.tallyhall.platform.LaneVerdicts;
import io.tallyhall.platform.Peers;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.local.HistoryMessage.Answer;
import io.tallyhall.replication.local.HistoryMessage.Claim;
import io.tallyhall.replication.local.HistoryMessage.Question;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a folder that has run in a copy of the cluster apart from the real ones.
 *
 * <p>A node that starts with data takes nothing from a peer until they have compared every group
 * that both have, at the lower of their two commit indexes. Raft never commits two entries at one
 * index, so a sound, old or damaged disk always passes. A peer that differs in one group is a
 * <b>rival</b> in all, since the groups of a node share their key records. So are the other lanes
 * of its node, since they share its folder.
 */
public final class HistoryCheck {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryCheck.class);

  private static final int TICKS_PER_QUESTION = 3;

  /** A long question is repeated less often. */
  private static final int BYTES_PER_TICK = 10_000;

  /** For a peer that is silent, or a rival, which may come back on its right folder. */
  private static final int PATIENCE = 8;

  private static final int OUTSIDER_MEMORY_TICKS = 30_000 / Raft.TICK_MILLIS;

  private static final long NEVER = Integer.MIN_VALUE;

  private static final class Peer {
    /** The last question that it has answered, or 0. */
    long answered;

    long run;

    /** The groups in which it has committed other entries than this node. */
    final Set<Long> conflicts = new TreeSet<>();

    /** Those in which this run of it is among a quorum that lacks a commit of this node. */
    final Set<Long> disowned = new TreeSet<>();

    /** The identities of its node. */
    List<Long> lanes = List.of();

    /** Every lane here has compared itself with those, as far as they share groups. */
    boolean comparedByAll;

    boolean rivalOfALane;

    long heardTick;
    long askedTick = NEVER;
    long answeredTick = NEVER;

    boolean isRival() {
      return !conflicts.isEmpty() || !disowned.isEmpty();
    }

    boolean disputes(long group) {
      return conflicts.contains(group) || disowned.contains(group);
    }
  }

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final LaneVerdicts verdicts;
  private final Map<Long, Peer> peers = new TreeMap<>();
  private final Set<Long> rivals = new TreeSet<>();

  /** The ranges on the disk whose last commit no peer has yet been seen to share. */
  private final Set<Long> unconfirmed = new HashSet<>();

  private Set<Long> members = Set.of();

  private long questions;
  private int ticksPerQuestion = TICKS_PER_QUESTION;
  private long tick;

  HistoryCheck(HostContext host, ReplicaRegistry replicas, LaneVerdicts verdicts) {
    this.host = host;
    this.replicas = replicas;
    this.verdicts = verdicts;
  }

  /** Before anything is heard in a run. */
  void noteStart() {
    peers.values().removeIf(peer -> !peer.isRival());
    if (host.peers().allReadFormat6() && replicas.any(one -> one.state() != null)) {
      verdicts.noteDataAtStart();
    }
    replicas.all().stream()
        .filter(replica -> replica.lastSignature() != null)
        .forEach(replica -> unconfirmed.add(replica.group()));
    askMembers();
    exchangeVerdicts();
    // The network may not have been up for those.
    peers.values().forEach(peer -> peer.askedTick = NEVER);
  }

  /** Whether what that node has just sent may be heeded. */
  public boolean admits(long node) {
    if (!verdicts.comparesFirst() && rivals.isEmpty()) {
      return true;
    }
    Peer peer = peer(node);
    peer.heardTick = tick;
    if (!accepts(peer)) {
      ask(node, peer, peer.isRival() ? PATIENCE : 1);
    }
    return accepts(peer);
  }

  /** As {@link #admits}, for a node that need not have spoken. */
  boolean accepts(long node) {
    Peer peer = peers.get(node);
    return peer == null ? !verdicts.comparesFirst() : accepts(peer);
  }

  private boolean accepts(Peer peer) {
    if (!peer.comparedByAll && peer.answered > 0) {
      heedOtherLanes(peer);
    }
    return !peer.isRival()
        && !peer.rivalOfALane
        && (peer.comparedByAll || !verdicts.comparesFirst());
  }

  /** In this order, since a lane tells of a rival as it ceases to await it. */
  private void heedOtherLanes(Peer peer) {
    peer.comparedByAll |= peer.answered > 0 && !verdicts.anyAwaits(peer.lanes);
    peer.rivalOfALane = verdicts.anyIsARivalOf(peer.lanes);
  }

  private void exchangeVerdicts() {
    List<Long> uncompared =
        members.stream()
            .filter(node -> verdicts.comparesFirst() && peer(node).answered == 0)
            .toList();
    verdicts.tell(host.self(), uncompared, rivals);
    peers.values().forEach(this::heedOtherLanes);
  }

  boolean sharesAGroupWith(long node) {
    return members.contains(node);
  }

  /** The identities of that peer's node, once it has answered. */
  List<Long> lanesOf(long node) {
    Peer peer = peers.get(node);
    return peer == null ? List.of() : peer.lanes;
  }

  /** Brings {@link #lanesOf} up to date. */
  void askForLanes(long node) {
    ask(node, peer(node), PATIENCE);
  }

  /** In order. Either such a peer's folder or this one has run in a copy of the cluster. */
  public List<Long> rivals() {
    return List.copyOf(rivals);
  }

  /** The rivals that keep that replica from its members, or that have another history of it. */
  List<Long> rivalsOf(LocalReplica replica) {
    if (rivals.isEmpty()) {
      return List.of();
    }
    return rivals.stream()
        .filter(
            node ->
                replica.raft().membership().contains(node) || peer(node).disputes(replica.group()))
        .toList();
  }

  /** Whether a rival has another history of that replica, and no leader has backed this one. */
  public boolean isDisputed(LocalReplica replica) {
    return !rivals.isEmpty()
        && replica.raft().leader() == Raft.NOBODY
        && rivals.stream().anyMatch(node -> peer(node).disputes(replica.group()));
  }

  /**
   * Asks those voters that it has not compared with. A removed replica is dropped only once this
   * holds, since it may be all that shows that the node's key records come from a trial.
   */
  public boolean agreesWithHalfOf(List<Long> voters) {
    List<Long> others = voters.stream().filter(node -> !accepts(node)).toList();
    others.forEach(this::askOutsider);
    return 2 * others.size() <= voters.size() && !hasADispute();
  }

  /**
   * Asks those nodes if it is not. One that has nothing to compare agrees, but does not confirm.
   */
  public boolean isConfirmed(LocalReplica replica, List<Long> nodes) {
    if (!unconfirmed.contains(replica.group())) {
      return true;
    }
    nodes.stream().filter(node -> node != host.self()).forEach(this::askOutsider);
    return false;
  }

  /** For a replica that those voters have removed. */
  public boolean mayDrop(LocalReplica replica, List<Long> voters) {
    return agreesWithHalfOf(voters) && isConfirmed(replica, voters);
  }

  private void askOutsider(long node) {
    peer(node).heardTick = tick;
    ask(node, peer(node), PATIENCE);
  }

  /** Whether any replica here {@link #isDisputed}. */
  public boolean hasADispute() {
    return !rivals.isEmpty() && replicas.any(this::isDisputed);
  }

  /** True until a member is found to share this node's history, and while that is disputed. */
  public boolean mayBeFromATrial() {
    return hasADispute() || (!members.isEmpty() && members.stream().noneMatch(this::accepts));
  }

  /** Whether peers share the last commit of each range that this run found. Asks them if not. */
  public boolean isWhollyConfirmed() {
    unconfirmed.removeIf(group -> replicas.get(group) == null);
    if (!unconfirmed.isEmpty()) {
      members.forEach(node -> ask(node, peer(node), PATIENCE));
    }
    return unconfirmed.isEmpty() && rivals.isEmpty() && !mayBeFromATrial();
  }

  /** Asks them again, since one may have restarted on another folder. */
  public boolean allMembersHaveJustAgreed() {
    members.forEach(node -> ask(node, peer(node), PATIENCE));
    long since = tick - 3L * PATIENCE * ticksPerQuestion;
    return !members.isEmpty()
        && members.stream().allMatch(node -> peer(node).answeredTick >= since && accepts(node));
  }

  /** That node leads with a log that contradicts a commit here. It may merely be deposed. */
  void compareAgain(long node) {
    // Not from within a replica, since the question reads them all.
    host.environment().timers().after(0, () -> ask(node, peer(node), 1));
  }

  void stepped(LocalReplica replica) {
    if (!unconfirmed.isEmpty() && replica.raft().leader() != Raft.NOBODY) {
      unconfirmed.remove(replica.group());
    }
    List<Long> disowners = replica.raft().disownedBy();
    for (int i = 0; i < disowners.size(); i++) {
      long node = disowners.get(i);
      if (peer(node).disowned.add(replica.group())) {
        judge(node);
      }
    }
  }

  void tick() {
    tick++;
    askMembers();
  }

  private void askMembers() {
    for (long node : members) {
      if (!accepts(node)) {
        ask(node, peer(node), PATIENCE);
      }
    }
  }

  /** Takes the nodes that now share a group with this one. */
  void keepOnly(Set<Long> nodes) {
    members = nodes;
    compareBesideRecoveries();
    peers
        .entrySet()
        .removeIf(
            one ->
                !nodes.contains(one.getKey())
                    && tick - one.getValue().heardTick > OUTSIDER_MEMORY_TICKS);
    if (rivals.retainAll(peers.keySet())) {
      replicas.stepAll();
    }
    exchangeVerdicts();
  }

  /** A replica that came after the last comparison may be waiting on the word of a rival. */
  private void compareBesideRecoveries() {
    Set<Long> nodes = new TreeSet<>();
    for (LocalReplica replica : replicas.all()) {
      if (replica.state() != null && !replica.raft().hasRecovered()) {
        nodes.addAll(replica.raft().membership().nodes());
        nodes.addAll(requireNonNull(replica.raft().recoveryWait()).nodes());
      }
    }
    nodes.remove(host.self());
    nodes.forEach(node -> ask(node, peer(node), PATIENCE));
  }

  public void receive(long from, byte[] bytes) {
    Peer peer = peer(from);
    peer.heardTick = tick;
    switch (HistoryMessage.decode(bytes)) {
      case Question question -> {
        send(from, HistoryEvidence.answer(replicas, question, verdicts.lanes()).encode());
        if (!accepts(peer) || question.accuses()) {
          ask(from, peer, 1);
        }
      }
      case Answer answer -> {
        if (answer.askerRun() == run() && answer.number() > peer.answered) {
          weigh(peer, answer);
          judge(from);
        }
      }
    }
  }

  private void ask(long node, Peer peer, int patience) {
    if (tick - peer.askedTick < (long) patience * ticksPerQuestion
        || !host.peers().allReadFormat6()) {
      return;
    }
    byte[] question = HistoryEvidence.question(replicas, ++questions, peer.isRival()).encode();
    peer.askedTick = tick;
    ticksPerQuestion = Math.max(TICKS_PER_QUESTION, question.length / BYTES_PER_TICK);
    send(node, question);
  }

  private void weigh(Peer peer, Answer answer) {
    if (peer.answered > 0 && peer.run != answer.run()) {
      // Only a new run can have another folder. A group that has merged away settles nothing.
      peer.conflicts.clear();
      peer.disowned.clear();
    }
    peer.answered = answer.number();
    peer.answeredTick = tick;
    peer.run = answer.run();
    peer.lanes = answer.lanes();
    answer.refuted().stream().filter(this::isCommitted).forEach(c -> peer.conflicts.add(c.group()));
    answer.earlier().stream().filter(this::isRefuted).forEach(c -> peer.conflicts.add(c.group()));
    peer.conflicts.addAll(answer.endedOtherwise());
    if (!peer.isRival()) {
      answer.refuted().forEach(this::dropUncommitted);
      answer.confirmed().forEach(unconfirmed::remove);
    }
  }

  private boolean isCommitted(Claim own) {
    LocalReplica replica = replicas.get(own.group());
    return replica != null
        && own.mark().entry().index() <= replica.raft().committed()
        && !replica.raft().refutes(own.mark());
  }

  private boolean isRefuted(Claim theirs) {
    LocalReplica replica = replicas.get(theirs.group());
    return replica != null && replica.raft().refutes(theirs.mark());
  }

  /** A trial's tail may have a later term than the real commits, and would win an election. */
  private void dropUncommitted(Claim own) {
    LocalReplica replica = replicas.get(own.group());
    if (replica != null) {
      replica.drive().dropFrom(own.mark());
    }
  }

  private void judge(long node) {
    Peer peer = peer(node);
    if (peer.isRival() ? rivals.add(node) : rivals.remove(node)) {
      replicas.stepAll();
      if (peer.isRival()) {
        replicas.all().stream()
            .filter(replica -> !replica.raft().hasRecovered())
            .forEach(replica -> replica.drive().forget(node));
        LOG.warn(
            "This data folder and that of {} have different histories, so one of them has run in a copy of the cluster. The two nodes stay apart; keep both folders",
            host.peers().nameOf(node));
      }
    }
    exchangeVerdicts();
  }

  private void send(long node, byte[] message) {
    host.peers().send(node, Peers.Topic.HISTORY, message);
  }

  private Peer peer(long node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }

  private long run() {
    return replicas.peerNodes().ownRun();
  }
}
