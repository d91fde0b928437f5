package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.Entry;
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
  public void write(ByteWriter out) {
    out.fixed64(group).bool(config != null);
    if (config != null) {
      config.write(out);
    }
    start.vote().write(out);
    start.base().write(out);
    start.membership().write(out);
    out.list(start.entries(), Entry::write).varint(start.committed());
  }

  public static SavedReplica read(ByteReader in) {
    return new SavedReplica(
        in.fixed64(),
        in.bool() ? GroupConfig.read(in) : null,
        RaftStart.restarted(
            Vote.read(in), LogId.read(in), Membership.read(in), in.list(Entry::read), in.varint()));
  }
}
