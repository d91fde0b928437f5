package io.tallyhall.simulation.world;

import io.tallyhall.platform.Faults;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Makes the nodes' code throw, as a release with a bug would. Nodes outlive no other exception. */
public final class FaultyRelease implements Faults {
  private static final class Bug extends RuntimeException {
    private static final long serialVersionUID = 1;

    Bug() {
      super("planted by the simulation", null, false, false);
    }
  }

  /** A command of a range's step, or a split or merge, which has one. */
  private record Place(String lineage, int step, int command) {}

  private final World world;
  private Predicate<Machine> faulty = _ -> false;
  private long commandsUntilBug = -1;
  private @Nullable Place bug;
  private @Nullable SeededRandom ofLeaders;
  private double leadersChance;

  FaultyRelease(World world) {
    this.world = world;
  }

  /** On those machines, the ledger throws at one command for as long as they are not mended. */
  public void plantInApply(long afterCommands, Predicate<Machine> machines) {
    commandsUntilBug = afterCommands;
    faulty = machines;
    bug = null;
  }

  /** Returns whether the bug has found its command. If not, it never will. */
  public boolean endPlanting() {
    commandsUntilBug = -1;
    return bug != null;
  }

  /** Takes effect at once. A replica that has stopped still needs a restart or a snapshot. */
  public void mend(Machine machine) {
    faulty = faulty.and(other -> !other.equals(machine));
  }

  /** Until the action returned is run, that share of the leaders' calls into the test throw. */
  public Runnable plantInLeaders(SeededRandom random, double chance) {
    ofLeaders = random;
    leadersChance = chance;
    return () -> ofLeaders = null;
  }

  /**
   * A command has changed the ledger, and its entry has yet to end.
   *
   * @param isNew no replica has come through this step
   */
  public void commandApplied(Machine host, String lineage, int step, int command, boolean isNew) {
    if (host.isFromATrial()) {
      return;
    }
    if (isNew && commandsUntilBug >= 0 && commandsUntilBug-- == 0) {
      bug = new Place(lineage, step, command);
      world.trace(() -> "FAULT the release throws at " + bug);
    }
    if (bug != null && bug.equals(new Place(lineage, step, command)) && faulty.test(host)) {
      world.reached("apply threw");
      throw new Bug();
    }
  }

  /** From within a leader's code. */
  public void leaderCalled() {
    if (ofLeaders != null && ofLeaders.chance(leadersChance)) {
      world.reached("a leader's code threw");
      throw new Bug();
    }
  }

  @Override
  public void contain(String effect, Throwable cause) {
    if (!(cause instanceof Bug)) {
      Faults.FATAL.contain(effect, cause);
    }
    world.trace(() -> effect);
  }
}
