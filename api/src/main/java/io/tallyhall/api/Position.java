package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/**
 * A place in the keyspace: 64 bits of hash of the workspace, then 128 bits of hash of workspace and
 * key, ordered as one unsigned number.
 */
public record Position(long workspace, long keyHigh, long keyLow) implements Comparable<Position> {
  public static final int BYTES = 3 * Long.BYTES;
  public static final Position MIN = new Position(0, 0, 0);
  public static final Position MAX = new Position(-1, -1, -1);

  static final int SUBJECT_SHIFT = 16;

  /** The bits of {@code keyHigh} that one subject's positions share. No split falls among them. */
  static final long SUBJECT_BITS = -1L << SUBJECT_SHIFT;

  /** The workspace's first position, whose range is the home of its limits. */
  public static Position home(String workspace) {
    return new Position(WorkspaceName.of(workspace).hash, 0, 0);
  }

  public static Position of(String workspace, String key) {
    return PositionHasher.position(
        WorkspaceName.of(workspace), key.getBytes(StandardCharsets.UTF_8));
  }

  public Position firstOfWorkspace() {
    return new Position(workspace, 0, 0);
  }

  public Position lastOfWorkspace() {
    return new Position(workspace, -1, -1);
  }

  public Position firstOfSubject() {
    return new Position(workspace, keyHigh & SUBJECT_BITS, 0);
  }

  public Position lastOfSubject() {
    return new Position(workspace, keyHigh | ~SUBJECT_BITS, -1);
  }

  /** From a key's own position to its place among a subject's, or back again. */
  public Position movedBy(long offset) {
    long bits = offset << SUBJECT_SHIFT;
    return offset == 0 ? this : new Position(workspace, keyHigh ^ bits, keyLow ^ bits);
  }

  /** The following position; {@link #MAX} wraps to {@link #MIN}. */
  public Position next() {
    if (keyLow != -1) {
      return new Position(workspace, keyHigh, keyLow + 1);
    }
    return new Position(keyHigh == -1 ? workspace + 1 : workspace, keyHigh + 1, 0);
  }

  /** The preceding position; {@link #MIN} wraps to {@link #MAX}. */
  public Position previous() {
    if (keyLow != 0) {
      return new Position(workspace, keyHigh, keyLow - 1);
    }
    return new Position(keyHigh == 0 ? workspace - 1 : workspace, keyHigh - 1, -1);
  }

  @Override
  public int compareTo(Position other) {
    if (workspace != other.workspace) {
      return Long.compareUnsigned(workspace, other.workspace);
    }
    return keyHigh != other.keyHigh
        ? Long.compareUnsigned(keyHigh, other.keyHigh)
        : Long.compareUnsigned(keyLow, other.keyLow);
  }

  public void write(ByteWriter out) {
    out.fixed64(workspace).fixed64(keyHigh).fixed64(keyLow);
  }

  public static Position read(ByteReader in) {
    return new Position(in.fixed64(), in.fixed64(), in.fixed64());
  }

  /** 48 hexadecimal digits, which sort as positions do. */
  @Override
  public String toString() {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(workspace) + hex.toHexDigits(keyHigh) + hex.toHexDigits(keyLow);
  }
}
