package io.tallyhall.api.fairness;

/**
 * Counts requests under way by workspace. Anyone may fill the room. Once it is full, a workspace
 * that has less than an equal share of it may still enter.
 */
public final class FairShares {
  /** The total never passes this many rooms. About thirty stalled workspaces would reach it. */
  private static final int MOST_ROOMS = 4;

  private final int[] counters;
  private final int shift;
  private int total;
  private int workspaces;

  /** Workspaces are hashed to {@code 1 << counterBits} counters; those that collide are as one. */
  public FairShares(int counterBits) {
    counters = new int[1 << counterBits];
    shift = Long.SIZE - counterBits;
  }

  public int total() {
    return total;
  }

  /** {@code workspace} is any hash of its name, the same in every call. */
  public boolean admits(long workspace, int room) {
    return total < room || (admitsAny(room) && counters[index(workspace)] < room / workspaces);
  }

  /** Whether it has at most half of an equal share of what is under way. */
  public boolean hasLittle(long workspace) {
    return 2L * counters[index(workspace)] * workspaces <= total;
  }

  /** Whether a workspace with nothing under way could enter. */
  public boolean admitsAny(int room) {
    return total < room || (total / MOST_ROOMS < room && workspaces <= room);
  }

  public void enter(long workspace, int weight) {
    int index = index(workspace);
    workspaces += counters[index] == 0 ? 1 : 0;
    counters[index] += weight;
    total += weight;
  }

  public void leave(long workspace, int weight) {
    int index = index(workspace);
    counters[index] -= weight;
    workspaces -= counters[index] == 0 ? 1 : 0;
    total -= weight;
  }

  private int index(long workspace) {
    return (int) ((workspace * 0x9e3779b97f4a7c15L) >>> shift);
  }
}
