package io.tallyhall.server.gateway;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The text of a file of follow-ups: the calls and a checksum in Base64, and then the same again, so
 * that damage to either half loses nothing. Release 0.8.0 writes one copy, and reads the first.
 */
final class FollowUpText {
  private FollowUpText() {}

  static String of(List<FollowUp> batch) {
    byte[] content = new ByteWriter().list(batch, FollowUp::write).toArray();
    byte[] checked = new ByteWriter().bytes(content).fixed64(checksum(content)).toArray();
    // Base64 may have padding only at its end.
    byte[] filled = Arrays.copyOf(checked, 3 * Math.ceilDiv(checked.length, 3));
    return Base64.getEncoder().encodeToString(filled).repeat(2);
  }

  /** Throws an unchecked exception if no copy is whole. */
  static List<FollowUp> read(byte[] text) {
    try {
      return readFrom(text, 0);
    } catch (IllegalArgumentException | MalformedException e) {
      return readFrom(text, text.length / 2);
    }
  }

  private static List<FollowUp> readFrom(byte[] text, int from) {
    int length = 0;
    while (from + length < text.length && isOfBase64(text[from + length])) {
      length++;
    }
    length -= length % 4 == 1 ? 1 : 0;
    var in =
        new ByteReader(Base64.getDecoder().decode(Arrays.copyOfRange(text, from, from + length)));
    byte[] content = in.bytes();
    if (in.fixed64() != checksum(content)) {
      throw new IllegalArgumentException("its checksum is wrong");
    }
    return new ByteReader(content).list(FollowUp::read);
  }

  private static boolean isOfBase64(byte character) {
    return (character > 0 && Character.isLetterOrDigit(character))
        || character == '+'
        || character == '/';
  }

  private static long checksum(byte[] content) {
    var sum = new CRC32C();
    sum.update(content);
    return sum.getValue();
  }
}
