package io.tallyhall.platform;

/** Carries frames between nodes' peer addresses. A frame may be lost, repeated or reordered. */
public interface Network {
  int MAX_FRAME_BYTES = 16 << 20;

  /** Separate connections, so that consensus and escrow never wait behind a snapshot. */
  enum Lane {
    URGENT,
    BULK
  }

  /**
   * The end of a connection, or of an attempt at one.
   *
   * @param expired the node there showed a certificate that has expired, by this machine's clock
   */
  record Loss(String address, boolean expired) {}

  /** Never blocks, and owns {@code frame} from here on. */
  void send(String address, Lane lane, byte[] frame);
}
