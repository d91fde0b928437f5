package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * The denials of one period of a limit with alerts, at one holder or summed over all.
 *
 * @param version the limit set's at the last one, or 0
 * @param count rises when there is another; 0 before cluster format 8
 */
public record Denials(long version, long count) {
  public static final Denials NONE = new Denials(0, 0);

  /** Stands in place of a version, which is never 0, if a version and a count follow. */
  private static final int COUNTED = 0;

  public Denials plus(Denials other) {
    return other.equals(NONE)
        ? this
        : new Denials(Math.max(version, other.version), count + other.count);
  }

  void write(ByteWriter out) {
    if (count == 0 && version != COUNTED) {
      out.varint(version);
    } else {
      out.varint(COUNTED).varint(version).varint(count);
    }
  }

  static Denials read(ByteReader in) {
    long first = in.varint();
    return first == COUNTED ? new Denials(in.varint(), in.varint()) : new Denials(first, 0);
  }
}
