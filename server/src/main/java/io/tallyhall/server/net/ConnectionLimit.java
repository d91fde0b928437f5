package io.tallyhall.server.net;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds the connections to one port, by a setting and by the {@link ConnectionRoom}. A few more
 * stay open for long enough to be told why.
 */
public final class ConnectionLimit {
  static final int MAX_BEING_REFUSED = 256;

  private static final AttributeKey<ConnectionLimit> REFUSED_BY = AttributeKey.valueOf("refused");

  /** The quota in which an open connection has its place. */
  private static final AttributeKey<BoundedCounter> QUOTA = AttributeKey.valueOf("quota");

  /** Four I/O threads on each of a thousand nodes. */
  private static final int MAX_NODES_BEYOND = 4_096;

  private final BoundedCounter admitted;
  private final BoundedCounter nodesBeyond = new BoundedCounter(MAX_NODES_BEYOND);
  private final BoundedCounter beingRefused = new BoundedCounter(MAX_BEING_REFUSED);
  private final Set<Channel> givingWay = ConcurrentHashMap.newKeySet();
  private final SilentCrowd silent = new SilentCrowd();

  /** Those that have lost their places, until their own threads have closed them. */
  private final BoundedCounter displaced = new BoundedCounter(MAX_BEING_REFUSED);

  private final SharedRoom.Part files;
  private final SharedRoom.Part heap;

  ConnectionLimit(int max, SharedRoom.Part files, SharedRoom.Part heap) {
    this.admitted = new BoundedCounter(max);
    this.files = files;
    this.heap = heap;
  }

  /** False for a connection that is open only to be refused. */
  public static boolean isAdmitted(Channel channel) {
    return !channel.hasAttr(REFUSED_BY);
  }

  /** Whether a refused connection, which has shown itself another node's, may stay after all. */
  public static boolean admitANode(Channel channel) {
    ConnectionLimit limit = channel.attr(REFUSED_BY).get();
    return limit != null && limit.moveFromRefused(channel, limit.nodesBeyond);
  }

  /** A refused connection that has yet to greet may lose its place to a newer one. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static void awaitGreeting(Channel channel) {
    ConnectionLimit limit = channel.attr(REFUSED_BY).get();
    if (limit != null) {
      limit.silent.add(channel);
      channel.closeFuture().addListener(_ -> limit.silent.remove(channel));
    }
  }

  /**
   * A refused connection that is no node's is closed when the places run out, since a node needs
   * one to show its token.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static void giveWayWhenFull(Channel channel) {
    ConnectionLimit limit = channel.attr(REFUSED_BY).get();
    if (limit != null && limit.givingWay.add(channel)) {
      limit.silent.remove(channel);
      channel.closeFuture().addListener(_ -> limit.givingWay.remove(channel));
    }
  }

  public long open() {
    return admitted.taken();
  }

  /** False if the connection must be closed at once. */
  boolean enter(Channel channel) {
    if (enter(admitted, channel, true)) {
      return true;
    }
    channel.attr(REFUSED_BY).set(this);
    if (enter(beingRefused, channel, false)) {
      return true;
    }
    for (Channel caller : List.copyOf(givingWay)) {
      givingWay.remove(caller);
      Sockets.abort(caller);
    }
    // While few are silent they may all be far nodes, and the others have just made room.
    Channel loser = silent.leastDeservingBeyond(MAX_BEING_REFUSED / 2);
    if (loser == null || !moveFromRefused(loser, displaced)) {
      return false;
    }
    Sockets.abort(loser);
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
    channel.attr(QUOTA).set(quota);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              channel.attr(QUOTA).getAndSet(null).giveBack(1);
              files.giveBack();
              heap.giveBack();
            });
    return true;
  }

  /** It keeps its file and its heap, and frees its place for the next that may be a node's. */
  private boolean moveFromRefused(Channel channel, BoundedCounter quota) {
    if (!quota.tryTake(1)) {
      return false;
    }
    silent.remove(channel);
    boolean moved = channel.attr(QUOTA).compareAndSet(beingRefused, quota);
    (moved ? beingRefused : quota).giveBack(1);
    return moved;
  }
}
