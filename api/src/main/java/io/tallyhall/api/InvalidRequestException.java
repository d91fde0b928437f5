package io.tallyhall.api;

/** Bad input. The message names the field and the rule, and becomes an {@code invalid} answer. */
public final class InvalidRequestException extends IllegalArgumentException {
  public InvalidRequestException(String message) {
    super(message);
  }
}
