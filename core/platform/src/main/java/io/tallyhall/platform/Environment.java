package io.tallyhall.platform;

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
    BootNote.Shelf bootNotes) {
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
        BootNote.Shelf.NONE);
  }

  public Environment withWorkers(Workers other) {
    return new Environment(clock, timers, random, network, disk, other, memory, zones, bootNotes);
  }

  public Environment withZones(Zones table) {
    return new Environment(clock, timers, random, network, disk, workers, memory, table, bootNotes);
  }

  public Environment withBootNotes(BootNote.Shelf shelf) {
    return new Environment(clock, timers, random, network, disk, workers, memory, zones, shelf);
  }
}
