package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.netty.handler.codec.http.FullHttpResponse;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * The workspace and key that an answer repeats, so that a caller can tell that the answer is its
 * own. An empty one is left out.
 */
record EchoedFields(String workspace, String key) {
  private static final SerializableString WORKSPACE = new SerializedString("workspace");
  private static final SerializableString KEY = new SerializedString("key");

  /** For a request that may be invalid: whichever of the two can be read and is within bounds. */
  static EchoedFields ofReadable(Supplier<String> workspace, Supplier<String> key) {
    return new EchoedFields(readable(workspace), readable(key));
  }

  static Answer refusal(InvalidRequestException cause) {
    return new Answer.Refused(Status.INVALID, String.valueOf(cause.getMessage()));
  }

  FullHttpResponse reply(Answer answer) {
    return Responses.of(answer, json -> write(answer, json));
  }

  void write(Answer answer, JsonGenerator json) throws IOException {
    new AnswerJson(json).write(answer);
    if (!workspace.isEmpty()) {
      json.writeFieldName(WORKSPACE);
      json.writeString(workspace);
    }
    if (!key.isEmpty()) {
      json.writeFieldName(KEY);
      json.writeString(key);
    }
  }

  private static String readable(Supplier<String> field) {
    try {
      String text = field.get();
      Rules.checkText("text", text);
      return text;
    } catch (InvalidRequestException e) {
      return "";
    }
  }
}
