package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.MILLI;

import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.time.Duration;
import java.util.List;

/**
 * Makes one machine's clocks wrong, since most clocks are the time, and others' briefly. Each
 * method returns the end.
 */
final class WrongClocks {
  private static final long TWO_DAYS_MS = Duration.ofDays(2).toMillis();
  private static final long GAIN_EVERY_MS = 20;

  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final Machine machine;
  private final boolean jumpsAnyClock;
  private boolean joinerMayBeWrong;
  private int fastSpell;
  private boolean fast;

  WrongClocks(World world, SimulatedCluster cluster, Machine machine, List<Fault> faults) {
    this.world = world;
    this.cluster = cluster;
    this.random = world.newRandom();
    this.machine = machine;
    this.joinerMayBeWrong = faults.stream().noneMatch(Fault::spoilsOneClock);
    // Two clocks that are equally ahead when every node starts look like that much downtime.
    this.jumpsAnyClock =
        faults.stream().filter(Fault::spoilsOneClock).allMatch(Fault.CLOCK_JUMP::equals)
            && random.chance(0.5)
            && !faults.contains(Fault.POWER_CUT_EVERYWHERE);
  }

  /** The time of day may stay wrong for good. In some runs another machine's jumps too, briefly. */
  Runnable jump() {
    machine.setClockJump(anyError());
    Runnable end = random.chance(0.3) ? () -> {} : () -> machine.setClockJump(0);
    Machine other = random.pick(cluster.machines());
    if (!jumpsAnyClock || other.equals(machine)) {
      return end;
    }
    world.reached("any clock may jump");
    long error = anyError();
    other.setClockJump(error);
    if (Math.abs(error) == TWO_DAYS_MS) {
      // Nodes that start with equally wrong clocks cannot tell that from downtime.
      long hours = 1L + cluster.machines().indexOf(other);
      other.moveClockOnceTimeIsLost(Long.signum(error) * Duration.ofHours(hours).toMillis());
    }
    return () -> {
      other.setClockJump(0);
      end.run();
    };
  }

  Runnable leap() {
    machine.leap(random.chance(0.5) ? TWO_DAYS_MS : random.scaleBetween(100, TWO_DAYS_MS));
    return () -> machine.setClockJump(0);
  }

  /** By 5% to 20%. */
  Runnable runFast() {
    if (!fast) {
      fast = true;
      gain(random.between(1, 4), ++fastSpell);
    }
    return () -> {
      fast = false;
      machine.setClockJump(0);
    };
  }

  /** One machine in a run joins with a wrong time of day, unless another clock may be wrong. */
  Runnable whileGrowing(Runnable grow) {
    int before = cluster.machines().size();
    grow.run();
    if (!joinerMayBeWrong || cluster.machines().size() == before || random.chance(0.3)) {
      return () -> {};
    }
    joinerMayBeWrong = false;
    world.reached("joined with a wrong clock");
    Machine joiner = cluster.machines().getLast();
    joiner.setClockJump(anyError());
    return () -> joiner.setClockJump(0);
  }

  private void gain(long millis, int spell) {
    if (fast && spell == fastSpell) {
      machine.leap(millis);
      world.after(GAIN_EVERY_MS * MILLI, () -> gain(millis, spell));
    }
  }

  private long anyError() {
    long millis = random.chance(0.5) ? TWO_DAYS_MS : random.scaleBetween(100, TWO_DAYS_MS);
    return random.chance(0.7) ? millis : -millis;
  }
}
