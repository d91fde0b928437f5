package io.tallyhall.ledger;

import io.tallyhall.api.bytes.ByteReader;

/** The first byte of a command in the log. The order is part of the disk format. */
enum Tag {
  CHARGE,
  RESERVE,
  VERSION_1_COMMIT,
  RELEASE,
  EXTEND,
  REVIEW,
  CLOSE,
  VERSION_1_PUT,
  VERSION_1_DELETE,
  GRANT,
  ADOPT,
  SETTLE,
  GIVE,
  RECEIVE,
  PUT,
  OPEN,
  COMMIT,
  DELETE,
  OWNED_RESERVE,
  RECORD,
  RESTORE,
  MAY_CLAIM,
  ROUND,
  JUDGE,
  COPY,
  UPGRADE,
  OWE,
  EXTEND_ONCE;

  private static final Tag[] ALL = values();

  static Tag read(ByteReader in) {
    return in.oneOf(ALL);
  }
}
