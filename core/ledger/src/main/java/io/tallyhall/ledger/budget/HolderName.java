package io.tallyhall.ledger.budget;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * Names a holder by its lowest position and its birth. A later holder at that position has a later
 * birth, so it gets none of the transfers and verdicts that were meant for this one.
 *
 * @param birth the generation of the ledger that made it; 0 for home, and before cluster format 6
 */
public record HolderName(long workspace, long keyHigh, long birth)
    implements Comparable<HolderName> {
  public static HolderName of(Position first, long birth) {
    return new HolderName(first.workspace(), first.keyHigh(), birth);
  }

  public static HolderName at(Position address) {
    return of(address, address.keyLow());
  }

  public Position first() {
    return new Position(workspace, keyHigh, 0);
  }

  /** Splits fall only on a {@code keyLow} of 0, so this lies in the holder's range. */
  public Position address() {
    return new Position(workspace, keyHigh, birth);
  }

  public HolderName home() {
    return new HolderName(workspace, 0, 0);
  }

  /** Whether this one has taken the other's place. */
  public boolean succeeds(HolderName other) {
    return keyHigh == other.keyHigh && birth > other.birth;
  }

  @Override
  public int compareTo(HolderName other) {
    return address().compareTo(other.address());
  }

  public void write(ByteWriter out) {
    address().write(out);
  }

  public static HolderName read(ByteReader in) {
    return at(Position.read(in));
  }
}
