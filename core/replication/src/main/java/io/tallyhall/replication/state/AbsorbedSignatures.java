package io.tallyhall.replication.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The signatures of the ranges that merges have ended within a range's bounds. By these, a replica
 * of such a range can still be told from one that ran in a copy of the cluster.
 *
 * @param kept oldest first, each with the generation of its merge
 * @param forgottenThrough those of merges up to this generation may have made room
 */
public record AbsorbedSignatures(List<RangeSignature> kept, long forgottenThrough) {
  static final int MOST_KEPT = 1_024;
  static final AbsorbedSignatures NONE = new AbsorbedSignatures(List.of(), 0);

  /** Only for the signature of a range that has ended, if it ever was. */
  boolean refute(RangeSignature claim) {
    return claim.generation() >= forgottenThrough
        && kept.stream().noneMatch(one -> one.signer() == claim.signer());
  }

  AbsorbedSignatures plus(AbsorbedSignatures others) {
    List<RangeSignature> all =
        Stream.concat(kept.stream(), others.kept.stream())
            .sorted(Comparator.comparingLong(RangeSignature::generation))
            .toList();
    int excess = Math.max(0, all.size() - MOST_KEPT);
    long forgotten = Math.max(forgottenThrough, others.forgottenThrough);
    return new AbsorbedSignatures(
        List.copyOf(all.subList(excess, all.size())),
        excess == 0 ? forgotten : Math.max(forgotten, all.get(excess - 1).generation()));
  }

  AbsorbedSignatures within(Bounds bounds) {
    return new AbsorbedSignatures(
        kept.stream().filter(one -> bounds.contains(one.first())).toList(), forgottenThrough);
  }

  void write(ByteWriter out) {
    out.list(kept, RangeSignature::write).varint(forgottenThrough);
  }

  static AbsorbedSignatures read(ByteReader in) {
    return new AbsorbedSignatures(in.list(RangeSignature::read), in.varint());
  }
}
