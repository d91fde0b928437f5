package io.tallyhall.ledger.backup;

/**
 * Bounds on where a period's last cut comes to rest: at what was used when it was made, plus what
 * the holds of that moment went on to cover. Work beyond that is overage, unless the size has room.
 *
 * @param lacking what would make the bounds meet
 */
record FallingCut(long least, long most, String lacking) {
  FallingCut {
    least = Math.min(least, most);
  }
}
