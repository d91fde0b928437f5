package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Asks the many requests of one call, some at a time. */
final class Rounds {
  private static final int AT_ONCE = 128;

  private final HttpCall call;
  private final List<? extends Request> requests;
  private final Predicate<List<Answer>> isEnough;
  private final Consumer<List<Answer>> ended;
  private final Answer[] answers;
  private int asked;
  private int answered;

  private Rounds(
      HttpCall call,
      List<? extends Request> requests,
      Predicate<List<Answer>> isEnough,
      Consumer<List<Answer>> ended) {
    this.call = call;
    this.requests = requests;
    this.isEnough = isEnough;
    this.ended = ended;
    answers = new Answer[requests.size()];
  }

  /**
   * The answers are in the order of the requests, of which there must be one. They end early once
   * they are enough, or have a {@link Answer.Retry}: a range that is away would hold up every
   * round.
   */
  static void ask(
      HttpCall call,
      List<? extends Request> requests,
      Predicate<List<Answer>> isEnough,
      Consumer<List<Answer>> ended) {
    new Rounds(call, requests, isEnough, ended).askSome();
  }

  static void replyWith(HttpCall call, List<Answer> answers) {
    call.reply(
        Responses.json(
            Status.OK.httpCode(),
            json -> {
              json.writeStringField("status", "ok");
              AnswerJson writer = new AnswerJson(json);
              writer.objects("answers", answers, writer::write);
            }));
  }

  private void askSome() {
    int from = asked;
    asked = Math.min(from + AT_ONCE, requests.size());
    IntStream.range(from, asked)
        .forEach(item -> call.ask(requests.get(item), item, answer -> take(item, answer)));
  }

  private void take(int item, Answer answer) {
    answers[item] = answer;
    if (++answered < asked) {
      return;
    }
    List<Answer> soFar = Arrays.asList(answers).subList(0, asked);
    if (asked == requests.size()
        || soFar.stream().anyMatch(Answer.Retry.class::isInstance)
        || isEnough.test(soFar)) {
      ended.accept(soFar);
    } else {
      askSome();
    }
  }
}
