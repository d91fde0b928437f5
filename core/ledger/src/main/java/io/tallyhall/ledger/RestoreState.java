package io.tallyhall.ledger;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * Where a range stands towards a restore. The children of a split inherit it.
 *
 * @param backup the id of the backup that is or was loaded, or 0
 * @param finishedAtMs keys first sent before this may have been decided, and lost
 */
public record RestoreState(Phase phase, long backup, long finishedAtMs) {
  /** The order is part of the disk format. */
  public enum Phase {
    NONE,
    /** The range closed a key while it had no account, so it is not empty. */
    HAS_CLOSED_KEYS,
    /** Only {@link Command.Restore} is applied. */
    LOADING,
    FINISHED
  }

  static final RestoreState NONE = new RestoreState(Phase.NONE, 0, 0);
  static final RestoreState HAS_CLOSED_KEYS = new RestoreState(Phase.HAS_CLOSED_KEYS, 0, 0);

  public boolean isLoading() {
    return phase == Phase.LOADING;
  }

  void write(ByteWriter out) {
    out.u8(phase.ordinal()).fixed64(backup).varint(finishedAtMs);
  }

  static RestoreState read(ByteReader in) {
    return new RestoreState(in.oneOf(Phase.values()), in.fixed64(), in.varint());
  }
}
