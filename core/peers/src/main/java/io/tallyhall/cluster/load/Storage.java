package io.tallyhall.cluster.load;

/**
 * The records of a node's replicas, and how many it has room for, in bytes.
 *
 * @param capacity 0 if it is not known
 */
public record Storage(long bytes, long capacity) {
  /** A node gives replicas away beyond this {@link #fill}. */
  public static final double NEARLY_FULL = 0.8;

  public double fill() {
    return capacity <= 0 ? 0 : (double) bytes / capacity;
  }

  public boolean isNearlyFull() {
    return fill() > NEARLY_FULL;
  }

  public Storage plus(long more) {
    return new Storage(bytes + more, capacity);
  }
}
