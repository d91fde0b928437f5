package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;

import java.util.function.BooleanSupplier;

/** Rings once the world has run for some time. Leaps of time do not count. */
public final class Alarm {
  private final World world;
  private boolean rung;

  public Alarm(World world, long nanos) {
    this.world = world;
    world.after(nanos, () -> rung = true);
  }

  public boolean hasRung() {
    return rung;
  }

  /** Runs the world, a millisecond at a time, until this rings or the condition holds. */
  public void await(BooleanSupplier sooner) {
    while (!rung && !sooner.getAsBoolean()) {
      world.runFor(MILLI);
    }
  }
}
