package io.tallyhall.cluster.net;

import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.Peers;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The head of all that one node sends another on one lane in one turn. The messages follow it.
 *
 * <pre>
 * version:1 cluster:8 from:8 to:8 length:4 greeting stamp (topic:1 length:4 message)*
 * </pre>
 *
 * @param version the {@link ClusterFormat} in use; every version keeps the layout up to the
 *     greeting
 * @param cluster 0 from a node that has not been admitted
 * @param to {@link Peers#NOBODY} for whoever has the address
 * @param greeting the sender's {@link Member}, or else the {@link #markOf mark} of its address
 * @param stamp from format 6, unless the frame is for whoever has the address
 */
record PeerFrame(
    int version, long cluster, long from, long to, byte[] greeting, @Nullable LifeStamp stamp) {
  static final int PART_HEADER_BYTES = 1 + Integer.BYTES;

  private static final int HEADER_BYTES = 29;
  private static final Peers.Topic[] TOPICS = Peers.Topic.values();

  /** Takes a message where it lies in the frame. */
  interface PartReader {
    void read(Peers.Topic topic, int offset, int length);
  }

  /** Tells two runs of one identity apart. No member's JSON is this short. */
  static byte[] markOf(String peerAddress) {
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) checksumOf(peerAddress)).array();
  }

  /** It has 32 bits. */
  static long checksumOf(String peerAddress) {
    var checksum = new CRC32C();
    checksum.update(peerAddress.getBytes(StandardCharsets.UTF_8));
    return checksum.getValue();
  }

  boolean introducesSender() {
    return greeting.length > Integer.BYTES;
  }

  static void addPart(ByteWriter parts, Peers.Topic topic, byte[] message, int length) {
    parts.u8(topic.ordinal());
    for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      parts.u8(length >>> shift);
    }
    parts.raw(message, 0, length);
  }

  static boolean hasStamp(int version, long to) {
    return version >= ClusterFormat.RELEASE_0_6 && to != Peers.NOBODY;
  }

  byte[] encode(ByteWriter parts) {
    ByteBuffer out = ByteBuffer.allocate(partsOffset() + parts.size());
    out.put((byte) version).putLong(cluster).putLong(from).putLong(to);
    out.putInt(greeting.length).put(greeting);
    if (stamp != null) {
      stamp.write(out);
    }
    return out.put(parts.array(), 0, parts.size()).array();
  }

  int partsOffset() {
    return HEADER_BYTES + greeting.length + (stamp == null ? 0 : stamp.bytes());
  }

  /** Also checks the parts' bounds, so that none is acted on unless all are whole. */
  static PeerFrame decode(byte[] bytes) {
    check(bytes.length >= HEADER_BYTES, "a frame is shorter than its header");
    ByteBuffer in = ByteBuffer.wrap(bytes);
    int version = Byte.toUnsignedInt(in.get());
    long cluster = in.getLong();
    long from = in.getLong();
    long to = in.getLong();
    byte[] greeting = greeting(in);
    LifeStamp stamp = hasStamp(version, to) ? LifeStamp.read(in) : null;
    var frame = new PeerFrame(version, cluster, from, to, greeting, stamp);
    frame.readParts(bytes, (_, _, _) -> {});
    return frame;
  }

  /** {@code bytes} are those that this was decoded from. */
  void readParts(byte[] bytes, PartReader reader) {
    ByteBuffer in = ByteBuffer.wrap(bytes).position(partsOffset());
    while (in.hasRemaining()) {
      int topic = in.get();
      check(topic >= 0 && topic < TOPICS.length, "a frame has an unknown topic");
      int length = length(in);
      reader.read(TOPICS[topic], in.position(), length);
      in.position(in.position() + length);
    }
  }

  private static byte[] greeting(ByteBuffer in) {
    byte[] greeting = new byte[length(in)];
    in.get(greeting);
    return greeting;
  }

  private static int length(ByteBuffer in) {
    int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
    check(length >= 0 && length <= in.remaining(), "a frame ends too early");
    return length;
  }

  private static void check(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedException(problem);
    }
  }
}
