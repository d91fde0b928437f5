package io.tallyhall.bench.caller;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.tallyhall.api.Alert;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.Window;
import io.tallyhall.bench.json.StrictJson;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The generator's requests as HTTP calls, and their JSON answers as the audit takes them. */
public final class HttpJson {
  static final String LINES = "application/x-ndjson";

  private static final ObjectReader READER =
      StrictJson.MAPPER
          .readerFor(Reply.class)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** The fields of every answer that the generator can get. */
  record Reply(
      int index,
      Status status,
      @Nullable String message,
      @Nullable String decidedAt,
      @Nullable String expiresAt,
      @Nullable String resetsAt,
      @Nullable String limit,
      @Nullable HoldState hold,
      @Nullable Status decision,
      @Nullable Map<String, Long> amounts,
      @Nullable Map<String, Long> committed,
      @Nullable Map<String, Long> shortfall,
      @Nullable List<Usage> usage,
      @Nullable String name,
      @Nullable PeriodKind period,
      @Nullable Boolean grown,
      @Nullable String subject,
      @Nullable String member,
      long version,
      long retryAfterMs,
      boolean replayed) {}

  record Usage(
      String name,
      String meter,
      long limit,
      long used,
      long held,
      long overage,
      @Nullable Long nextLimit,
      @Nullable Long inWindow,
      String periodStart,
      @Nullable String periodEnd,
      @JsonProperty("final") boolean closed) {}

  record Posted(String type, String timestamp, Data data) {
    record Data(String workspace, int percent, Usage usage) {}
  }

  private interface Fields {
    void write(JsonGenerator json) throws IOException;
  }

  /** Neighbouring calls mostly have the same instants, which are slow to write and to read. */
  private long writtenMs;

  private String written = "";
  private long parsedMs;
  private String parsed = "";

