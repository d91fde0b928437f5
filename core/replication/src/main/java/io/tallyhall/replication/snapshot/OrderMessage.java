package io.tallyhall.replication.snapshot;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.Peers;

/**
 * What a leader and the source of a snapshot tell each other. The source is a follower, from
 * cluster format 4, or the leader itself.
 */
public sealed interface OrderMessage {
  /** How far an order has come. The order of these is part of the wire format. */
  enum Stage {
    RECORDS,
    IMAGE,
    /** The receiver has installed the snapshot, or will not. */
    CLOSED,
    /** The receiver does not answer this source. */
    UNANSWERED,
    /** This source cannot or will not send it. */
    FAILED;

    boolean isFinal() {
      return this != RECORDS && this != IMAGE;
    }
  }

  /**
   * Asks for a snapshot to be sent. The leader repeats it, up to date, for as long as it wants one.
   *
   * @param id random, and different for each source
   * @param index the snapshot must include this entry, since the leader keeps its log only from
   *     there
   * @param withImage false once the leader has let that log go, so that only records are of use
   * @param urgent the group cannot commit without it
   * @param receiverIsHeard it answers the leader, so if it keeps the source waiting it is only slow
   * @param fullPercent how full the leader is
   */
  record Order(
      long id,
      long group,
      long receiver,
      long index,
      boolean withImage,
      boolean urgent,
      boolean receiverIsHeard,
      int fullPercent)
      implements OrderMessage {}

  /** The answer to each order, and the news of its end. */
  record Report(long id, Stage stage) implements OrderMessage {}

  default void send(Peers peers, long node) {
    ByteWriter out = new ByteWriter();
    switch (this) {
      case Order order -> {
        out.bool(true).fixed64(order.id).fixed64(order.group).fixed64(order.receiver);
        out.varint(order.index).bool(order.withImage).bool(order.urgent);
        out.bool(order.receiverIsHeard).u8(order.fullPercent);
      }
      case Report report -> out.bool(false).fixed64(report.id).varint(report.stage.ordinal());
    }
    peers.send(node, Peers.Topic.SNAPSHOT_ORDER, out.toArray());
  }

  static OrderMessage decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return in.bool()
        ? new Order(
            in.fixed64(),
            in.fixed64(),
            in.fixed64(),
            in.varint(),
            in.bool(),
            in.bool(),
            in.bool(),
            in.u8())
        : new Report(in.fixed64(), in.oneOf(Stage.values()));
  }
}
