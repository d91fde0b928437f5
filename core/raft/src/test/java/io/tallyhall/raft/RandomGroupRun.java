package io.tallyhall.raft;

import io.tallyhall.raft.Membership.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;

/** One seed's run of random work and faults on a group, then healing and a demand for progress. */
final class RandomGroupRun {
  private static final int STEPS = 400;

  private final TestGroup group;
  private final SplittableRandom random;
  private final int voters;
  private final Map<Long, List<TestDisk>> backups = new TreeMap<>();

  /** Restored from an old copy and not yet made whole. The promise holds for a minority of them. */
  private final Set<Long> amnesiacs = new TreeSet<>();

  /** One of two voters is no minority: then an old disk must be safe, but may stop the group. */
  private final boolean sparesPairs;

  private int proposals;
  private boolean starves;

  RandomGroupRun(int voters, long seed) {
    this.voters = voters;
    group = new TestGroup(voters, seed);
    random = group.random;
    sparesPairs = voters > 3 || group.chance(75);
  }

  /** Offers go unwitnessed beside a starved node, so leaders drop them and succeed themselves. */
  void runBesideAStarvedNode() {
    group.witnessesTime = true;
    group.timesSilence = true;
    starves = true;
    run(false);
  }

  /** During an upgrade, leaders begin to sign halfway. The first successor is then elected too. */
  void run(boolean upgrades) {
    group.signs = !upgrades;
    if (upgrades) {
      group.useUpTheTermsBetweenElections();
    }
    group.lossPercent = random.nextInt(4) * 5;
    group.snapshotMillis = 1 << random.nextInt(12);
    group.jitterMillis = 1 << random.nextInt(7);
    for (int step = 0; step < STEPS; step++) {
      group.signs |= step == STEPS / 2;
      work();
      if (starves && group.chance(5)) {
        group.starved = anyNode().id;
      }
      if (group.chance(30)) {
        fault(anyNode());
      }
      group.run(random.nextInt(1 << random.nextInt(10)));
      amnesiacs.removeIf(this::isWhole);
    }
    if (sparesPairs) {
      demandProgress();
    }
  }

  private void work() {
    // Deposed leaders are given work too.
    for (TestNode node : group.nodes) {
      if (node.hasReplica() && node.raft().canPropose()) {
        switch (random.nextInt(10)) {
          case 0, 1, 2 -> changeMembership(node);
          case 3 -> node.act(raft -> raft.transferTo(anyNode().id));
          default -> node.propose("command " + proposals++);
        }
      }
    }
  }

  private void changeMembership(TestNode leader) {
    Membership now = leader.raft().membership();
    long member = pick(now.nodes());
    int fewest = sparesPairs && !amnesiacs.isEmpty() ? voters : voters - 1;
    if (now.voters().size() - (now.isVoter(member) ? 1 : 0) >= fewest && group.chance(30)) {
      leader.act(raft -> raft.changeMembership(Change.REMOVE, member));
    } else if (now.learners().isEmpty()) {
      leader.act(raft -> raft.changeMembership(Change.ADD_LEARNER, 1 + random.nextInt(voters + 2)));
    } else if (now.voters().size() <= voters) {
      leader.act(raft -> raft.swap(pick(now.learners()), member));
    }
    if (!now.equals(leader.raft().membership()) && group.chance(30)) {
      fault(leader);
    }
  }

  private void fault(TestNode node) {
    switch (random.nextInt(15)) {
      case 0 -> group.isolate(node.id);
      case 1 -> group.isolate(node.id, anyNode().id);
      case 2 -> group.blocked = envelope -> envelope.to() == node.id;
      case 3, 4 -> group.heal();
      case 5 -> crash(node);
      case 6, 7 -> restartAll();
      case 8 -> backups.computeIfAbsent(node.id, _ -> new ArrayList<>()).add(node.disk.copy());
      case 9, 10 -> restoreOldDisk(node);
      case 11 -> node.syncMillis = 1 << random.nextInt(9);
      case 12 -> node.act(_ -> node.checkpoint(random.nextInt(2) * 1_000L));
      case 13 -> node.crashWithoutReboot();
      default -> {
        if (group.chance(20)) {
          group.nodes.forEach(this::crash);
        }
        crash(node);
        restartAll();
      }
    }
  }

  private void crash(TestNode node) {
    node.crash(random.nextInt(node.disk.unsynced() + 1));
    if (group.chance(70)) {
      for (TestNode peer : group.nodes) {
        group.after(random.nextInt(5), () -> peer.act(raft -> raft.peerLost(node.id)));
      }
    }
  }

  private void restoreOldDisk(TestNode node) {
    List<TestDisk> copies = backups.get(node.id);
    int fewestVoters = sparesPairs ? group.invariants.fewestVotersInPlay() : voters;
    long others = amnesiacs.stream().filter(id -> id != node.id).count();
    if (copies != null && 2 * (others + 1) < fewestVoters) {
      amnesiacs.add(node.id);
      node.restartFrom(pick(copies));
    }
  }

  private boolean isWhole(long id) {
    TestNode node = group.node(id);
    return node.hasReplica() && node.raft().recoveryWait() == null && node.disk.unsynced() == 0;
  }

  private void restartAll() {
    group.nodes.stream().filter(node -> !node.isUp()).forEach(TestNode::restart);
  }

  private void demandProgress() {
    group.heal();
    group.starved = Raft.NOBODY;
    group.lossPercent = 0;
    group.jitterMillis = 0;
    group.nodes.forEach(node -> node.syncMillis = 1);
    restartAll();
    group.run(6_000);
    TestNode leader = group.awaitLeader();
    group.commit(leader.id, "last");
    for (long member : leader.raft().membership().nodes()) {
      TestNode node = group.node(member);
      group.await(() -> isWhole(member) && node.raft().applied().equals(leader.raft().applied()));
    }
  }

  private TestNode anyNode() {
    Optional<TestNode> leader = group.leader();
    return leader.isPresent() && group.chance(25)
        ? leader.get()
        : group.node(1 + random.nextInt(voters + 2));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
