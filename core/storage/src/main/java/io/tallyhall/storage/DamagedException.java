package io.tallyhall.storage;

import java.io.IOException;

/** Stored bytes fail their checksum, lie in a bad sector, or are not what was written. */
public class DamagedException extends IOException {
  public DamagedException(String message) {
    super(message);
  }
}
