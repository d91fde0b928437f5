package io.tallyhall.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** All that a node's logic may touch of the world: real in production, seeded in simulation. */
public record Environment(
    Clock clock,
    Timers timers,
    RandomGenerator random,
    Network network,
    Disk disk,
    Workers workers,
    Memory memory,
    Zones zones,
    BootNote.Shelf bootNotes,
    AlertReceiver alerts,
    Faults faults) {
  public Environment(
      Clock clock,
      Timers timers,
      RandomGenerator random,
      Network network,
      Disk disk,
      Workers workers) {
    this(
        clock,
        timers,
        random,
        network,
        disk,
        workers,
        Memory.PLAIN,
        Zones.UTC_ONLY,
        BootNote.Shelf.NONE,
        AlertReceiver.NONE,
        Faults.FATAL);
  }

  /**
   * As {@link Workers#submit}, for a job that runs a range's code. If that throws, and the node
   * goes on, the job has failed.
   *
   * @param effect see {@link Faults#contain}
   */
  public <T> void submitContained(
      Workers.Lane lane,
      String effect,
      Workers.Job<T> job,
      Consumer<T> done,
      Consumer<IOException> failed) {
    Workers.Job<Runnable> contained =
        () -> {
          try {
            T result = job.run();
            return () -> done.accept(result);
          } catch (UncheckedIOException e) {
            throw e.getCause();
          } catch (RuntimeException | AssertionError | StackOverflowError e) {
            return () -> {
              faults.contain(effect, e);
              failed.accept(new Faults.Contained(e));
            };
          }
        };
    workers.submit(lane, contained, Runnable::run, failed);
  }

  public Environment withWorkers(Workers other) {
    return new Environment(
        clock, timers, random, network, disk, other, memory, zones, bootNotes, alerts, faults);
  }

  public Environment withZones(Zones table) {
    return new Environment(
        clock, timers, random, network, disk, workers, memory, table, bootNotes, alerts, faults);
  }

  public Environment withBootNotes(BootNote.Shelf shelf) {
    return new Environment(
        clock, timers, random, network, disk, workers, memory, zones, shelf, alerts, faults);
  }

  public Environment withAlerts(AlertReceiver receiver) {
    return new Environment(
        clock, timers, random, network, disk, workers, memory, zones, bootNotes, receiver, faults);
  }

  public Environment withFaults(Faults policy) {
    return new Environment(
        clock, timers, random, network, disk, workers, memory, zones, bootNotes, alerts, policy);
  }
}
