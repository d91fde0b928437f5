package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HistorySum;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Status;
import java.io.IOException;
import java.util.List;

/**
 * Adds up the ranges' answers to one read of history. It takes its room before each, and sends a
 * long answer only as fast as the caller reads it. The room is changed on the call's thread.
 */
final class HistoryAnswer {
  /** Enough that a workspace which has filled its part of the room is refused before any work. */
  private static final long FIRST_BYTES = 16 << 10;

  private static final int AMOUNTS_IN_A_PART = 4_096;
  private static final long POLL_NANOS = 2_000_000;

  private static final Answer TOO_LARGE =
      new Answer.Refused(
          Status.INVALID,
          "group: this history has more rows than a node's heap can add up; group by fewer labels, or add up the feed");

  private final HttpCall call;
  private final BodyRoom room;
  private final ReadHistory first;
  private final HistorySum sum = new HistorySum();
  private long takenBytes;

  HistoryAnswer(HttpCall call, BodyRoom room, ReadHistory first) {
    this.call = call;
    this.room = room;
    this.first = first;
  }

  void begin() {
    call.forwarded().whenEnded(this::giveBack);
    if (take(FIRST_BYTES)) {
      ask(first);
    }
  }

  private void ask(ReadHistory request) {
    call.ask(
        request,
        answer -> {
          if (!(answer instanceof HistoryPage page)) {
            call.reply(Responses.of(answer));
          } else if (take(FIRST_BYTES + sum.heapBytes() + HistorySum.heapBytesOf(page))) {
            HttpCall.OFF_THREAD.execute(() -> add(request, page));
          }
        });
  }

  /** In place of what it has. If false, the call has been refused. */
  private boolean take(long bytes) {
    giveBack();
    if (bytes > room.maxBytes()) {
      call.reply(Responses.of(TOO_LARGE));
    } else if (room.tryTake(first.workspace(), bytes)) {
      takenBytes = bytes;
    } else {
      call.reply(Responses.busy("this node has too many large reads under way"));
    }
    return takenBytes > 0;
  }

  private void giveBack() {
    if (takenBytes > 0) {
      room.giveBack(first.workspace(), takenBytes);
      takenBytes = 0;
    }
  }

  private void add(ReadHistory request, HistoryPage page) {
    ReadHistory next = sum.add(request, page);
    if (next != null) {
      call.thread().execute(() -> ask(next));
      return;
    }
    Answer total = sum.answerTo(request);
    if (total instanceof HistoryPage whole && endOfPart(whole.rows(), 0) < whole.rows().size()) {
      writePart(whole.rows(), 0);
    } else {
      call.replyFromAnyThread(Responses.of(total));
    }
  }

  private void writePart(List<HistoryPage.Row> rows, int from) {
    int end = endOfPart(rows, from);
    FullHttpResponse part =
        Responses.content(
            Status.OK.httpCode(),
            HttpHeaderValues.APPLICATION_JSON,
            Responses.encode(json -> write(rows, from, end, json)));
    call.thread()
        .execute(
            () -> {
              if (end == rows.size() || !call.responder().takesParts()) {
                call.reply(part);
              } else {
                call.responder().respondInPart(part);
                goOnOnceRead(rows, end);
              }
            });
  }

  private void goOnOnceRead(List<HistoryPage.Row> rows, int from) {
    if (call.responder().hasUnreadParts()) {
      var _ = call.responder().after(POLL_NANOS, () -> goOnOnceRead(rows, from));
    } else {
      HttpCall.OFF_THREAD.execute(() -> writePart(rows, from));
    }
  }

  private static int endOfPart(List<HistoryPage.Row> rows, int from) {
    int end = from;
    for (int amounts = 0; end < rows.size() && amounts < AMOUNTS_IN_A_PART; end++) {
      amounts += rows.get(end).amounts().size();
    }
    return end;
  }

  private static void write(List<HistoryPage.Row> rows, int from, int end, JsonGenerator json)
      throws IOException {
    for (int i = from; i < end; i++) {
      json.writeRaw(i == 0 ? "{\"status\":\"ok\",\"history\":[" : ",");
      json.writeStartObject();
      LineItemJson.write(rows.get(i), json);
      json.writeEndObject();
    }
    if (end == rows.size()) {
      json.writeRaw("]}\n");
    }
  }
}
