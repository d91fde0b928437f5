package io.tallyhall.replication.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.LogId;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a group's replicated state that the host keeps.
 *
 * @param splits the group's latest split entries, oldest first
 */
public record GroupConfig(Bounds bounds, long generation, List<LogId> splits) {
  private static final int SPLITS_KEPT = 32;

  public static GroupConfig founding(Bounds bounds) {
    return new GroupConfig(bounds, 1, List.of());
  }

  GroupConfig nextGeneration() {
    return new GroupConfig(bounds, generation + 1, splits);
  }

  /** The parent, once {@code split} has taken everything from {@code firstLost} on. */
  GroupConfig narrowed(LogId split, Position firstLost) {
    List<LogId> kept =
        new ArrayList<>(splits.subList(splits.size() < SPLITS_KEPT ? 0 : 1, splits.size()));
    kept.add(split);
    return new GroupConfig(new Bounds(bounds.first(), firstLost.previous()), generation + 1, kept);
  }

  public void write(ByteWriter out) {
    bounds.write(out);
    out.varint(generation).list(splits, LogId::write);
  }

  public static GroupConfig read(ByteReader in) {
    return new GroupConfig(Bounds.read(in), in.varint(), in.list(LogId::read));
  }
}
