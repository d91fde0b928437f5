package io.tallyhall.server.http;

import io.netty.buffer.ByteBuf;
import io.tallyhall.api.Answer;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/**
 * How a gateway's call ended.
 *
 * @param key empty if the call got none
 * @param rateLimit the header's value, or empty
 * @param waitMs until a denied call would fit
 */
public record GateAnswer(
    Answer answer, String workspace, String key, String rateLimit, OptionalLong waitMs) {
  /** Lets the application behind the proxy look the charge up, or refund it. */
  public static final String KEY_HEADER = "tallyhall-key";

  /** For proxies that read no body. */
  public static final String STATUS_HEADER = "tallyhall-status";

  public static GateAnswer refusing(Answer refusal) {
    return new GateAnswer(refusal, "", "", "", OptionalLong.empty());
  }

  public String status() {
    return TextForms.STATUSES.of(answer.status());
  }

  /** Gives the names and values of the headers that are meant for the proxy's user. */
  public void forUser(BiConsumer<String, String> header) {
    if (!rateLimit.isEmpty()) {
      header.accept("ratelimit", rateLimit);
    }
    waitMs.ifPresent(ms -> header.accept("retry-after", Long.toString(Responses.retrySeconds(ms))));
  }

  /** The JSON of a charge's answer. The caller releases it. */
  public ByteBuf body() {
    return Responses.object(json -> echo().write(answer, json));
  }

  EchoedFields echo() {
    return new EchoedFields(workspace, key);
  }
}
