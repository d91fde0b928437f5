package io.tallyhall.cluster.net;

import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.Peers;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;

/** One lane's messages of this turn, gathered for each peer as they will lie in its frame. */
final class Outboxes {
  /** A larger array can stall the thread that allocates it. */
  private static final int FULL_FRAME_BYTES = 240 << 10;

  /** The room in the buffers that are kept for later turns. */
  private static final int MAX_SPARE_BYTES = 1 << 20;

  /** The parts are used again once it returns. */
  interface Sender {
    void send(long node, ByteWriter parts);
  }

  private final Sender sender;
  private final Long2ObjectLinkedOpenHashMap<ByteWriter> byNode =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Queue<ByteWriter> spares = new ArrayDeque<>();
  private int spareBytes;

  Outboxes(Sender sender) {
    this.sender = sender;
  }

  void add(long node, Peers.Topic topic, byte[] message, int length) {
    ByteWriter parts = byNode.get(node);
    if (parts == null) {
      parts = takeBuffer();
      byNode.put(node, parts);
    } else if (parts.size() + PeerFrame.PART_HEADER_BYTES + length > FULL_FRAME_BYTES) {
      sender.send(node, parts);
      parts.clear();
    }
    PeerFrame.addPart(parts, topic, message, length);
  }

  /** The node gets a frame in this turn, even one with no message. */
  void touch(long node) {
    byNode.computeIfAbsent(node, _ -> takeBuffer());
  }

  void flush() {
    while (!byNode.isEmpty()) {
      long node = byNode.firstLongKey();
      ByteWriter parts = byNode.removeFirst();
      sender.send(node, parts);
      keep(parts);
    }
  }

  private ByteWriter takeBuffer() {
    ByteWriter spare = spares.poll();
    if (spare == null) {
      return new ByteWriter();
    }
    spareBytes -= spare.array().length;
    return spare;
  }

  private void keep(ByteWriter used) {
    if (spareBytes + used.array().length <= MAX_SPARE_BYTES) {
      used.clear();
      spareBytes += used.array().length;
      spares.add(used);
    }
  }
}
