package io.tallyhall.server.net;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;

/**
 * Bounds the connections to one port, by a setting and by the {@link ConnectionRoom}. A few more
 * stay open for long enough to be told why.
 */
public final class ConnectionLimit {
  static final int MAX_BEING_REFUSED = 256;

  private static final AttributeKey<Boolean> REFUSED = AttributeKey.valueOf("refused");

  private final BoundedCounter admitted;
  private final BoundedCounter beingRefused = new BoundedCounter(MAX_BEING_REFUSED);
  private final SharedRoom.Part files;
  private final SharedRoom.Part heap;

  ConnectionLimit(int max, SharedRoom.Part files, SharedRoom.Part heap) {
    this.admitted = new BoundedCounter(max);
    this.files = files;
    this.heap = heap;
  }

  /** False for a connection that is open only to be refused. */
  public static boolean isAdmitted(Channel channel) {
    return !channel.hasAttr(REFUSED);
  }

  public long open() {
    return admitted.taken();
  }

  /** False if the connection must be closed at once. */
  boolean enter(Channel channel) {
    if (enter(admitted, channel, true)) {
      return true;
    }
    channel.attr(REFUSED).set(true);
    return enter(beingRefused, channel, false);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private boolean enter(BoundedCounter quota, Channel channel, boolean leaveSome) {
    if (!quota.tryTake(1)) {
      return false;
    }
    if (!files.tryTake(leaveSome)) {
      quota.giveBack(1);
      return false;
    }
    if (!heap.tryTake(leaveSome)) {
      quota.giveBack(1);
      files.giveBack();
      return false;
    }
    channel
        .closeFuture()
        .addListener(
            _ -> {
              quota.giveBack(1);
              files.giveBack();
              heap.giveBack();
            });
    return true;
  }
}
