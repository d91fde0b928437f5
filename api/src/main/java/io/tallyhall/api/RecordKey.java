package io.tallyhall.api;

/** The key under which a hold's work is recorded if the cluster cannot bill it to the hold. */
public final class RecordKey {
  public static final String PREFIX = "record:";

  private RecordKey() {}

  public static String of(String holdKey) {
    return PREFIX + Sha256.hex(holdKey);
  }
}
