package io.tallyhall.simulation;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.simulation.faults.Nemesis;
import io.tallyhall.simulation.load.RandomWorkload;
import io.tallyhall.simulation.load.ScarceWorkspace;
import io.tallyhall.simulation.world.RangeMessages.Kind;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A split workspace is near its limit while its ranges cannot all hear each other. Faults at random
 * times seldom meet the claims that this keeps waiting.
 */
final class Scarcity {
  private static final long SPELL_MS = 4_000;
  private static final long FARTHEST_LINK_MS = 100;
  private static final long MINUTE_MS = 60_000;

  private final World world;
  private final SimulatedCluster cluster;
  private final Nemesis nemesis;
  private final ProgressWatch progress;
  private final RandomWorkload workload;
  private final SeededRandom random;

  Scarcity(
      World world,
      SimulatedCluster cluster,
      Nemesis nemesis,
      ProgressWatch progress,
      RandomWorkload workload) {
    this.world = world;
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.progress = progress;
    this.workload = workload;
    this.random = world.newRandom();
  }

  /** On a healed cluster, which it leaves healed. */
  void run() {
    run("overrun", this::overrunHolds);
    run("ending", this::endThePeriod);
    run("deposed", this::deposeAHolder);
    run("far", this::expireFarApart);
  }

  private void run(String name, Consumer<ScarceWorkspace> spell) {
    world.reached("scarce limit: " + name);
    ScarceWorkspace workspace = workload.addScarceWorkspace(name);
    spell.accept(workspace);
    progress.demand("ending the calls of " + name, workload::isIdle);
    workload.settleKeys();
    progress.demand("settling the keys of " + name, workload::isIdle);
    workspace.audit();
    progress.demand("reading the usage of " + name, workload::isIdle);
  }

  /** More commits wait for a new home's first census than a leader works on at once. */
  private void overrunHolds(ScarceWorkspace workspace) {
    prepare(workspace, MINUTE_MS, () -> workspace.overrunHolds(SPELL_MS));
    world.runFor(400 * MILLI);
    nemesis.changeLeaders();
    loseForASpell(random.chance(0.5) ? Kind.REPORT : Kind.NOTICE);
  }

  /** Censuses go on while the period's last claims are pending. */
  private void endThePeriod(ScarceWorkspace workspace) {
    prepare(workspace, random.between(1_500, 2_500), workspace::spendMost);
    workspace.chargeAndRead(SPELL_MS);
    loseForASpell(Kind.CLAIMS);
  }

  /** A leader tells a verdict that it can no longer log, and its successor cannot ask again. */
  private void deposeAHolder(ScarceWorkspace workspace) {
    prepare(workspace, MINUTE_MS, workspace::holdMost);
    workspace.reserveAndRead(SPELL_MS);
    Runnable end = nemesis.muteAtTheNextVerdict();
    world.runFor(SPELL_MS * MILLI);
    end.run();
  }

  /** Home hears of each expiry long after it, and of one holder's perhaps not at all for a time. */
  private void expireFarApart(ScarceWorkspace workspace) {
    prepare(workspace, MINUTE_MS, workspace::holdMost);
    workspace.abandonHolds(2 * SPELL_MS);
    world.runFor(random.between(0, SECOND));
    long delayMs = random.scaleBetween(10, 1_500);
    world.trace(() -> "FAULT messages between ranges take " + delayMs + " ms");
    Runnable endDelay = cluster.rangeMessages().delay(delayMs * MILLI);
    long linkMs = Math.min(delayMs, FARTHEST_LINK_MS);
    List<Runnable> links =
        cluster.machines().stream()
            .map(machine -> cluster.network().delay(machine, random.between(0, linkMs) * MILLI, 0))
            .toList();
    world.runFor(SPELL_MS / 2 * MILLI);
    if (random.chance(0.5)) {
      loseForASpell(Kind.CLAIMS);
    } else {
      world.runFor(SPELL_MS * MILLI);
    }
    links.forEach(Runnable::run);
    endDelay.run();
  }

  private void prepare(ScarceWorkspace workspace, long periodEndsInMs, Runnable takeMost) {
    workspace.putLimit(periodEndsInMs);
    progress.demand("putting the limit of " + workspace.name, workload::isIdle);
    nemesis.splitInTwo(workspace.name);
    world.runFor(SECOND);
    takeMost.run();
    world.runFor(100 * MILLI);
  }

  private void loseForASpell(Kind kind) {
    world.trace(() -> "FAULT every " + kind + " message is lost");
    Runnable end = cluster.rangeMessages().lose(Set.of(kind));
    world.runFor(SPELL_MS * MILLI);
    end.run();
  }
}
