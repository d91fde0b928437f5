package io.tallyhall.server.http;

import static java.util.Objects.requireNonNull;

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
 * long answer only as fast as the caller reads it. One that outgrows half of the room is added up
 * and sent in several passes over the ranges. The room is changed on the call's thread.
 */
final class HistoryAnswer {
  /** Enough that a workspace which has filled its part of the room is refused before any work. */
  private static final long FIRST_BYTES = 16 << 10;

  private static final int AMOUNTS_IN_A_PART = 4_096;
  private static final long POLL_NANOS = 2_000_000;

  private final HttpCall call;
  private final BodyRoom room;
  private final ReadHistory first;
  private HistorySum sum;
  private long takenBytes;

  /** From then on it cannot be refused, so it keeps the room that its first pass took. */
  private boolean hasBegunToSend;

  private boolean hasSentARow;

  HistoryAnswer(HttpCall call, BodyRoom room, ReadHistory first) {
    this.call = call;
    this.room = room;
    this.first = first;
    sum = new HistorySum(room.maxBytes() / 2);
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
            refuse(answer);
          } else if (hasBegunToSend
              || take(FIRST_BYTES + sum.heapBytes() + HistorySum.heapBytesOf(page))) {
            HttpCall.OFF_THREAD.execute(() -> add(request, page));
          }
        });
  }

  private void refuse(Answer refusal) {
    if (hasBegunToSend) {
      call.responder().cutOff();
    } else {
      call.reply(Responses.of(refusal));
    }
  }

  /** In place of what it has. If false, the call has been refused. */
  private boolean take(long wanted) {
    // The most that any of its sums has taken, since the next pass may need as much.
    long bytes = Math.clamp(wanted, takenBytes, room.maxBytes());
    giveBack();
    if (room.tryTake(first.workspace(), bytes)) {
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
    if (total instanceof HistoryPage whole
        && (hasBegunToSend
            || sum.rest() != null
            || endOfPart(whole.rows(), 0) < whole.rows().size())) {
      writePart(whole.rows(), 0);
    } else {
      call.replyFromAnyThread(Responses.of(total));
    }
  }

  private void writePart(List<HistoryPage.Row> rows, int from) {
    int end = endOfPart(rows, from);
    boolean isLast = end == rows.size() && sum.rest() == null;
    FullHttpResponse part =
        Responses.content(
            Status.OK.httpCode(),
            HttpHeaderValues.APPLICATION_JSON,
            Responses.encode(json -> write(rows.subList(from, end), isLast, json)));
    call.thread()
        .execute(
            () -> {
              if (isLast || !call.responder().takesParts()) {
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
    } else if (from < rows.size()) {
      HttpCall.OFF_THREAD.execute(() -> writePart(rows, from));
    } else {
      sum = requireNonNull(sum.rest());
      ask(first);
    }
  }

  private static int endOfPart(List<HistoryPage.Row> rows, int from) {
    int end = from;
    for (int amounts = 0; end < rows.size() && amounts < AMOUNTS_IN_A_PART; end++) {
      amounts += rows.get(end).amounts().size();
    }
    return end;
  }

  private void write(List<HistoryPage.Row> rows, boolean isLast, JsonGenerator json)
      throws IOException {
    if (!hasBegunToSend) {
      json.writeRaw("{\"status\":\"ok\",\"history\":[");
      hasBegunToSend = true;
    }
    for (HistoryPage.Row row : rows) {
      json.writeRaw(hasSentARow ? "," : "");
      hasSentARow = true;
      json.writeStartObject();
      LineItemJson.write(row, json);
      json.writeEndObject();
    }
    if (isLast) {
      json.writeRaw("]}\n");
    }
  }
}
