package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The requests and answers of one feature. api/protocol.md lists the tags that are reserved. */
interface FeatureCodec {
  /** False, with nothing written, if it is another feature's. */
  boolean write(Request request, ByteWriter out);

  /** Likewise. It leaves out what a client of that protocol version cannot read. */
  boolean write(Answer answer, int version, ByteWriter out);

  /** Null, with nothing read, if the tag is another feature's. */
  @Nullable Request readRequest(int tag, ByteReader in);

  /** Likewise. */
  @Nullable Answer readAnswer(int tag, ByteReader in);
}
