package io.tallyhall.audit.history;

/** The promises in docs/promises.md. */
public enum Promise {
  P1,
  P2,
  P3,
  P4,
  P5,
  P6,
  P7,
  P8,
  P9,
  /** The feed has each bill exactly once. */
  FEED,
  /** Each alert comes, says what is true, and keeps its id. */
  ALERTS,
  /** An answer that the API does not allow for that request. */
  API
}
