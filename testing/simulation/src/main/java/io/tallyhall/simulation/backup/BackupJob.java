package io.tallyhall.simulation.backup;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.cli.backup.Backup;
import io.tallyhall.cli.backup.BackupRounds;
import io.tallyhall.cli.backup.BackupSummary;
import io.tallyhall.cli.backup.ClusterAccess;
import io.tallyhall.cli.backup.Share;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.simulation.world.Alarm;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.SimulatedProcess;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Backs one cluster up into one folder, again and again, from a machine with faults of its own. */
public final class BackupJob {
  private static final int MOST_RUNS_IN_A_ROUND = 4;
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final long RIGHT_WITHIN_MS = 50;

  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;

  /** One for each part. */
  private final List<MemoryDisk> folders = new ArrayList<>();

  private long beganAt = SavedBackup.NO_EARLIER_BACKUP;
  private long earlierBeganAt = SavedBackup.NO_EARLIER_BACKUP;
  private List<BackupSummary.Salvaged> salvaged = List.of();
  private int adoptionsBeforeFolder;
  private String failure = "";

  public BackupJob(World world, SimulatedCluster cluster) {
    this.world = world;
    this.cluster = cluster;
    this.random = world.newRandom();
    divideInto(1);
  }

  /** Before the first run. A run that fails may then have finished only some of the parts. */
  public void divideInto(int parts) {
    while (folders.size() < parts) {
      folders.add(new MemoryDisk(random.random().split()));
    }
  }

  /**
   * Runs the world for that long, with some backups. One that is under way at the end is killed.
   */
  public void runAmidFaults(long nanos, Consumer<SavedBackup> afterEach) {
    Alarm end = new Alarm(world, nanos);
    for (long left = random.between(1, MOST_RUNS_IN_A_ROUND); left > 0; left--) {
      new Alarm(world, random.between(0, nanos / left)).await(end::hasRung);
      if (!end.hasRung()) {
        SimulatedAccess access = new SimulatedAccess(world, cluster).killedAt(end);
        if (random.chance(0.3)) {
          // As with many keys to copy, the ranges' images then lie seconds apart.
          Runnable stall = () -> new Alarm(world, random.between(0, nanos / 2)).await(end::hasRung);
          access.interruptedBy(stall, random.scaleBetween(10, 200));
        }
        runUnreliably(access);
        save().ifPresent(afterEach);
      }
    }
    end.await(() -> false);
  }

  /** A run that may be killed, lose its power, fill its disk or find a damaged file. */
  public void runUnreliably(SimulatedAccess access) {
    access.waitingFor(random.scaleBetween(30 * MILLI, 3 * SECOND));
    MemoryDisk folder = folders.get((int) (world.nanos() / MILLI % folders.size()));
    if (random.chance(0.1)) {
      access.killedAtCall(random.scaleBetween(1, 100));
    } else if (random.chance(0.1)) {
      folder.crashAfter(random.scaleBetween(1, 200));
    } else if (random.chance(0.05)) {
      folder.setCapacity(folder.usedBytes() + random.scaleBetween(1, 10_000));
    } else if (holdsABackup() && random.chance(0.05)) {
      rot(folder);
    }
    run(access, false);
  }

  /**
   * A node that has just started has only its own clock to go by, for a few milliseconds that
   * random faults seldom hit. Does nothing if a clock is wrong already, since only one may be.
   */
  public void runAsAClockGoesWrong() {
    if (cluster.machinesInService().stream().allMatch(this::showsTheTime)) {
      List<Machine> machines = cluster.machinesInService();
      // The command asks the nodes in this order.
      Machine machine = random.chance(0.5) ? machines.getFirst() : random.pick(machines);
      world.trace(() -> "FAULT " + machine.name() + " restarts with a wrong clock");
      world.reached("backup began as a node came up with a wrong clock");
      machine.kill();
      machine.setClockJump(Duration.ofDays(random.pickInt(2, 2, 30, -2)).toMillis());
      machine.start();
      run(new SimulatedAccess(world, cluster).killedAt(new Alarm(world, 3 * SECOND)), false);
      machine.setClockJump(0);
    }
  }

  /** Returns whether it finished. */
  public boolean run() {
    return run(new SimulatedAccess(world, cluster), false);
  }

  /** Into the folder, or an empty one. Returns whether it finished. */
  public boolean salvage() {
    if (!holdsABackup() || random.chance(0.3)) {
      takeEmptyFolder();
    }
    return run(new SimulatedAccess(world, cluster), true);
  }

