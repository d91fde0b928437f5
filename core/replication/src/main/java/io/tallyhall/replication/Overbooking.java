package io.tallyhall.replication;

/**
 * Notices that a node has reserved more than admission ever allows, which takes an earlier release,
 * a repair or a lower heap. Use cannot tell that, since holds and alerts may fill the heap's
 * margin.
 */
public final class Overbooking {
  private boolean isOn;

  /** It stays on while what was reserved turns into use, and until all of it fits. */
  public boolean follow(long usedBytes, long reservedBytes, long budgetBytes) {
    isOn =
        reservedBytes > StateBudget.MOST_ADMITTED * budgetBytes
            || (isOn && usedBytes + reservedBytes > budgetBytes);
    return isOn;
  }
}
