package io.tallyhall.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/** A node's TLS handshake with itself, in memory, so that the first with a peer is not cold. */
public final class TrialHandshake {
  private static final int ROUND_TRIPS = 3;
  private static final int FLIGHT_BYTES = 64 << 10;

  private TrialHandshake() {}

  /** Returns whether it was completed. */
  public static boolean run(Credentials credentials) throws SSLException {
    SSLEngine dialling = credentials.toNodes().newEngine(ByteBufAllocator.DEFAULT);
    SSLEngine accepting = credentials.forPeers().newEngine(ByteBufAllocator.DEFAULT);
    try {
      for (int trip = 0; trip < ROUND_TRIPS; trip++) {
        pass(dialling, accepting);
        pass(accepting, dialling);
      }
      return accepting.getHandshakeStatus() == HandshakeStatus.NOT_HANDSHAKING;
    } finally {
      ReferenceCountUtil.release(dialling);
      ReferenceCountUtil.release(accepting);
    }
  }

  private static void pass(SSLEngine from, SSLEngine to) throws SSLException {
    ByteBuffer flight = ByteBuffer.allocate(FLIGHT_BYTES);
    ByteBuffer plain = ByteBuffer.allocate(FLIGHT_BYTES);
    from.wrap(ByteBuffer.allocate(0), flight);
    flight.flip();
    for (boolean took = true; took && flight.hasRemaining(); ) {
      took = to.unwrap(flight, plain).bytesConsumed() > 0;
      for (Runnable task; (task = to.getDelegatedTask()) != null; took = true) {
        task.run();
      }
    }
  }
}
