package io.tallyhall.replication;

import io.tallyhall.api.Position;

/** Carries messages between ranges, addressed by position. It may lose, repeat or reorder them. */
public interface RangeMessenger {
  /** Aims at whoever leads the range that owns {@code to}; never delivers before returning. */
  void send(Position to, byte[] message);
}
