package io.tallyhall.replication.local;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.Message;
import io.tallyhall.replication.state.MergeMarks;
import org.jspecify.annotations.Nullable;

/**
 * A Raft message on its way between nodes.
 *
 * @param first where the sender's range begins, so that a node that does not know the group can
 *     tell whether one of its own replicas is about to split into it
 * @param mergedAt see {@link MergeMarks}; it tells an absorbed group from a later one that begins
 *     there
 */
public record RaftEnvelope(long group, @Nullable Position first, long mergedAt, Message message) {
  private enum Form {
    BARE,
    PLACED,
    /** From cluster format 6. */
    MERGED
  }

  void write(ByteWriter out) {
    Form form = first == null ? Form.BARE : mergedAt == 0 ? Form.PLACED : Form.MERGED;
    out.fixed64(group).u8(form.ordinal());
    if (first != null) {
      first.write(out);
    }
    if (form == Form.MERGED) {
      out.varint(mergedAt);
    }
    message.write(out);
  }

  public static RaftEnvelope decode(byte[] bytes) {
    return read(new ByteReader(bytes));
  }

  static RaftEnvelope read(ByteReader in) {
    long group = in.fixed64();
    int form = in.upTo(Form.MERGED.ordinal());
    return new RaftEnvelope(
        group,
        form == Form.BARE.ordinal() ? null : Position.read(in),
        form == Form.MERGED.ordinal() ? in.varint() : 0,
        Message.read(in));
  }
}
