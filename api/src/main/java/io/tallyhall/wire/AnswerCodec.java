package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;

/** An answer as a tag and its fields, which its {@link FeatureCodec} knows. */
public final class AnswerCodec {
  /** The frame's last {@code Retry} again, with another delay. Only within a frame. */
  static final int SAME_RETRY = 18;

  /** Not an answer, but sent among them. */
  static final int FLOW_CONTROL = 19;

  private AnswerCodec() {}

  public static void write(Answer answer, ByteWriter out) {
    write(answer, Hello.VERSION, out);
  }

  static void write(Answer answer, int version, ByteWriter out) {
    for (FeatureCodec codec : Features.CODECS) {
      if (codec.write(answer, version, out)) {
        return;
      }
    }
    throw new AssertionError("no encoding for " + answer);
  }

  /** Throws {@link MalformedException} or {@link InvalidRequestException} on bad bytes. */
  public static Answer read(ByteReader in) {
    return read(in.u8(), in);
  }

  static Answer read(int tag, ByteReader in) {
    for (FeatureCodec codec : Features.CODECS) {
      Answer answer = codec.readAnswer(tag, in);
      if (answer != null) {
        return answer;
      }
    }
    throw new MalformedException("no answer has the tag " + tag);
  }
}
