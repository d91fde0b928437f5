package io.tallyhall.replication.snapshot;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.Peers;
import java.util.Arrays;
import java.util.List;

/**
 * One message of a snapshot's transfer. The sender numbers its chunks from 0, in the order of the
 * first seven kinds, and repeats them until they are acknowledged.
 *
 * @param transfer random, and different for each attempt
 */
public record SnapshotMessage(Kind kind, long group, long transfer, long number, byte[] payload) {
  /** Chunks that may be unacknowledged at one time. */
  static final int WINDOW = 16;

  /** The same before cluster format 6. */
  static final int WINDOW_OF_0_5 = 8;

  /** The most of an image that one chunk carries, however large its pieces are. */
  static final int IMAGE_CHUNK_BYTES = 224 << 10;

  public static final byte[] NOTHING = {};

  /** The payload of an urgent offer. */
  static final byte[] URGENT = {1};

  /** The number of a WANTED says why it is sent. This one is for lost records. */
  static final long LOST_RECORDS = 0;

  /** The replica has stopped. From a leader it asks for no snapshot. */
  public static final long STOPPED = 1;

  /** It has lost records, and asks only not to be made the leader. */
  static final long BEING_MENDED = 2;

  /** The order is part of the wire format. */
  public enum Kind {
    /** Asks for a place, before the sender spends anything. */
    OFFER,
    HEADER,
    RECORDS,
    /** Part of a piece of the image, which the next chunks continue. */
    IMAGE_PART,
    /** A piece of the image, or the rest of one. */
    IMAGE,
    END,
    /** In place of the image, when the records took so long that the log since was not kept. */
    END_OF_RECORDS,
    /** The receiver has dealt with {@code number} chunks. It says what records it had before. */
    ACK,
    /** The receiver has installed the snapshot, or will not. */
    CLOSED,
    /** A follower that has lost records asks its leader for a snapshot. */
    WANTED,
    /**
     * Asks any replica for a chunk of lost records. This and the rest are from cluster format 6.
     */
    MEND,
    /** That chunk, or nothing after the last. */
    MEND_CHUNK,
    MEND_REFUSED
  }

  public static SnapshotMessage wanted(long group, long why) {
    return new SnapshotMessage(Kind.WANTED, group, 0, why, NOTHING);
  }

  SnapshotMessage reply(Kind answer, byte[] content) {
    return new SnapshotMessage(answer, group, transfer, number, content);
  }

  SnapshotMessage closed() {
    return new SnapshotMessage(Kind.CLOSED, group, transfer, 0, NOTHING);
  }

  SnapshotMessage ack(long chunks, long recordsThrough, List<Long> heldFiles) {
    ByteWriter held = new ByteWriter().varint(recordsThrough);
    if (!heldFiles.isEmpty()) {
      held.list(heldFiles, (file, out) -> out.fixed64(file));
    }
    return new SnapshotMessage(Kind.ACK, group, transfer, chunks, held.toArray());
  }

  /** Of an OFFER: the group cannot commit without this snapshot. */
  boolean isUrgent() {
    return Arrays.equals(payload, URGENT);
  }

  /** The payload of a follower's offer, from cluster format 4. */
  static byte[] onBehalfOf(long leader) {
    return new ByteWriter().fixed64(leader).toArray();
  }

  /** Of an OFFER from that node: the leader that has ordered the snapshot. */
  long leader(long sender) {
    return payload.length == Long.BYTES ? new ByteReader(payload).fixed64() : sender;
  }

  /** Of an ACK: the entry through which the receiver has every record. */
  long recordsThrough() {
    return new ByteReader(payload).varint();
  }

  /** Of the ACK of a header: the fingerprints of the files that the receiver has. */
  List<Long> heldFiles() {
    ByteReader in = new ByteReader(payload);
    in.varint();
    return in.remaining() == 0 ? List.of() : in.list(ByteReader::fixed64);
  }

  public void send(Peers peers, long node) {
    send(peers, node, new ByteWriter(payload.length + 48));
  }

  /** Through a buffer that is used again, since a new one costs more than the copy. */
  void send(Peers peers, long node, ByteWriter out) {
    out.clear();
    out.varint(kind.ordinal());
    out.fixed64(group).fixed64(transfer).varint(number).bytes(payload);
    peers.send(node, Peers.Topic.SNAPSHOT, out.array(), out.size());
  }

  public static SnapshotMessage decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new SnapshotMessage(
        in.oneOf(Kind.values()), in.fixed64(), in.fixed64(), in.varint(), in.bytes());
  }
}
