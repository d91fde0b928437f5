package io.tallyhall.replication.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.LogId;
import io.tallyhall.replication.Seal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a group's replicated state that the host keeps.
 *
 * @param splits the group's latest split entries, oldest first
 */
public record GroupConfig(Bounds bounds, long generation, List<LogId> splits, MergeMarks merges) {
  private static final int SPLITS_KEPT = 32;

  /** Set in a stored generation, so that a group which no merge has touched keeps its bytes. */
  private static final long MERGES_FOLLOW = 1L << 62;

  public static GroupConfig founding(Bounds bounds) {
    return new GroupConfig(bounds, 1, List.of(), MergeMarks.NONE);
  }

  /**
   * Whether this shows that the sealed range which begins at {@code first} will never be absorbed
   * under that seal. A cut that was made again after a merge shows nothing.
   */
  public boolean rulesOut(Seal seal, Position first) {
    return bounds.last().equals(first.previous())
        && generation > seal.generation()
        && merges.endMergedAt() <= seal.generation();
  }

  /** Whether this shows that the other range, which made that signature, is no more. */
  public boolean supersedes(RangeSignature other) {
    return bounds.contains(other.first()) && generation > other.generation();
  }

  /** Whether it also shows that the signature is of another history. */
  public boolean refutes(RangeSignature other) {
    return supersedes(other) && merges.absorbed().refute(other);
  }

  GroupConfig nextGeneration() {
    return new GroupConfig(bounds, generation + 1, splits, merges);
  }

  GroupConfig with(@Nullable Seal seal) {
    return new GroupConfig(
        bounds,
        generation + 1,
        splits,
        new MergeMarks(merges.mergedAt(), merges.endMergedAt(), seal, merges.absorbed()));
  }

  GroupConfig widened(GroupConfig right, List<Long> itsSigners) {
    long next = Math.max(generation, right.generation) + 1;
    List<RangeSignature> ended =
        itsSigners.stream()
            .map(one -> new RangeSignature(right.bounds.first(), next, one))
            .toList();
    AbsorbedSignatures absorbed =
        merges.absorbed().plus(right.merges.absorbed()).plus(new AbsorbedSignatures(ended, 0));
    return new GroupConfig(
        new Bounds(bounds.first(), right.bounds.last()),
        next,
        splits,
        new MergeMarks(next, right.merges.endMergedAt(), null, absorbed));
  }

  GroupConfig ofChild(Bounds child) {
    return new GroupConfig(
        child,
        generation + 1,
        List.of(),
        merges.ofPiece(child, !child.last().equals(bounds.last())));
  }

  /** The parent, once {@code split} has taken everything from {@code firstLost} on. */
  GroupConfig narrowed(LogId split, Position firstLost) {
    List<LogId> kept =
        new ArrayList<>(splits.subList(splits.size() < SPLITS_KEPT ? 0 : 1, splits.size()));
    kept.add(split);
    var rest = new Bounds(bounds.first(), firstLost.previous());
    return new GroupConfig(rest, generation + 1, kept, merges.ofPiece(rest, true));
  }

  public void write(ByteWriter out) {
    bounds.write(out);
    boolean marked = !merges.equals(MergeMarks.NONE);
    out.varint(generation | (marked ? MERGES_FOLLOW : 0)).list(splits, LogId::write);
    if (marked) {
      merges.write(out);
    }
  }

  public static GroupConfig read(ByteReader in) {
    Bounds bounds = Bounds.read(in);
    long generation = in.varint();
    return new GroupConfig(
        bounds,
        generation & ~MERGES_FOLLOW,
        in.list(LogId::read),
        (generation & MERGES_FOLLOW) == 0 ? MergeMarks.NONE : MergeMarks.read(in));
  }
}
