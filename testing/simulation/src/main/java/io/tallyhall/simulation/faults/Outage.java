package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.Objects.requireNonNull;

import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Outages so long that the operator takes machines for lost which later return. Each runs the world
 * itself, on a whole cluster of three replicas and with no other fault.
 */
final class Outage {
  private static final String CHECKPOINT = "checkpoint";

  private final World world;
  private final SimulatedCluster cluster;
  private final Runbook runbook;
  private final LongConsumer startLoad;
  private final SeededRandom random;

  /** {@code startLoad} sends requests for that many nanoseconds. */
  Outage(World world, SimulatedCluster cluster, Runbook runbook, LongConsumer startLoad) {
    this.world = world;
    this.cluster = cluster;
    this.runbook = runbook;
    this.startLoad = startLoad;
    this.random = world.newRandom();
  }

  /** Of the two machines with a range's newest entries, one is damaged and the other stays away. */
  void besideDamage(Machine victim) {
    List<Machine> others = fellowVoters(victim);
    if (others.size() != 2 || !victim.disk().list().contains(CHECKPOINT)) {
      return;
    }
    world.reached("long outage beside damage");
    Machine absent = random.pick(others);
    others.remove(absent);
    Runnable reconnect = cluster.isolate(others.getFirst());
    runUnderLoad(2 * SECOND);
    absent.cutPower();
    victim.cutPower();
    victim.disk().rot(CHECKPOINT, victim.disk().size(CHECKPOINT) / 2);
    reconnect.run();
    victim.start();
    world.runFor(random.between(0, 80 * SECOND));
    if (random.chance(0.5)) {
      victim.kill();
      victim.start();
    }
    followRunbook(running());
  }

  /** The same, but the one gets an old disk with no reboot, so only its boot note can tell. */
  void besideAnOldDisk(Machine victim) {
    List<Machine> others = fellowVoters(victim);
    if (others.size() != 2) {
      return;
    }
    world.reached("long outage beside an old disk");
    Machine absent = random.pick(others);
    others.remove(absent);
    Runnable reconnect = cluster.isolate(others.getFirst());
    MemoryDisk old = victim.disk().copy();
    runUnderLoad(2 * SECOND);
    absent.cutPower();
    victim.kill();
    victim.replaceDisk(old);
    reconnect.run();
    victim.start();
    if (random.chance(0.5)) {
      world.runFor(random.scaleBetween(World.MICRO, SECOND));
      victim.kill();
      victim.start();
    }
    followRunbook(running());
  }

  /** The running ones, in one of its ranges. */
  private List<Machine> fellowVoters(Machine victim) {
    List<Machine> others = new ArrayList<>();
    if (!victim.replicas().isEmpty()) {
      List<Long> voters = random.pick(List.copyOf(victim.replicas())).voters();
      running().stream()
          .filter(machine -> !machine.equals(victim) && machine.isAmong(voters))
          .forEach(others::add);
    }
    return others;
  }

  /** One voter of a pair is cut off during a repair, and the operator can reach only that one. */
  void duringRepair() {
    if (running().size() <= cluster.replicas()) {
      return;
    }
    random.pick(running()).cutPower();
    world.runUntil(() -> followerOfAPair().isPresent(), 20 * SECOND);
    followerOfAPair()
        .ifPresent(
            follower -> {
              world.reached("long outage during a repair");
              Runnable reconnect = cluster.isolate(follower);
              runUnderLoad(2 * SECOND);
              followRunbook(List.of(follower));
              reconnect.run();
            });
  }

