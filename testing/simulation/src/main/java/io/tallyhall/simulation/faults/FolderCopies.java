package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.SimulatedNetwork;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Data folders that are started at other addresses, or at another time. Each fault runs the world
 * itself, on a whole cluster and with no other fault.
 */
final class FolderCopies {
  /** By then a copy has given up waiting for its seeds, and a stopped holder has been replaced. */
  private static final long TAKEOVER = 15 * SECOND;

  /** A copy that is kept out must stay so for longer than any of its waits. */
  private static final long LONG_WAIT = 45 * SECOND;

  /** A returning node learns within this that its copy has taken its place. */
  private static final long RETURN_RACE = 3 * SECOND;

  private static final double CHANCE = 0.25;

  private final World world;
  private final SimulatedCluster cluster;
  private final SimulatedOperator operator;
  private final SeededRandom random;
  private LongConsumer startLoad = _ -> {};
  private List<Machine> running = List.of();

  FolderCopies(World world, SimulatedCluster cluster, SimulatedOperator operator) {
    this.operator = operator;
    this.world = world;
    this.cluster = cluster;
    this.random = world.newRandom();
  }

  /** Says whether it ran one. {@code load} sends requests for that many nanoseconds. */
  boolean runOneOf(List<Fault> faults, Machine victim, LongConsumer load) {
    startLoad = load;
    // The copy of a machine that is switched off meanwhile would be one more old disk.
    boolean mayCopy =
        faults.contains(Fault.COPIED_FOLDERS)
            && world.runUntil(() -> !operator.isRetiring(), LONG_WAIT);
    running = cluster.machinesInService();
    if (!cluster.isReady()) {
      return false;
    }
    boolean copies = mayCopy && running.size() >= cluster.replicas() && running.contains(victim);
    if (faults.contains(Fault.JOIN) && cluster.isSingle()) {
      applyToASingleCluster();
    } else if (copies && random.chance(CHANCE)) {
      new TrialCopy(world, cluster, load, victim).run();
    } else if (copies && random.chance(CHANCE)) {
      if (running.size() > 2 && random.chance(CHANCE)) {
        startCopiesBehindAPartition(victim);
      } else {
        startCopies(victim);
      }
    } else if (faults.contains(Fault.NEW_ADDRESSES) && random.chance(CHANCE)) {
      moveMachines();
    } else if (copies && running.size() > 2 && random.chance(2 * CHANCE)) {
      new Twins(world, cluster, random, this::runUnderLoad).cloneAndDivide(victim);
    } else if (copies && random.chance(CHANCE)) {
      startCopyOutOfItsOriginalsReach(victim);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Copies of one, some or all folders run beside the cluster, which they can reach. Only the
   * victim may be down as they start, since its copy is then the same as an old disk that moved.
   */
  private void startCopies(Machine victim) {
    world.reached("copies started beside the cluster");
    List<Machine> originals = new ArrayList<>(random.some(running, random.pickInt(0, 1, 2) / 2.0));
    if (!originals.contains(victim)) {
      originals.add(victim);
    }
    Map<Machine, Machine> copies = new LinkedHashMap<>();
    originals.forEach(original -> copies.put(original, cluster.copyOf(original)));
    if (random.chance(0.7)) {
      List<String> seeds = copies.values().stream().map(copy -> copy.settings().peer()).toList();
      copies.values().forEach(copy -> copy.setSeeds(seeds));
    }
    runUnderLoad(random.between(0, 2 * SECOND));
    boolean down = random.chance(0.4);
    if (down) {
      victim.kill();
    }
    copies.values().forEach(copy -> world.after(random.between(0, SECOND), copy::start));
    runUnderLoad(random.between(3 * SECOND, TAKEOVER));
    Machine replaceable = down ? victim : null;
    startAgain(victim, replaceable);
    restartBesideItsCopy(random.pick(originals), copies, replaceable);
    copies.forEach(
        (original, copy) -> {
          if (copy.isReady() && !(down && original.equals(victim))) {
            throw new Violation("identity", copy.name() + " has displaced its original");
          }
          world.reached(copy.isReady() ? "a copy took a stopped node's place" : "a copy kept out");
          copy.kill();
          copy.dismiss();
        });
  }

  /** Some or all machines stop, and come back at new addresses with new seeds. */
  private void moveMachines() {
    List<Machine> moving = random.some(running, random.chance(0.5) ? 1 : 0.4);
    world.reached(moving.size() == running.size() ? "every node moved" : "some nodes moved");
    runUnderLoad(random.between(0, 2 * SECOND));
    boolean leavesEveryMajority = leavesEveryMajority(moving.size());
    moving.forEach(Machine::kill);
    boolean refusing = random.chance(0.7);
    cluster.move(moving, refusing);
    moving.forEach(machine -> world.after(random.between(0, SECOND), machine::start));
    runUnderLoad(TAKEOVER);
    if (leavesEveryMajority) {
      world.reached("a minority had to move unaided");
    } else if (moving.stream().anyMatch(machine -> advises(machine, "tallyhall adopt"))) {
      adoptAll();
    } else {
      for (Machine machine : moving) {
        // Only a node that asks for it, since a vouch also ends other waits.
        if (advises(machine, "tallyhall vouch")) {
          world.reached("a move needed a vouch");
          machine.replicas().forEach(replica -> cluster.vouches().noteOneFor(replica.group()));
          operator.ask(machine, new AdminRequest.Vouch(machine.name()), _ -> {});
        }
      }
    }
  }

  private void adoptAll() {
    world.reached("a move needed an adoption");
    cluster.stopAndAdopt();
    running.forEach(machine -> world.after(random.between(0, SECOND), machine::start));
    runUnderLoad(TAKEOVER);
  }

  private boolean leavesEveryMajority(int moving) {
    return cluster.isReady()
        && cluster.isWhole()
        && running.stream()
            .flatMap(machine -> machine.replicas().stream())
            .allMatch(replica -> 2 * moving < replica.voters().size());
  }

  private boolean advises(Machine machine, String command) {
    List<AdminReply> replies = new ArrayList<>();
    operator.ask(machine, new AdminRequest.ReadStatus(), replies::add);
    world.runUntil(() -> !replies.isEmpty(), SECOND);
    return replies.stream()
        .anyMatch(
            reply -> reply instanceof AdminReply.Failed why && why.message().contains(command));
  }

  /** Copies of a majority start on the far side of a partition, where their originals seem dead. */
  private void startCopiesBehindAPartition(Machine victim) {
    world.reached("copies started beside cut-off originals");
    List<Machine> originals = running.stream().filter(machine -> !machine.equals(victim)).toList();
    List<Machine> copies = originals.stream().map(cluster::copyOf).toList();
    List<Runnable> heal = new ArrayList<>();
    SimulatedNetwork network = cluster.network();
    List<BiFunction<Machine, Machine, Runnable>> cuts =
        List.of(network::cut, network::cutAtAFirewall);
    BiFunction<Machine, Machine, Runnable> cut = random.pick(cuts);
    for (Machine original : originals) {
      for (Machine far : Stream.concat(copies.stream(), Stream.of(victim)).toList()) {
        heal.add(cut.apply(original, far));
        heal.add(cut.apply(far, original));
      }
    }
    demandThatCopiesKeepOut(copies);
    heal.forEach(Runnable::run);
  }

  /** The copy cannot find its original, so the peers, who hear both, must refuse it. */
  private void startCopyOutOfItsOriginalsReach(Machine original) {
    world.reached("a copy started out of its original's reach");
    Machine copy = cluster.copyOf(original);
    cluster.network().cut(copy, original);
    cluster.network().cut(original, copy);
    demandThatCopiesKeepOut(List.of(copy));
  }

  private void demandThatCopiesKeepOut(List<Machine> copies) {
    copies.forEach(Machine::start);
    world.runFor(LONG_WAIT);
    runUnderLoad(2 * SECOND);
    for (Machine copy : copies) {
      if (copy.isReady()) {
        throw new Violation("identity", copy.name() + " has displaced its cut-off original");
      }
      copy.kill();
      copy.dismiss();
    }
  }

  /** If it grew, the founder's disk from now would later go on as if it had not. */
  private void applyToASingleCluster() {
    world.reached("a node applied to a single cluster");
    Machine applicant = cluster.addApplicant();
    applicant.start();
    runUnderLoad(5 * SECOND);
    if (applicant.isReady()) {
      throw new Violation("identity", "a single cluster has admitted " + applicant.name());
    }
    applicant.kill();
    applicant.dismiss();
  }

  /** A copy that has seen its original must not slip in later, even after a restart of its own. */
  private void restartBesideItsCopy(
      Machine original, Map<Machine, Machine> copies, @Nullable Machine replaceable) {
    runUnderLoad(2 * SECOND);
    if (random.chance(0.6) && copies.values().stream().noneMatch(Machine::isReady)) {
      original.kill();
      copies.values().forEach(Machine::kill);
      copies.values().forEach(Machine::start);
      runUnderLoad(random.between(SECOND, TAKEOVER));
      startAgain(original, replaceable);
    }
  }

  /** Only a machine that was down as its copy started may find its place taken. */
  private void startAgain(Machine original, @Nullable Machine replaceable) {
    original.setReplaceable(original.equals(replaceable));
    world.after(RETURN_RACE, () -> original.setReplaceable(false));
    original.start();
  }

  private void runUnderLoad(long nanos) {
    startLoad.accept(Math.max(1, nanos));
    world.runFor(nanos);
  }
}
