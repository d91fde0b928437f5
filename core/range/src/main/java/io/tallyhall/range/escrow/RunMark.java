package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * A holder's word that each of its holds whose end lies before {@code beforeMs} has ended, or ends
 * by a claim of this run of {@link LateEnds} that it has sent. From cluster format 8.
 *
 * @param first the number of the run's first claim
 * @param last the end of the holder's bounds
 * @param isFinal the whole run has been sent
 */
record RunMark(long first, Position last, long beforeMs, boolean isFinal) {
  void write(ByteWriter out) {
    last.write(out.varint(first));
    out.varint(beforeMs).bool(isFinal);
  }

  static RunMark read(ByteReader in) {
    return new RunMark(in.varint(), Position.read(in), in.varint(), in.bool());
  }
}
