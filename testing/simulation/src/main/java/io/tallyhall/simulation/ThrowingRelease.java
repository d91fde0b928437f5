package io.tallyhall.simulation;

import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.stream.Collectors.toSet;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.replication.ReplicaStop;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.simulation.faults.Nemesis;
import io.tallyhall.simulation.load.RandomWorkload;
import io.tallyhall.simulation.watch.ReplicaWatch;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The nodes run a release with a bug: in their leaders, in one node's ledger, or in every one. */
final class ThrowingRelease {
  private static final int KEYS = 120;
  private static final int PROBES_PER_WORKSPACE = 6;

  private final World world;
  private final SimulatedCluster cluster;
  private final ReplicaWatch watch;
  private final Nemesis nemesis;
  private final ProgressWatch progress;
  private final RandomWorkload workload;
  private final Backups backups;
  private final SeededRandom random;

  ThrowingRelease(
      World world,
      SimulatedCluster cluster,
      ReplicaWatch watch,
      Nemesis nemesis,
      ProgressWatch progress,
      RandomWorkload workload,
      Backups backups) {
    this.world = world;
    this.cluster = cluster;
    this.watch = watch;
    this.nemesis = nemesis;
    this.progress = progress;
    this.workload = workload;
    this.backups = backups;
    this.random = world.newRandom();
  }

  /** On a healed cluster. Afterwards no node is faulty, and the calls have yet to be audited. */
  void run() {
    switch (random.pickInt(0, 1, 2)) {
      case 0 -> throwInLeaders();
      case 1 -> throwOnOneNode();
      default -> throwEverywhere();
    }
  }

  private void throwInLeaders() {
    Runnable mend = cluster.release().plantInLeaders(random, 1.0 / random.scaleBetween(5, 300));
    runLoadAmidFaults();
    mend.run();
  }

  private void throwOnOneNode() {
    Machine faulty = random.pick(cluster.machinesInService());
    cluster.release().plantInApply(random.scaleBetween(1, KEYS), faulty::equals);
    runLoadAmidFaults();
    cluster.release().endPlanting();
    // A node that has just started stops a replica as it replays, and shows its replicas later.
    progress.demand(
        "showing the replica that stopped",
        () -> faulty.stops().isEmpty() || !faulty.replicas().isEmpty());
    if (faulty.replicas().stream().anyMatch(view -> view.voters().size() < 3)) {
      mend(faulty);
    }
    progress.demand("rebuilding the replica that stopped", () -> faulty.stops().isEmpty());
    cluster.release().mend(faulty);
  }

  private void throwEverywhere() {
    cluster.release().plantInApply(random.scaleBetween(1, KEYS), _ -> true);
    runLoadAmidFaults();
    if (cluster.release().endPlanting()) {
      demandThatOtherRangesGoOn();
      if (random.chance(0.5)) {
        nemesis.restartEverything();
        demandThatOtherRangesGoOn();
      }
      backups.runOnceHealed(this::isAsReadyAsItCanBe);
      if (stoppedGroups().size() != 1) {
        throw new Violation("containment", "one entry has stopped " + stoppedGroups());
      }
      world.reached("a stopped range was mended");
    }
    for (Machine machine : cluster.machines()) {
      mend(machine);
      world.runFor(random.between(0, 2 * SECOND));
    }
  }

  private void runLoadAmidFaults() {
    long duration = random.between(2 * SECOND, 6 * SECOND);
    nemesis.start(random.chance(0.3) ? 0 : (int) random.scaleBetween(1, 12), duration);
    workload.start(KEYS, duration);
    world.runFor(duration);
    workload.stop();
    nemesis.heal();
  }

  private void demandThatOtherRangesGoOn() {
    progress.demand("stopping the range", () -> !stoppedGroups().isEmpty());
    var undecided = workload.voidNewKeys(PROBES_PER_WORKSPACE);
    progress.demand(
        "deciding beside a stopped range",
        () -> {
          List<Bounds> waiting = waitingBounds();
          return undecided.get().stream()
              .map(this::whatItNeeds)
              .allMatch(needed -> waiting.stream().anyMatch(needed::overlaps));
        });
    // A node on a new disk is ready only once each replica of the old one has been rebuilt.
    if (cluster.goneIdentities().isEmpty()) {
      // The operator may yet empty a disk, if it is from before an adoption.
      progress.demand(
          "getting ready beside a stopped range",
          () -> cluster.machinesInService().stream().allMatch(this::isAsReadyAsItCanBe));
    }
  }

  /** A recount after a vouch takes all of a split workspace's ranges, until it has ended. */
  private Bounds whatItNeeds(Position key) {
    Bounds workspace = Bounds.ofWorkspace(key);
    return cluster.vouches().mayHaveMarked(workspace) && watch.isFenced(key)
        ? workspace
        : new Bounds(key, key);
  }

  private boolean isAsReadyAsItCanBe(Machine machine) {
    return machine.isReady() || inheritsAWaitingRange(machine);
  }

  /** The stopped range's, and those of a neighbour that it was about to absorb. */
  private Stream<ReplicaView> waitingViews() {
    Set<Long> stopped = stoppedGroups();
    return views()
        .filter(
            view ->
                stopped.contains(view.group())
                    || (view.seal() != null && stopped.contains(view.seal().into())));
  }

  private List<Bounds> waitingBounds() {
    return waitingViews().map(ReplicaView::bounds).filter(Objects::nonNull).toList();
  }

  /** Such a range cannot replace the replica of the machine's earlier disk until it is mended. */
  private boolean inheritsAWaitingRange(Machine machine) {
    return waitingViews()
        .flatMap(view -> Stream.concat(view.voters().stream(), view.learners().stream()))
        .anyMatch(machine.formerIdentities()::contains);
  }

  private Stream<ReplicaView> views() {
    return cluster.machines().stream().flatMap(machine -> machine.replicas().stream());
  }

  private Set<Long> stoppedGroups() {
    return cluster.machines().stream()
        .flatMap(machine -> machine.stops().stream())
        .map(ReplicaStop::group)
        .collect(toSet());
  }

  private void mend(Machine machine) {
    cluster.release().mend(machine);
    if (!machine.stops().isEmpty()) {
      world.trace(() -> machine.name() + " restarts on a mended release");
      machine.kill();
      machine.start();
    }
  }
}
