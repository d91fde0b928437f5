package io.tallyhall.platform.fake;

import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Network;
import io.tallyhall.platform.Timers;
import io.tallyhall.platform.inmemory.ManualClock;
import io.tallyhall.platform.inmemory.ManualWorkers;
import java.util.SplittableRandom;

/** One seeded machine for unit tests. The disk and clock outlive its processes. */
public final class FakeMachine {
  private final SplittableRandom random;
  private final ManualClock clock = new ManualClock();
  private final MemoryDisk disk;
  private final MemoryNotes notes = new MemoryNotes();
  private FailingReads.Plan failingReads = FailingReads.Plan.NONE;
  private ManualWorkers workers = new ManualWorkers();
  private Timers timers = new Timers(clock);

  public FakeMachine(long seed) {
    random = new SplittableRandom(seed);
    disk = new MemoryDisk(random.split());
  }

  /** The current process's world, with a network that loses everything. */
  public Environment environment() {
    return environment((_, _, _) -> {});
  }

  public Environment environment(Network network) {
    var failing = new FailingReads(disk, (name, at, bytes) -> failingReads.fails(name, at, bytes));
    return new Environment(clock, timers, random, network, failing, workers)
        .withBootNotes(notes.at("its one place"));
  }

  /** Takes effect at once, in every {@link #environment}. */
  public void failReads(FailingReads.Plan plan) {
    failingReads = plan;
  }

  public ManualClock clock() {
    return clock;
  }

  public MemoryDisk disk() {
    return disk;
  }

  public ManualWorkers workers() {
    return workers;
  }

  /** Moves the clock in one step, then runs due timers and all jobs. */
  public void advanceMillis(long millis) {
    clock.advanceMillis(millis);
    timers.runDue();
    workers.runAll();
  }

  /** Ends the process, with its jobs and timers. Unsynced writes and the boot note stay. */
  public void killLeavingItsNote() {
    disk.kill();
    workers = new ManualWorkers();
    timers = new Timers(clock);
  }

  /** The same where no boot notes are kept. */
  public void kill() {
    killLeavingItsNote();
    notes.reboot();
  }

  public void powerCut() {
    kill();
    disk.powerCut();
  }
}
