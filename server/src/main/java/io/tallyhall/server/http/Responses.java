package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes HTTP responses. */
final class Responses {
  /**
   * A refusal for want of room is kept back this long. Its connection runs nothing meanwhile, which
   * slows even a caller that ignores {@code Retry-After}.
   */
  static final long REFUSAL_DELAY_MS = 1_000;

  private static final long RETRY_AFTER_MS = 1_000;

  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** Writes the fields of a body's outer object, or for {@link #encode} the whole body. */
  interface Fields {
    void write(JsonGenerator json) throws IOException;
  }

  private Responses() {}

  static FullHttpResponse of(Answer answer) {
    return of(answer, json -> new AnswerJson(json).write(answer));
  }

  /** With the cluster's time, if the node knows it. */
  static FullHttpResponse asOf(Answer answer, @Nullable Long nowMs) {
    return of(
        answer,
        json -> {
          var fields = new AnswerJson(json);
          fields.write(answer);
          if (nowMs != null) {
            json.writeStringField("as_of", Instant.ofEpochMilli(nowMs).toString());
          }
          if (answer instanceof Answer.Workspaces page && !page.purged().isEmpty()) {
            fields.objects(
                "purged_periods",
                page.purged(),
                span -> {
                  fields.instant("ended_from", span.fromMs());
                  fields.instant("ended_through", span.throughMs());
                });
          }
        });
  }

  /** The code and headers that {@code answer} calls for, over a body of these fields. */
  static FullHttpResponse of(Answer answer, Fields fields) {
    FullHttpResponse response = json(answer.status().httpCode(), fields);
    if (answer instanceof Answer.Retry retry) {
      retryAfter(response, retry.retryAfterMs());
    } else if (answer instanceof Answer.Denied denied && denied.retryAfterMs() != null) {
      retryAfter(response, denied.retryAfterMs());
    } else if (answer.status() == Status.UNAUTHORIZED) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return response;
  }

  /** With a time to come back, if the status asks for a resend. */
  static FullHttpResponse refusal(Status status, String message) {
    return of(
        switch (status) {
          case MOVING, BUSY, UNKNOWN -> new Answer.Retry(status, message, RETRY_AFTER_MS, null);
          default -> new Answer.Refused(status, message);
        });
  }

  /** {@code invalid}, under a more exact code than 400. */
  static FullHttpResponse invalid(HttpResponseStatus code, String message) {
    return refusal(Status.INVALID, message).setStatus(code);
  }

  static FullHttpResponse busy(String why) {
    return refusal(Status.BUSY, Answer.Retry.nothingCharged("busy: " + why));
  }

  /** The components of a record or the entries of a map, after {@code "status": "ok"}. */
  static FullHttpResponse ok(Object content) {
    ObjectNode body = JSON.createObjectNode().put("status", "ok");
    body.setAll(JSON.<ObjectNode>valueToTree(content));
    return json(
        Status.OK.httpCode(),
        json -> {
          for (Map.Entry<String, JsonNode> field : body.properties()) {
            json.writeObjectField(field.getKey(), field.getValue());
          }
        });
  }

  static FullHttpResponse json(int code, Fields fields) {
    return content(code, HttpHeaderValues.APPLICATION_JSON, object(fields));
  }

  static ByteBuf object(Fields fields) {
    return encode(
        json -> {
          json.writeStartObject();
          fields.write(json);
          json.writeEndObject();
          json.writeRaw('\n');
        });
  }

  static ByteBuf encode(Fields text) {
    ByteBuf body = ByteBufAllocator.DEFAULT.ioBuffer();
    try (JsonGenerator json = JSON.createGenerator((OutputStream) new ByteBufOutputStream(body))) {
      json.setRootValueSeparator(null);
      text.write(json);
      json.flush();
      return body.retain();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      body.release();
    }
  }

  static FullHttpResponse content(int code, CharSequence type, ByteBuf body) {
    var response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(code), body);
    response
        .headers()
        .add(HttpHeaderNames.DATE, HttpDate.now())
        .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .add(HttpHeaderNames.CONTENT_TYPE, type)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    return response;
  }

  static void retryAfter(FullHttpResponse response, long ms) {
    response.headers().set(HttpHeaderNames.RETRY_AFTER, retrySeconds(ms));
  }

  static long retrySeconds(long ms) {
    return Math.max(1, Math.ceilDiv(ms, 1_000));
  }
}