  /** The folder as it is now; empty unless it must hold a backup. */
  public Optional<SavedBackup> save() {
    return holdsABackup()
        ? Optional.of(
            new SavedBackup(
                folders.stream().map(MemoryDisk::copy).toList(),
                beganAt,
                earlierBeganAt,
                world.stamp(),
                salvaged,
                salvaged.isEmpty() ? List.of() : SavedPart.readAll(folders.getFirst().copy())))
        : Optional.empty();
  }

  /** An adoption makes another cluster, whose first run takes an empty folder. */
  public boolean holdsOneOfThisCluster() {
    return holdsABackup() && adoptionsBeforeFolder == cluster.adoptions();
  }

  /** Why the last run did not finish, if it did not. */
  public String failure() {
    return failure;
  }

  private boolean holdsABackup() {
    return beganAt != SavedBackup.NO_EARLIER_BACKUP;
  }

  private boolean showsTheTime(Machine machine) {
    SimulatedProcess process = machine.process();
    return process != null
        && Math.abs(process.wallMillis() - world.epochMillis()) < RIGHT_WITHIN_MS;
  }

  private void takeEmptyFolder() {
    folders.replaceAll(_ -> new MemoryDisk(random.random().split()));
    beganAt = SavedBackup.NO_EARLIER_BACKUP;
    adoptionsBeforeFolder = cluster.adoptions();
  }

  private void rot(MemoryDisk folder) {
    folder.rot(random.chance(0.3) ? "backup" : "");
    beganAt = SavedBackup.NO_EARLIER_BACKUP;
    world.reached("backup found a damaged file");
  }

  private boolean run(SimulatedAccess access, boolean salvage) {
    if (adoptionsBeforeFolder != cluster.adoptions()) {
      takeEmptyFolder();
    }
    long start = world.stamp();
    var options =
        new Backup.Options(random.scaleBetween(4 << 20, 256 << 20), salvage, start % 3 * HOUR_MS);
    // Rounds mend a damaged file only with their next proof.
    int rounds = salvage || !holdsABackup() ? 0 : (int) Math.max(0, start / 3 % 6 - 2);
    String later = rounds == 0 ? "backup (later run)" : "backup (quick rounds)";
    Optional<Backup.Result> result =
        access.run(
            salvage ? "salvage" : holdsABackup() ? later : "backup",
            nodes -> takeEachPart(nodes, options, rounds));
    failure = access.failure();
    folders.forEach(random.chance(0.5) ? MemoryDisk::powerCut : MemoryDisk::kill);
    folders.forEach(folder -> folder.setCapacity(Long.MAX_VALUE));
    if (result.filter(it -> it.stretchesBehind() > 0).isPresent()) {
      // Those still have all that they had, which the next restore checks.
      world.reached("a round left a range behind");
      return false;
    } else if (result.isPresent()) {
      earlierBeganAt = beganAt;
      beganAt = start;
      salvaged = result.get().backup().salvaged();
      salvaged.forEach(stretch -> world.reached("salvage took " + stretch.source()));
    }
    return result.isPresent();
  }

  /**
   * Returns the result of a part that lags, or else of the last. With no {@code rounds} it is one
   * proved run.
   */
  private Backup.Result takeEachPart(ClusterAccess nodes, Backup.Options all, int rounds)
      throws IOException {
    List<Backup.Result> results = new ArrayList<>();
    for (Share share : new Share(1, folders.size()).all()) {
      MemoryDisk folder = folders.get(share.number() - 1);
      var options = new Backup.Options(all.bytesPerSecond(), all.salvage(), all.keepMs(), share);
      Consumer<String> out = line -> world.trace(() -> line);
      results.add(
          rounds == 0
              ? Backup.take(nodes, folder, options, random.random().split(), out)
              : takeRounds(
                  nodes,
                  new BackupRounds(folder, options, 0, random.random().split(), out),
                  rounds));
    }
    if (results.size() > 1) {
      world.reached("backup in parts");
    }
    return results.stream()
        .filter(it -> it.stretchesBehind() > 0)
        .findFirst()
        .orElse(results.getLast());
  }

  /** A proof of the first round ends just before the last. */
  private Backup.Result takeRounds(ClusterAccess nodes, BackupRounds rounds, int count)
      throws IOException {
    Backup.Result result = rounds.take(nodes);
    Optional<BackupRounds.Proof> proof = rounds.dueProof();
    for (int round = 2; round <= count; round++) {
      long missed = round == count && proof.isPresent() ? proof.get().run(nodes) : 0;
      if (missed > 0) {
        throw new Violation("backup", "quick rounds have missed " + missed + " keys");
      }
      result = rounds.take(nodes);
    }
    return result;
  }
}
