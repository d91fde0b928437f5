package io.tallyhall.server.runtime;

/**
 * About 50 microseconds of hashing, table updates and branches, the same on every node. Nodes
 * compare their processors by it, so a change to it needs a new field in their heartbeats.
 */
final class FixedWork {
  private static final int ROUNDS = 64;
  private static final int STEPS = 256;

  /** Small, so that what else the thread does hardly changes the time. */
  private final long[] table = new long[2_048];

  private long counter;

  long takeNanos() {
    long began = System.nanoTime();
    // Many short calls are compiled within seconds. One long loop would take minutes.
    for (int round = 0; round < ROUNDS; round++) {
      round();
    }
    return System.nanoTime() - began;
  }

  private void round() {
    for (int step = 0; step < STEPS; step++) {
      long hash = ++counter * 0x9e3779b97f4a7c15L;
      hash = (hash ^ (hash >>> 29)) * 0xbf58476d1ce4e5b9L;
      int slot = (int) (hash >>> 32) & (table.length - 1);
      table[slot] += hash;
      if ((hash >>> 60) == 0) {
        table[slot ^ 1] ^= table[slot];
      }
    }
  }
}
