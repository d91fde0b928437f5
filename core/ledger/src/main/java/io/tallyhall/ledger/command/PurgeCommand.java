package io.tallyhall.ledger.command;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;

/** Drops the next of the subjects' rows that this range has from before a workspace's purge. */
public record PurgeCommand(Position home, String workspace) implements Command.OfPlans {
  @Override
  public void write(ByteWriter out) {
    CommandCodec.start(Tag.PURGE_ROWS, this, out);
  }
}
