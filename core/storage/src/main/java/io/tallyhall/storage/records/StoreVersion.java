package io.tallyhall.storage.records;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * One saved state of a record store.
 *
 * @param run the random id of the process that saved it
 * @param save counts that process's saves
 */
public record StoreVersion(long run, long save) {
  /** Any state that a release with format version 1 left. */
  public static final StoreVersion UNNUMBERED = new StoreVersion(0, 0);

  /** Whether the same process saved this state as the other, or after it. */
  public boolean includes(StoreVersion other) {
    return run == other.run && save >= other.save;
  }

  public ByteWriter write(ByteWriter out) {
    return out.fixed64(run).varint(save);
  }

  public static StoreVersion read(ByteReader in) {
    return new StoreVersion(in.fixed64(), in.varint());
  }
}
