package io.tallyhall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * A key of the form {@code ~for-k7q2xw9z/SUBJECT/ID}. It lies with that subject's counters, so a
 * request of that subject needs no binding under it. In all else it is a key like any other.
 */
public final class SubjectKey {
  /** Its letters are arbitrary, so that no key that was stored before subjects existed has it. */
  private static final String PREFIX = "~for-k7q2xw9z/";

  private static final byte[] PREFIX_BYTES = PREFIX.getBytes(UTF_8);

  private SubjectKey() {}

  /** The id, which must have no slash, stands alone if there is no subject or no room for it. */
  public static String of(Party party, String id) {
    int bytes = PREFIX_BYTES.length + party.subjectBytes().length + 1 + id.getBytes(UTF_8).length;
    return party.isNone() || bytes > Rules.MAX_TEXT_BYTES
        ? id
        : PREFIX + party.subject() + "/" + id;
  }

  /** The position of a key with that hash. This is part of the disk format. */
  static Position place(byte[] key, Position hash) {
    int from = PREFIX_BYTES.length;
    if (key.length <= from
        || key[0] != '~'
        || !Arrays.equals(key, 0, from, PREFIX_BYTES, 0, from)) {
      return hash;
    }
    int to = key.length - 1;
    while (to > from && key[to] != '/') {
      to--;
    }
    return Party.among(Arrays.copyOfRange(key, from, to), hash);
  }
}
