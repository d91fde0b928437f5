package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tallyhall.api.Answer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * How one decision call ended.
 *
 * @param index the call's place in its batch, or 0
 * @param usage the answer to the read that {@code include_usage} asks for
 */
record CallResult(int index, EchoedFields echo, Answer answer, @Nullable Answer usage) {
  void write(JsonGenerator json) throws IOException {
    echo.write(answer, json);
    if (usage != null) {
      new AnswerJson(json).writeUsage(usage);
    }
  }
}
