package io.tallyhall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The key under which a hold's work is recorded if the cluster cannot bill it to the hold. */
public final class RecordKey {
  public static final String PREFIX = "record:";

  private RecordKey() {}

  public static String of(String holdKey) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(holdKey.getBytes(UTF_8));
      return PREFIX + HexFormat.of().formatHex(hash);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
