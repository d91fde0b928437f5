package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.Future;
import io.tallyhall.api.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Answers a batch with a line of JSON for each call, so that a slow call does not delay the others.
 * A line waits a moment for the rest, and so most batches are answered in one write.
 */
final class StreamedBatch implements Consumer<CallResult> {
  private static final long LINGER_NANOS = 6_000_000;

  /** A thread that is short of room cannot afford several writes for each small batch. */
  private static final int LINGER_ROUNDS = 2;

  private static final int SMALL_BATCH = 32;

  private static final AsciiString TYPE = AsciiString.cached("application/x-ndjson");
  private static final Pattern ACCEPTS =
      Pattern.compile(
          "(?i)(^|,)\\s*+application/x-ndjson\\s*+(?!;\\s*+q=0(\\.0*+)?\\s*+(,|$))([;,]|$)");

  private final HttpCall call;
  private final List<CallResult> unwritten = new ArrayList<>();
  private final int lingerRounds;
  private int missing;
  private @Nullable Future<?> flush;

  StreamedBatch(HttpCall call, int size) {
    this.call = call;
    this.missing = size;
    this.lingerRounds = size <= SMALL_BATCH ? LINGER_ROUNDS : 0;
    if (size == 0) {
      call.reply(takeLines());
    }
  }

  static boolean isAskedFor(HttpHeaders headers) {
    String accept = headers.get(HttpHeaderNames.ACCEPT);
    return accept != null && (TYPE.contentEquals(accept) || ACCEPTS.matcher(accept).find());
  }

  @Override
  public void accept(CallResult result) {
    unwritten.add(result);
    if (--missing == 0) {
      finish();
    } else if (flush == null) {
      long lingerNanos = Math.max(LINGER_NANOS, lingerRounds * call.responder().roundNanos());
      flush = call.responder().after(lingerNanos, this::flush);
    }
  }

  private void finish() {
    if (flush != null) {
      flush.cancel(false);
    }
    call.reply(takeLines());
  }

  private void flush() {
    flush = null;
    call.responder().respondInPart(takeLines());
  }

  private FullHttpResponse takeLines() {
    FullHttpResponse lines =
        Responses.content(Status.OK.httpCode(), TYPE, Responses.encode(this::writeLines));
    unwritten.clear();
    return lines;
  }

  private void writeLines(JsonGenerator json) throws IOException {
    for (CallResult result : unwritten) {
      json.writeStartObject();
      json.writeNumberField("index", result.index());
      result.write(json);
      if (call.forwarded().takeResent(result.index())) {
        json.writeBooleanField("resent", true);
      }
      json.writeEndObject();
      json.writeRaw('\n');
    }
  }
}
