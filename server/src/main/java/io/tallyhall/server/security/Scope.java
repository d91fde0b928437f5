package io.tallyhall.server.security;

/** A kind of call that a token may make. */
public enum Scope {
  /** The seven decision calls, and usage. */
  DECIDE,
  /** Everything that changes nothing. */
  READ,
  /** Limits, grants, usage and the list of workspaces. */
  BILLING,
  /** Everything. */
  ADMIN
}
