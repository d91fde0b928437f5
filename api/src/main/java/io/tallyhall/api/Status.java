package io.tallyhall.api;

/** What an answer says, with its HTTP code. The order is part of the wire format. */
public enum Status {
  OK(200),
  ALLOWED(200),
  DENIED(429),
  VOIDED(410),
  COMMITTED(200),
  RELEASED(200),
  EXTENDED(200),
  EXPIRED(410),
  CONFLICT(409),
  MISMATCH(422),
  MOVING(503),
  BUSY(503),
  UNKNOWN(504),
  NO_LIMIT(404),
  NOT_FOUND(404),
  TOO_OLD(410),
  INVALID(400),
  UNAUTHORIZED(401),
  FORBIDDEN(403),
  FOUND(200),
  GRANTED(200),
  REPORTED(200),
  REFUNDED(200),
  TAKEN_BACK(200);

  private final int httpCode;

  Status(int httpCode) {
    this.httpCode = httpCode;
  }

  public int httpCode() {
    return httpCode;
  }
}
