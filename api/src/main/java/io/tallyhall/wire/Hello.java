package io.tallyhall.wire;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The first frame each way. The client names the newest version that it speaks, and the node the
 * one that it will serve.
 *
 * @param token a bearer token, or empty; always empty from a node
 * @param cluster null from a client
 * @param node the node's name; null from a client
 * @param wantsWaits whether this client's denials should say how long to wait. That costs the node
 *     reads, so a node that forwards a call, and works the wait out itself, does not ask
 */
public record Hello(
    int version,
    String token,
    @Nullable ClusterName cluster,
    @Nullable String node,
    boolean wantsWaits) {
  public static final int VERSION = 5;

  /** That of release 0.7.0. */
  public static final int OLDEST_VERSION = 4;

  public static final int MAX_TOKEN_LENGTH = 1_024;

  /** "TALLYHAL" in ASCII. */
  private static final long MAGIC = 0x54414c4c5948414cL;

  private static final int CLUSTER_FOLLOWS = 1;

  private static final int WANTS_WAITS = 2;

  public Hello(int version, String token, @Nullable ClusterName cluster, @Nullable String node) {
    this(version, token, cluster, node, false);
  }

  public static Hello of(String token) {
    return new Hello(VERSION, token, null, null);
  }

  public static Hello of(String token, boolean wantsWaits) {
    return new Hello(VERSION, token, null, null, wantsWaits);
  }

  /** A node's answer to this client's hello. */
  public Hello answerFrom(ClusterName nodesCluster, String nodesName) {
    int served = Math.max(OLDEST_VERSION, Math.min(version, VERSION));
    return new Hello(served, "", nodesCluster, nodesName);
  }

  /** Whether this can be the hello of that cluster's node of that name. */
  public boolean mayBeFrom(ClusterName expectedCluster, String expectedName) {
    return cluster != null && cluster.id() == expectedCluster.id() && expectedName.equals(node);
  }

  /** The whole frame, length included. */
  public byte[] toFrame() {
    ByteWriter out = new ByteWriter();
    int start = Frames.begin(out);
    out.fixed64(MAGIC).varint(version).string(token);
    if (cluster != null) {
      out.u8(CLUSTER_FOLLOWS).fixed64(cluster.id()).bool(true);
      if (cluster.epoch() > 0 || node != null) {
        out.varint(cluster.epoch());
      }
      if (node != null) {
        out.string(node);
      }
    } else if (wantsWaits) {
      out.u8(WANTS_WAITS);
    }
    Frames.end(out, start);
    return out.toArray();
  }

  /**
   * Reads a frame's body. Whatever a later version adds at the end is ignored.
   *
   * @throws MalformedException if it is not a hello
   */
  public static Hello read(byte[] body, int offset, int length) {
    ByteReader in = new ByteReader(body, offset, length);
    if (in.fixed64() != MAGIC) {
      throw new MalformedException("this is not Tallyhall's binary protocol");
    }
    int version = in.upTo(Integer.MAX_VALUE);
    String token = in.string();
    if (token.length() > MAX_TOKEN_LENGTH) {
      throw new MalformedException("the token is longer than " + MAX_TOKEN_LENGTH);
    }
    int mark = in.remaining() > 0 ? in.u8() : 0;
    boolean named = mark == CLUSTER_FOLLOWS && in.remaining() > Long.BYTES;
    ClusterName cluster = named ? readName(in) : null;
    String node = named && in.remaining() > 0 ? in.string() : null;
    return new Hello(version, token, cluster, node, mark == WANTS_WAITS);
  }

  private static ClusterName readName(ByteReader in) {
    long id = in.fixed64();
    in.u8();
    return new ClusterName(id, in.remaining() > 0 ? in.varint() : 0);
  }

  @Override
  public String toString() {
    return "Hello[version=" + version + "]";
  }
}
