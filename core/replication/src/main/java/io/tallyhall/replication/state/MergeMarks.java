package io.tallyhall.replication.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.replication.Seal;
import org.jspecify.annotations.Nullable;

/**
 * What merges have left in a group's {@link GroupConfig}. From cluster format 6.
 *
 * @param mergedAt the generation of the last merge into this range or an ancestor; 0 if none
 * @param endMergedAt the same, as it was when the cut at the range's end was made
 */
public record MergeMarks(
    long mergedAt, long endMergedAt, @Nullable Seal seal, AbsorbedSignatures absorbed) {
  static final MergeMarks NONE = new MergeMarks(0, 0, null, AbsorbedSignatures.NONE);

  /** For a piece of a split. */
  MergeMarks ofPiece(Bounds piece, boolean endsAtANewCut) {
    return new MergeMarks(
        mergedAt, endsAtANewCut ? mergedAt : endMergedAt, null, absorbed.within(piece));
  }

  void write(ByteWriter out) {
    out.varint(mergedAt).varint(endMergedAt).bool(seal != null);
    if (seal != null) {
      out.bytes(seal.encode());
    }
    absorbed.write(out);
  }

  static MergeMarks read(ByteReader in) {
    return new MergeMarks(
        in.varint(),
        in.varint(),
        in.bool() ? Seal.decode(in.bytes()) : null,
        AbsorbedSignatures.read(in));
  }
}
