package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.fake.EventQueue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** One group on a seeded virtual clock and network. Nodes count from 1, and node 1 leads first. */
final class TestGroup {
  static final int NODES = 8;
  private static final int STARVED_TURN_MILLIS = 2_000;
  private static final int STARVED_RUN_MILLIS = 30;

  record Envelope(long from, long to, Message message) {}

  final long id;
  final SplittableRandom random;
  final Invariants invariants = new Invariants();
  final List<TestNode> nodes = new ArrayList<>();
  Predicate<Envelope> blocked = _ -> false;
  Consumer<Envelope> onSend = _ -> {};
  int jitterMillis;
  int lossPercent;
  int snapshotMillis = 20;
  int delayMillis = 1;

  /** This node runs only for a moment every 2 s, and then makes up few of its ticks. */
  long starved = Raft.NOBODY;

  /** Whether followers check their leader's time. */
  boolean witnessesTime;

  /**
   * Whether a node knows since when another is silent. Real ones hear more than Raft's messages.
   */
  boolean timesSilence;

  /** If false, a request to sleep arrives as a plain heartbeat. */
  boolean sleeps = true;

  /** False stands for a cluster that still has nodes of an earlier release. */
  boolean signs = true;

  private final EventQueue events = new EventQueue();

  TestGroup(int voters) {
    this(voters, 1);
  }

  TestGroup(int voters, long seed) {
    id = seed;
    random = new SplittableRandom(seed);
    for (int node = 1; node <= NODES; node++) {
      nodes.add(new TestNode(this, node));
      tickLater(nodes.getLast(), random.nextInt(3), random.nextInt(Raft.TICK_MILLIS));
    }
    List<Long> founders = LongStream.rangeClosed(1, voters).boxed().toList();
    founders.forEach(node -> node(node).found(RaftStart.founding(node, founders, 1)));
    run(10);
  }

  TestNode node(long node) {
    return nodes.get((int) node - 1);
  }

  Raft raft(long node) {
    return node(node).raft();
  }

  /** The serving node with the highest term. */
  Optional<TestNode> leader() {
    return nodes.stream()
        .filter(TestNode::isServing)
        .max(Comparator.comparingLong(node -> node.raft().term()));
  }

  TestNode awaitLeader() {
    await(() -> leader().isPresent());
    return leader().orElseThrow();
  }

  /** Proposes on {@code node} and waits until it has applied the command. */
  void commit(long node, String command) {
    node(node).propose(command);
    await(() -> node(node).applied.contains(command));
  }

  /** Hands over until node 1 has the last term before an election. Its successor must stand. */
  void useUpTheTermsBetweenElections() {
    for (long leader = 1; Terms.ownsNext(raft(leader).term()); leader = 3 - leader) {
      Raft from = raft(leader);
      long to = 3 - leader;
      await(() -> from.transferTo(to));
      await(node(to)::isServing);
    }
    run(200);
  }

  void commitOn1And2Only() {
    isolate(3);
    commit(1, "acknowledged");
  }

  void assertWaits(long node, RecoveryWait.Reason reason, Long... peers) {
    assertThat(raft(node).recoveryWait()).isEqualTo(new RecoveryWait(reason, List.of(peers)));
  }

  /** Retries as a host would, then waits for the commit. */
  void change(long leader, Membership.Change change, long node) {
    Raft raft = raft(leader);
    await(() -> raft.changeMembership(change, node));
    await(() -> raft.appliedMembership().equals(raft.membership()));
  }

  /** Cuts these nodes off from the rest, in place of any earlier cut. */
  void isolate(long... side) {
    List<Long> inside = LongStream.of(side).boxed().toList();
    blocked = envelope -> inside.contains(envelope.from()) != inside.contains(envelope.to());
  }

  void heal() {
    blocked = _ -> false;
  }

  /** Everything sent from now on. */
  List<Envelope> record() {
    List<Envelope> sent = new ArrayList<>();
    onSend = sent::add;
    return sent;
  }

  void deliver(Envelope envelope) {
    node(envelope.to()).receive(envelope.from(), envelope.message());
  }

  long millis() {
    return events.now();
  }

  void run(int millis) {
    events.runFor(millis);
  }

  /** Returns how many virtual milliseconds it took, and fails after 30 virtual seconds. */
  int await(BooleanSupplier condition) {
    long began = events.now();
    assertThat(events.runUntil(condition, 1, 30_000)).as(() -> "no progress:\n" + this).isTrue();
    return (int) (events.now() - began);
  }

  void after(int millis, Runnable action) {
    events.after(millis, action);
  }

  boolean connects(long from, long to) {
    return !blocked.test(new Envelope(from, to, Message.Question.IDLE));
  }

  /** Through the codec, so that every test checks it too. */
  void send(long from, long to, Message message) {
    var bytes = new ByteWriter();
    (!sleeps && message instanceof Message.Sleep ? message.unwrapped() : message).write(bytes);
    var envelope = new Envelope(from, to, Message.read(new ByteReader(bytes.toArray())));
    onSend.accept(envelope);
    if (!blocked.test(envelope)) {
      carry(() -> whenItRuns(to, () -> deliver(envelope)));
    }
  }

  void send(long from, long to, Pulse pulse) {
    if (connects(from, to)) {
      carry(() -> whenItRuns(to, () -> node(to).receive(from, Pulse.decode(pulse.encode()))));
    }
  }

  /** After the ticks of that run, as on a node. */
  private void whenItRuns(long node, Runnable action) {
    if (node == starved && millis() % STARVED_TURN_MILLIS >= STARVED_RUN_MILLIS) {
      after(millisToNextRun() + 1, action);
    } else {
      action.run();
    }
  }

  private int millisToNextRun() {
    return (int) (STARVED_TURN_MILLIS - millis() % STARVED_TURN_MILLIS);
  }

  private int millisToNextTick(TestNode node, long number) {
    if (node.id != starved) {
      return Raft.TICK_MILLIS;
    }
    return number % Raft.MAX_TICKS_PER_TURN == 0 ? millisToNextRun() : 0;
  }

  private void carry(Runnable delivery) {
    if (chance(lossPercent)) {
      return;
    }
    after(delayMillis + random.nextInt(jitterMillis + 1), delivery);
    if (chance(lossPercent)) {
      after(random.nextInt(3_000), delivery);
    }
  }

  boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  @Override
  public String toString() {
    return nodes.stream()
        .filter(TestNode::hasReplica)
        .map(node -> node.id + ": " + describe(node.raft()))
        .collect(Collectors.joining("\n"));
  }

  private static String describe(Raft raft) {
    return "%s leader=%d applied=%s last=%d %s %s"
        .formatted(
            raft.vote(),
            raft.leader(),
            raft.applied(),
            raft.lastIndex(),
            raft.membership(),
            raft.recoveryWait());
  }

  private void tickLater(TestNode node, long number, int millis) {
    after(
        millis,
        () -> {
          node.tick(number);
          tickLater(node, number + 1, millisToNextTick(node, number));
        });
  }
}
