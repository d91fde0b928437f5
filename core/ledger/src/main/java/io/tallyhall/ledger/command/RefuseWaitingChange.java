package io.tallyhall.ledger.command;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * Ends a due change that its leader cannot make, so that the workspace goes on. From cluster format
 * 9.
 *
 * @param version of the settings in which the leader found it
 */
public record RefuseWaitingChange(Position home, String workspace, long version, String reason)
    implements Command.OfPlans {
  @Override
  public void write(ByteWriter out) {
    CommandCodec.start(Tag.REFUSE_WAITING_CHANGE, this, out).varint(version).string(reason);
  }
}
