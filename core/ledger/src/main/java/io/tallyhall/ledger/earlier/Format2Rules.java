package io.tallyhall.ledger.earlier;

import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.KeyRecord;

/** Cluster formats 1 and 2, which last until a range applies {@link Command.Upgrade}. */
final class Format2Rules extends Format5Rules {
  @Override
  public boolean owesOverage() {
    return false;
  }

  @Override
  public KeyRecord asStored(KeyRecord record) {
    return record.asFormat2();
  }
}
