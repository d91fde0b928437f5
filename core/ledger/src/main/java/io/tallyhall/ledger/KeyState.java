package io.tallyhall.ledger;

/** What a used key stands for. */
public sealed interface KeyState extends Outcome permits Hold, KeyRecord {
  long decidedAtMs();
}
