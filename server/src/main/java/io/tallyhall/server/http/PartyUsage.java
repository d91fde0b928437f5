package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads the counters of a request's subject and member, beside the workspace's. */
final class PartyUsage {
  private PartyUsage() {}

  /** Adds the rows of those reads to an answer. The first read that fails speaks for all. */
  static void add(
      Answer before,
      List<Request> reads,
      BiConsumer<Request, Consumer<Answer>> ask,
      Consumer<Answer> done) {
    if (reads.isEmpty() || !(before instanceof Answer.Usage)) {
      done.accept(before);
      return;
    }
    ask.accept(
        reads.getFirst(),
        next -> add(Answer.Usage.joined(before, next), reads.subList(1, reads.size()), ask, done));
  }
}