  /**
   * A second voter dies during a repair, and the last goes on alone. Once all are back, that one
   * gets its disk from then, while nobody can correct it.
   */
  void diskFromWhenAlone() {
    if (running().size() <= cluster.replicas() || !cluster.isReady() || !cluster.isWhole()) {
      return;
    }
    Machine first = random.pick(running());
    List<Long> dead = requireNonNull(first.process()).ids();
    first.cutPower();
    ReplicaView repair =
        watchFor(
            view -> !Collections.disjoint(view.voters(), dead) && !view.learners().isEmpty(),
            20 * SECOND);
    List<Machine> members = repair == null ? List.of() : runningBesideTheLeaderOf(repair);
    if (repair == null || members.size() != 2) {
      return;
    }
    // The learner is not promoted until it has heard from the other voter.
    Runnable heal = cluster.network().cut(members.getFirst(), members.getLast());
    watchFor(view -> view.group() == repair.group() && view.voters().size() == 2, 5 * SECOND);
    members.getFirst().cutPower();
    heal.run();
    runbook.follow(running());
    ReplicaView left = watchFor(view -> view.voters().size() == 1, 15 * SECOND);
    if (left != null) {
      // After a restart it would ask its learner, so that must go too.
      runningAmong(left.learners()).forEach(Machine::cutPower);
      left = watchFor(view -> view.voters().size() == 1 && view.learners().isEmpty(), 20 * SECOND);
    }
    Machine alone = left == null ? null : runningAmong(left.voters()).getFirst();
    MemoryDisk diskFromThen = alone == null ? null : alone.disk().copy();
    runbook.stop();
    cluster.machines().forEach(Machine::start);
    if (alone == null || diskFromThen == null || !world.runUntil(this::isSound, 60 * SECOND)) {
      return;
    }
    world.reached("a disk from when its voter was alone");
    runUnderLoad(2 * SECOND);
    // A boot note would give the disk away.
    alone.cutPower();
    alone.replaceDisk(diskFromThen);
    Runnable reconnect = cluster.isolate(alone);
    alone.start();
    runUnderLoad(random.between(SECOND, 4 * SECOND));
    reconnect.run();
  }

  private boolean isSound() {
    return cluster.isReady() && cluster.isWhole();
  }

  /** Such a leader's view. It looks every millisecond, since these states are brief. */
  private @Nullable ReplicaView watchFor(Predicate<ReplicaView> test, long nanos) {
    for (long passed = 0; passed < nanos; passed += MILLI) {
      Optional<ReplicaView> found =
          running().stream()
              .flatMap(machine -> machine.replicas().stream())
              .filter(view -> view.serving() && test.test(view))
              .findFirst();
      if (found.isPresent()) {
        return found.get();
      }
      world.runFor(MILLI);
    }
    return null;
  }

  /** Voters first. */
  private List<Machine> runningBesideTheLeaderOf(ReplicaView group) {
    return Stream.of(group.voters(), group.learners())
        .flatMap(ids -> runningAmong(ids).stream())
        .filter(machine -> !machine.isAmong(List.of(group.leader())))
        .toList();
  }

  private List<Machine> runningAmong(List<Long> ids) {
    return running().stream().filter(machine -> machine.isAmong(ids)).toList();
  }

  private void followRunbook(List<Machine> reachable) {
    runbook.follow(reachable);
    world.runFor(6 * SECOND);
    runUnderLoad(3 * SECOND);
    runbook.stop();
  }

  private void runUnderLoad(long nanos) {
    startLoad.accept(nanos);
    world.runFor(nanos);
  }

  private Optional<Machine> followerOfAPair() {
    return running().stream()
        .filter(m -> m.replicas().stream().anyMatch(view -> followsInAPair(view, m)))
        .findFirst();
  }

  private boolean followsInAPair(ReplicaView view, Machine machine) {
    return view.voters().size() == 2
        && machine.isAmong(view.voters())
        && !machine.isAmong(List.of(view.leader()))
        && running().stream().anyMatch(other -> isFitLearner(other, view));
  }

  /** It has heard from both voters, so the leader can promote it without the follower. */
  private static boolean isFitLearner(Machine machine, ReplicaView pair) {
    return machine.isAmong(pair.learners())
        && machine.replicas().stream()
            .anyMatch(v -> v.group() == pair.group() && v.waitsFor() == ReplicaView.Wait.NOTHING);
  }

  private List<Machine> running() {
    return cluster.machines().stream().filter(machine -> machine.process() != null).toList();
  }
}
