package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tallyhall.api.Status;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;

/** Answers a batch with one JSON object, once every call in it has ended. */
final class WholeBatch implements Consumer<CallResult> {
  private final HttpCall call;
  private final CallResult[] results;
  private int missing;

  WholeBatch(HttpCall call, int size) {
    this.call = call;
    this.results = new CallResult[size];
    this.missing = size;
    replyIfComplete();
  }

  @Override
  public void accept(CallResult result) {
    results[result.index()] = result;
    missing--;
    replyIfComplete();
  }

  private void replyIfComplete() {
    if (missing == 0) {
      call.reply(Responses.json(Status.OK.httpCode(), this::write));
    }
  }

  private void write(JsonGenerator json) throws IOException {
    json.writeStringField("status", TextForms.STATUSES.of(Status.OK));
    new AnswerJson(json).objects("answers", Arrays.asList(results), result -> result.write(json));
  }
}
