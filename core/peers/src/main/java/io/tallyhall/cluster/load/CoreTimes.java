package io.tallyhall.cluster.load;

/** Running totals of where this machine's cores have gone, in nanoseconds. */
public interface CoreTimes {
  /** For a machine on which work takes no time, and nothing is stolen. */
  CoreTimes NONE = new CoreTimes() {};

  /** What the decision thread has run. */
  default long ofThread() {
    return 0;
  }

  /** The same, with its waits for a core. */
  default long ofThreadWithWaits() {
    return 0;
  }

  /** What all threads of the process have run. */
  default long ofProcess() {
    return 0;
  }

  /** What the host has taken from a mean core. */
  default long stolen() {
    return 0;
  }
}