  FullHttpRequest single(Request request) {
    return switch (request) {
      case Request.Decide decide ->
          call(HttpMethod.POST, "/v1/" + lower(decide.op()), json -> write(decide, json));
      case Request.ReadUsage read ->
          new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path(read) + "/usage");
      case Request.PutLimit put ->
          call(
              HttpMethod.PUT,
              path(put) + "/limits/" + put.name(),
              json -> {
                json.writeNumberField("limit", put.size());
                json.writeStringField("period", lower(put.spec().period()));
              });
      default -> throw new IllegalArgumentException("the generator never sends " + request);
    };
  }

  FullHttpRequest batch(List<Request.Decide> requests) {
    FullHttpRequest call =
        call(
            HttpMethod.POST,
            "/v1/batch",
            json -> {
              json.writeArrayFieldStart("requests");
              for (Request.Decide request : requests) {
                json.writeStartObject();
                json.writeStringField("op", lower(request.op()));
                write(request, json);
                json.writeEndObject();
              }
              json.writeEndArray();
            });
    call.headers().set(HttpHeaderNames.ACCEPT, LINES);
    return call;
  }

  /** Reads a buffer that is on the heap. */
  Reply read(ByteBuf body) throws IOException {
    return READER.readValue(
        body.array(), body.arrayOffset() + body.readerIndex(), body.readableBytes());
  }

  Answer answer(Reply reply) {
    Status status = reply.status();
    String message = requireNonNullElse(reply.message(), "");
    boolean replayed = reply.replayed();
    return switch (status) {
      case ALLOWED -> new Answer.Allowed(millis(reply.decidedAt()), hold(reply), replayed);
      case DENIED ->
          new Answer.Denied(
                  millis(reply.decidedAt()),
                  requireNonNull(reply.limit()),
                  millis(reply.resetsAt()),
                  replayed)
              .naming(reply.subject(), reply.member());
      case COMMITTED ->
          new Answer.Committed(
              amounts(reply.amounts()),
              amounts(reply.shortfall()),
              replayed,
              reply.decidedAt() == null ? null : millis(reply.decidedAt()));
      case REPORTED ->
          new Answer.Reported(
              amounts(reply.amounts()),
              requireNonNull(hold(reply)),
              reply.grown(),
              reply.decidedAt() == null ? null : millis(reply.decidedAt()));
      case VOIDED, RELEASED, EXPIRED -> new Answer.Closed(status, replayed);
      case CONFLICT -> new Answer.Conflict(message, reply.hold());
      case FOUND ->
          new Answer.Found(
                  requireNonNull(reply.decision()),
                  amounts(reply.amounts()),
                  millis(reply.decidedAt()),
                  hold(reply),
                  amounts(reply.committed()),
                  amounts(reply.shortfall()),
                  reply.limit())
              .by(Party.of(reply.subject(), reply.member()));
      case MOVING, BUSY, UNKNOWN -> new Answer.Retry(status, message, reply.retryAfterMs(), null);
      case OK -> reply.usage() == null ? limit(reply) : usage(reply.usage());
      default -> new Answer.Refused(status, message);
    };
  }

  private void write(Request.Decide request, JsonGenerator json) throws IOException {
    json.writeStringField("workspace", request.workspace());
    if (!request.key().isEmpty()) {
      json.writeStringField("key", request.key());
    }
    if (request.party().names(Per.SUBJECT)) {
      json.writeStringField("subject", request.party().subject());
    }
    if (request.party().names(Per.MEMBER)) {
      json.writeStringField("member", request.party().member());
    }
    writeIfAny("amounts", request.amounts(), json);
    writeIfAny("hold", request.growTo(), json);
    if (!request.labels().isEmpty()) {
      json.writeObjectField("labels", request.labels().toMap());
    }
    if (request.isFinal()) {
      json.writeBooleanField("final", true);
    }
    if (request.ttlMs() > 0) {
      json.writeNumberField("ttl_ms", request.ttlMs());
    }
    if (request.finishOnly()) {
      json.writeBooleanField("finish_only", true);
    }
    if (request.firstSentAtMs() != 0) {
      json.writeStringField("first_sent_at", text(request.firstSentAtMs()));
    }
  }

  private static void writeIfAny(String name, Amounts amounts, JsonGenerator json)
      throws IOException {
    if (!amounts.isEmpty()) {
      json.writeObjectFieldStart(name);
      for (int i = 0; i < amounts.size(); i++) {
        json.writeNumberField(amounts.meter(i), amounts.value(i));
      }
      json.writeEndObject();
    }
  }

  /** From a webhook's id and body. */
  public Alert alert(String id, byte[] body) throws IOException {
    Posted posted = READER.forType(Posted.class).readValue(body);
    return new Alert(
        Position.home(id),
        Alert.Type.valueOf(posted.type().toUpperCase(Locale.ROOT)),
        millis(posted.timestamp()),
        posted.data().workspace(),
        posted.data().percent(),
        usage(List.of(posted.data().usage())).limits().getFirst());
  }

  private Answer.Usage usage(List<Usage> limits) {
    return new Answer.Usage(
        limits.stream()
            .map(
                it ->
                    new LimitUsage(
                        it.name(),
                        it.meter(),
                        it.limit(),
                        it.used(),
                        it.held(),
                        requireNonNullElse(it.nextLimit(), it.limit()),
                        millis(it.periodStart()),
                        millis(it.periodEnd()),
                        it.closed(),
                        false,
                        it.overage(),
                        0,
                        0,
                        it.inWindow() == null
                            ? null
                            : new Window(Answer.NEVER, it.inWindow(), Window.EMPTY),
                        false))
            .toList());
  }

  private static Answer limit(Reply reply) {
    String name = requireNonNull(reply.name());
    return new Answer.Limit(
        name,
        LimitSpec.of(name, requireNonNull(reply.period())),
        Long.parseLong(requireNonNull(reply.limit())),
        reply.version());
  }

  private Answer.@Nullable HoldView hold(Reply reply) {
    return reply.hold() == null
        ? null
        : new Answer.HoldView(reply.hold(), millis(reply.expiresAt()));
  }

  private String text(long epochMs) {
    if (epochMs != writtenMs) {
      writtenMs = epochMs;
      written = Instant.ofEpochMilli(epochMs).toString();
    }
    return written;
  }

  private long millis(@Nullable String instant) {
    if (instant == null) {
      return Answer.NEVER;
    }
    if (!instant.equals(parsed)) {
      parsedMs = Instant.parse(instant).toEpochMilli();
      parsed = instant;
    }
    return parsedMs;
  }

  private static FullHttpRequest call(HttpMethod method, String path, Fields fields) {
    ByteBuf body = ByteBufAllocator.DEFAULT.ioBuffer();
    OutputStream out = new ByteBufOutputStream(body);
    try (JsonGenerator json = StrictJson.MAPPER.createGenerator(out)) {
      json.writeStartObject();
      fields.write(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    FullHttpRequest call = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, body);
    call.headers()
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    return call;
  }

  private static String path(Request.OnWorkspace request) {
    return "/v1/workspaces/"
        + URLEncoder.encode(request.workspace(), StandardCharsets.UTF_8).replace("+", "%20");
  }

  private static Amounts amounts(@Nullable Map<String, Long> byMeter) {
    return byMeter == null ? Amounts.NONE : Amounts.of(byMeter);
  }

  private static String lower(Enum<?> name) {
    return name.name().toLowerCase(Locale.ROOT);
  }
}
