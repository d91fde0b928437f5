package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/** A request as a tag and its fields, which its {@link FeatureCodec} knows. */
public final class RequestCodec {
  /** Begins the refusal of an unknown request, in every release. Callers look for it. */
  private static final String UNKNOWN = "no request has the tag ";

  private RequestCodec() {}

  /** Whether a node of an earlier release has refused a request that it does not know. */
  public static boolean isUnknownRequest(Answer answer) {
    return answer instanceof Answer.Refused refused && refused.message().contains(UNKNOWN);
  }

  public static void write(Request request, ByteWriter out) {
    for (FeatureCodec codec : Features.CODECS) {
      if (codec.write(request, out)) {
        return;
      }
    }
    throw new AssertionError("no encoding for " + request);
  }

  /** Throws {@link MalformedException} or {@link InvalidRequestException} on bad bytes. */
  public static Request read(ByteReader in) {
    int tag = in.u8();
    return tag == RoutingCodec.RELAY ? new Request.Relay(read(in.u8(), in)) : read(tag, in);
  }

  private static Request read(int tag, ByteReader in) {
    for (FeatureCodec codec : Features.CODECS) {
      Request request = codec.readRequest(tag, in);
      if (request != null) {
        return request;
      }
    }
    throw new MalformedException(UNKNOWN + tag);
  }

  /** Reads only the tag. If it is a decision's, the workspace comes next. */
  public static @Nullable Op readOp(ByteReader in) {
    int tag = in.u8();
    if (tag == DecisionCodec.NUMBERED) {
      in.varint();
      tag = in.u8();
    }
    return DecisionCodec.opOf(tag == DecisionCodec.WITH_OPTIONS ? in.u8() : tag);
  }

  /** Bytes left over would be a field that this version does not know, and must not ignore. */
  static Request readWhole(ByteReader in) {
    Request request = read(in);
    if (in.remaining() > 0) {
      throw new MalformedException("the request has bytes after its last field");
    }
    return request;
  }
}
