package io.tallyhall.server.net;

import io.netty.channel.Channel;
import java.util.function.BiConsumer;

/** Bounds the connections to one port. A few more stay open for long enough to be told why. */
public final class ConnectionLimit {
  private static final int MAX_BEING_REFUSED = 256;

  private final BoundedCounter admitted;
  private final BoundedCounter beingRefused = new BoundedCounter(MAX_BEING_REFUSED);

  public ConnectionLimit(int max) {
    admitted = new BoundedCounter(max);
  }

  /** Tells {@code serve} whether the connection is admitted, unless it is closed at once. */
  public void accept(Channel channel, BiConsumer<Channel, Boolean> serve) {
    if (enter(admitted, channel)) {
      serve.accept(channel, true);
    } else if (enter(beingRefused, channel)) {
      serve.accept(channel, false);
    } else {
      Sockets.abort(channel);
    }
  }

  public long open() {
    return admitted.taken();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private static boolean enter(BoundedCounter quota, Channel channel) {
    boolean entered = quota.tryTake(1);
    if (entered) {
      channel.closeFuture().addListener(_ -> quota.giveBack(1));
    }
    return entered;
  }
}
