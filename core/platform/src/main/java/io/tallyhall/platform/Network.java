package io.tallyhall.platform;

/** Carries frames between nodes' peer addresses. A frame may be lost, repeated or reordered. */
public interface Network {
  int MAX_FRAME_BYTES = 16 << 20;

  /** Separate connections, so that consensus and escrow never wait behind a snapshot. */
  enum Lane {
    URGENT,
    BULK
  }

  /** Never blocks, and owns {@code frame} from here on. */
  void send(String address, Lane lane, byte[] frame);
}
