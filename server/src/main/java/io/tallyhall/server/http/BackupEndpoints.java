package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.server.runtime.RunningNode;
import io.tallyhall.server.security.Scope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.stream.Stream;

/** The calls that {@code tallyhall backup} and {@code restore} make to particular nodes. */
final class BackupEndpoints {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  private BackupEndpoints() {}

  static void addTo(Routes routes, RunningNode node) {
    for (Class<?> type : BackupRequest.class.getPermittedSubclasses()) {
      routes.add(
          "POST /v1/admin/backup/" + type.getSimpleName().toLowerCase(Locale.ROOT),
          Routes.Guard.of(Scope.ADMIN),
          type != BackupRequest.Load.class,
          call -> serve(node, call, parse(call.content(), type.asSubclass(BackupRequest.class))));
    }
  }

  /** The caller has this address from a listing, and it may have passed to another cluster. */
  private static void serve(RunningNode node, HttpCall call, BackupRequest request) {
    String meant = call.headers().get("Tallyhall-Cluster");
    if (meant != null && !meant.equals(Long.toString(node.cluster().id()))) {
      call.reply(Responses.refusal(Status.NOT_FOUND, "its address leads to another cluster"));
    } else {
      node.backup(
          request, HttpCall.OFF_THREAD, reply -> call.replyFromAnyThread(response(call, reply)));
    }
  }

  private static BackupRequest parse(byte[] body, Class<? extends BackupRequest> type) {
    if (type == BackupRequest.Load.class) {
      try {
        return BackupRequest.Load.read(new ByteReader(body));
      } catch (MalformedException e) {
        throw new InvalidRequestException("the body is no page of keys: " + e.getMessage());
      }
    }
    var snakeCase = new PropertyNamingStrategies.SnakeCaseStrategy();
    JsonFields.parse(body)
        .only(
            Stream.of(type.getRecordComponents())
                .map(field -> snakeCase.translate(field.getName()))
                .toList());
    try {
      return JSON.readValue(body, type);
    } catch (JacksonException e) {
      throw new InvalidRequestException(JsonFields.shorten(e.getOriginalMessage()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FullHttpResponse response(HttpCall call, BackupReply reply) {
    CharSequence binary = HttpHeaderValues.APPLICATION_OCTET_STREAM;
    if (reply instanceof BackupReply.Page page
        && call.headers().contains(HttpHeaderNames.ACCEPT, binary, true)) {
      ByteWriter out = new ByteWriter(BackupRequest.PAGE_BYTES);
      page.write(out);
      return Responses.content(
          Status.OK.httpCode(), binary, Unpooled.wrappedBuffer(out.array(), 0, out.size()));
    }
    return reply instanceof BackupReply.Failed failed
        ? Responses.refusal(failed.status(), failed.message())
        : Responses.ok(reply);
  }
}
