package io.tallyhall.server.net;

import io.tallyhall.wire.ByteSink;

/** Stands between one binary connection and its socket, where faults are put in for testing. */
public interface FrameFilter {
  FrameFilter NONE = new FrameFilter() {};

  /** Takes one frame's body at a time. */
  default ByteSink inbound(ByteSink connection) {
    return connection;
  }

  /** Takes whole frames. */
  default ByteSink outbound(ByteSink socket) {
    return socket;
  }
}
