package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** A learner's word that this voter of its pair may go on alone, after that term. */
public record AlonePromise(long voter, long term) {
  ByteWriter write(ByteWriter out) {
    return out.fixed64(voter).varint(term);
  }

  static AlonePromise read(ByteReader in) {
    return new AlonePromise(in.fixed64(), in.varint());
  }
}
