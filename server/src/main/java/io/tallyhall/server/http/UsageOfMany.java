package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import java.util.List;
import java.util.function.Function;

/** One call that reads the usage of many workspaces, as an export does. */
final class UsageOfMany {
  /** No more reads are begun once the answers have this many rows. */
  private static final int ENOUGH_ROWS = 10_000;

  private UsageOfMany() {}

  static void read(HttpCall call, Function<String, Request> readOf) {
    List<?> names = call.body().only("workspaces").list("workspaces");
    Rules.checkRange("the number of workspaces", names.size(), 1, Rules.MAX_PAGE);
    if (!names.stream().allMatch(String.class::isInstance)) {
      throw new InvalidRequestException("each of workspaces must be a string");
    }
    Rounds.ask(
        call,
        names.stream().map(String.class::cast).map(readOf).toList(),
        answers -> answers.stream().mapToInt(UsageOfMany::rowsOf).sum() >= ENOUGH_ROWS,
        answers -> Rounds.replyWith(call, answers));
  }

  private static int rowsOf(Answer answer) {
    return answer instanceof Answer.Usage usage ? usage.limits().size() : 0;
  }
}
