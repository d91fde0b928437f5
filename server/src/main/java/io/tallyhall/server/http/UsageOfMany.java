package io.tallyhall.server.http;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One call that reads the usage of many workspaces, as an export does. */
final class UsageOfMany {
  private static final int READS_AT_ONCE = 128;

  /** No more reads are begun once the answers have this many rows. */
  private static final int ENOUGH_ROWS = 10_000;

  private final HttpCall call;
  private final List<Request> reads;
  private final List<@Nullable Answer> answers = new ArrayList<>();
  private int unanswered;
  private int rows;

  private UsageOfMany(HttpCall call, List<Request> reads) {
    this.call = call;
    this.reads = reads;
  }

  static void read(HttpCall call, Function<String, Request> readOf) {
    List<?> names = call.body().only("workspaces").list("workspaces");
    Rules.checkRange("the number of workspaces", names.size(), 1, Rules.MAX_PAGE);
    if (!names.stream().allMatch(String.class::isInstance)) {
      throw new InvalidRequestException("each of workspaces must be a string");
    }
    new UsageOfMany(call, names.stream().map(String.class::cast).map(readOf).toList()).readSome();
  }

  private void readSome() {
    int from = answers.size();
    int count = Math.min(READS_AT_ONCE, reads.size() - from);
    unanswered = count;
    answers.addAll(Collections.nCopies(count, null));
    IntStream.range(from, from + count)
        .forEach(item -> call.ask(reads.get(item), item, answer -> take(item, answer)));
  }

  /** A range that is away would make every later round wait for it too. */
  private void take(int item, Answer answer) {
    answers.set(item, answer);
    rows += answer instanceof Answer.Usage usage ? usage.limits().size() : 0;
    if (--unanswered > 0) {
      return;
    }
    if (answers.size() < reads.size()
        && rows < ENOUGH_ROWS
        && answers.stream().noneMatch(Answer.Retry.class::isInstance)) {
      readSome();
    } else {
      call.reply(
          Responses.json(
              Status.OK.httpCode(),
              json -> {
                json.writeStringField("status", "ok");
                AnswerJson writer = new AnswerJson(json);
                writer.objects("answers", answers, each -> writer.write(requireNonNull(each)));
              }));
    }
  }
}
