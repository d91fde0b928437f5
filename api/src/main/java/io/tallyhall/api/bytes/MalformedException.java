package io.tallyhall.api.bytes;

/** Bytes that are not a valid encoding of what was expected. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }
}
