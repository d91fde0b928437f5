package io.tallyhall.api;

/** Where a reservation stands. The order is part of the wire and disk formats. */
public enum HoldState {
  OPEN,
  COMMITTED,
  RELEASED,
  EXPIRED
}
