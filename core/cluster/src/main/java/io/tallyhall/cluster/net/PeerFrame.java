package io.tallyhall.cluster.net;

import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.Peers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * All that one node sends another on one lane in one turn.
 *
 * <pre>
 * version:1 cluster:8 from:8 to:8 length:4 greeting (topic:1 length:4 message)*
 * </pre>
 *
 * @param version the {@link ClusterFormat} in use; every version keeps the layout up to the
 *     greeting
 * @param cluster 0 from a node that has not been admitted
 * @param to {@link Peers#NOBODY} for whoever has the address
 * @param greeting the sender's {@link Member}, or empty
 */
record PeerFrame(int version, long cluster, long from, long to, byte[] greeting, List<Part> parts) {
  private static final int HEADER_BYTES = 29;
  private static final List<Peers.Topic> TOPICS = List.of(Peers.Topic.values());

  record Part(Peers.Topic topic, byte[] message) {
    int size() {
      return 1 + Integer.BYTES + message.length;
    }
  }

  byte[] encode() {
    int size = HEADER_BYTES + greeting.length;
    for (Part part : parts) {
      size += part.size();
    }
    ByteBuffer out = ByteBuffer.allocate(size);
    out.put((byte) version).putLong(cluster).putLong(from).putLong(to);
    out.putInt(greeting.length).put(greeting);
    for (Part part : parts) {
      out.put((byte) part.topic().ordinal()).putInt(part.message().length).put(part.message());
    }
    return out.array();
  }

  static PeerFrame decode(byte[] bytes) {
    check(bytes.length >= HEADER_BYTES, "a frame is shorter than its header");
    ByteBuffer in = ByteBuffer.wrap(bytes);
    PeerFrame frame =
        new PeerFrame(
            Byte.toUnsignedInt(in.get()),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            take(in),
            new ArrayList<>());
    while (in.hasRemaining()) {
      int topic = in.get();
      check(topic >= 0 && topic < TOPICS.size(), "a frame has an unknown topic");
      frame.parts().add(new Part(TOPICS.get(topic), take(in)));
    }
    return frame;
  }

  private static byte[] take(ByteBuffer in) {
    int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
    check(length >= 0 && length <= in.remaining(), "a frame ends too early");
    byte[] value = new byte[length];
    in.get(value);
    return value;
  }

  private static void check(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedException(problem);
    }
  }
}
