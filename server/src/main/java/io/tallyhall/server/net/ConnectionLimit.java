package io.tallyhall.server.net;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/**
 * Bounds the connections to one port, by a setting and by the {@link ConnectionRoom}. A few more
 * stay open for long enough to be told why.
 */
public final class ConnectionLimit {
  static final int MAX_BEING_REFUSED = 256;

  private static final AttributeKey<ConnectionLimit> REFUSED_BY = AttributeKey.valueOf("refused");

  /** Asked once, of a connection that is being refused: whether it may stay as a node's. */
  private static final AttributeKey<BooleanSupplier> APPEAL = AttributeKey.valueOf("appeal");

  /** Four I/O threads on each of a thousand nodes. */
  private static final int MAX_NODES_BEYOND = 4_096;

  private final BoundedCounter admitted;
  private final BoundedCounter nodesBeyond = new BoundedCounter(MAX_NODES_BEYOND);
  private final BoundedCounter beingRefused = new BoundedCounter(MAX_BEING_REFUSED);
  private final Set<Channel> givingWay = ConcurrentHashMap.newKeySet();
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
    BooleanSupplier appeal = channel.attr(APPEAL).getAndSet(null);
    return appeal != null && appeal.getAsBoolean();
  }

  /**
   * A refused connection that is no node's is closed when the places run out, since a node needs
   * one to show its token. One that has yet to greet may be a far node's, and keeps its place.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static void giveWayWhenFull(Channel channel) {
    ConnectionLimit limit = channel.attr(REFUSED_BY).get();
    if (limit != null && limit.givingWay.add(channel)) {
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
    return false;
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
    AtomicReference<BoundedCounter> held = new AtomicReference<>(quota);
    if (!leaveSome) {
      channel.attr(APPEAL).set(() -> channel.isOpen() && moveToNodes(held));
    }
    channel
        .closeFuture()
        .addListener(
            _ -> {
              requireNonNull(held.get()).giveBack(1);
              files.giveBack();
              heap.giveBack();
            });
    return true;
  }

  /** It keeps its file and its heap, and frees its place for the next that may be a node's. */
  private boolean moveToNodes(AtomicReference<BoundedCounter> held) {
    if (!nodesBeyond.tryTake(1)) {
      return false;
    }
    requireNonNull(held.getAndSet(nodesBeyond)).giveBack(1);
    return true;
  }
}
