package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.Entry;
import io.tallyhall.raft.History;
import io.tallyhall.raft.LogId;
import io.tallyhall.raft.Membership;
import io.tallyhall.raft.RaftStart;
import io.tallyhall.raft.Vote;
import io.tallyhall.replication.state.GroupConfig;
import org.jspecify.annotations.Nullable;

/**
 * All that a disk holds of a replica, apart from its machine's image and its records.
 *
 * @param config null for an empty replica
 */
public record SavedReplica(long group, @Nullable GroupConfig config, RaftStart start) {
  private enum Form {
    EMPTY,
    UNSIGNED,
    /** From cluster format 6. */
    SIGNED
  }

  public void write(ByteWriter out) {
    Form form =
        config == null ? Form.EMPTY : start.history().isEmpty() ? Form.UNSIGNED : Form.SIGNED;
    out.fixed64(group).u8(form.ordinal());
    if (config != null) {
      config.write(out);
    }
    start.vote().write(out);
    start.base().write(out);
    start.membership().write(out);
    if (form == Form.SIGNED) {
      start.history().write(out);
    }
    out.list(start.entries(), Entry::write).varint(start.committed());
  }

  public static SavedReplica read(ByteReader in) {
    long group = in.fixed64();
    Form form = in.oneOf(Form.values());
    return new SavedReplica(
        group,
        form == Form.EMPTY ? null : GroupConfig.read(in),
        RaftStart.restarted(
            Vote.read(in),
            LogId.read(in),
            Membership.read(in),
            form == Form.SIGNED ? History.read(in) : History.NONE,
            in.list(Entry::read),
            in.varint()));
  }
}
