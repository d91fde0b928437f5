package io.tallyhall.wire;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;

/**
 * The first frame each way. The client names the newest version that it speaks, and the node the
 * only one that it serves.
 *
 * @param token a bearer token, or empty; always empty from a node
 */
public record Hello(int version, String token) {
  public static final int VERSION = 2;
  public static final int MAX_TOKEN_LENGTH = 1_024;

  /** "TALLYHAL" in ASCII. */
  private static final long MAGIC = 0x54414c4c5948414cL;

  public static Hello of(String token) {
    return new Hello(VERSION, token);
  }

  /** The whole frame, length included. */
  public byte[] toFrame() {
    ByteWriter out = new ByteWriter();
    int start = Frames.begin(out);
    out.fixed64(MAGIC).varint(version).string(token);
    Frames.end(out, start);
    return out.toArray();
  }

  /**
   * Reads a frame's body. Whatever a later version adds after the token is ignored.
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
    return new Hello(version, token);
  }

  @Override
  public String toString() {
    return "Hello[version=" + version + "]";
  }
}
