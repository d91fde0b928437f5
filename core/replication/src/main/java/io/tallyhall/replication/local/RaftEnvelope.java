package io.tallyhall.replication.local;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.Message;
import org.jspecify.annotations.Nullable;

/**
 * A Raft message on its way between nodes.
 *
 * @param first where the sender's range begins, so that a node that does not know the group can
 *     tell whether one of its own replicas is about to split into it
 */
public record RaftEnvelope(long group, @Nullable Position first, Message message) {
  void write(ByteWriter out) {
    out.fixed64(group).bool(first != null);
    if (first != null) {
      first.write(out);
    }
    message.write(out);
  }

  public static RaftEnvelope decode(byte[] bytes) {
    return read(new ByteReader(bytes));
  }

  static RaftEnvelope read(ByteReader in) {
    return new RaftEnvelope(in.fixed64(), in.bool() ? Position.read(in) : null, Message.read(in));
  }
}
