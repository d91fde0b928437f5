package io.tallyhall.ledger.command;

/** The state of a used key: an open hold, or a finished record. */
public sealed interface KeyState extends Outcome permits Hold, KeyRecord {
  long decidedAtMs();
}
