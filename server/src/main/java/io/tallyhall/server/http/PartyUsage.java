package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads the counters of a request's subject and member, beside the workspace's. */
final class PartyUsage {
  private PartyUsage() {}

  /** What {@code include_usage} gives. Only its key knows the subject of a settling call. */
  static void after(HttpCall call, Request.Decide request, Consumer<Answer> done) {
    String workspace = request.workspace();
    if (request.op().takesParty()) {
      read(call, workspace, request.party(), done);
      return;
    }
    call.forwarded()
        .send(
            Request.Decide.lookup(workspace, request.key()),
            0,
            answer -> {
              switch (answer) {
                case Answer.Found found -> read(call, workspace, found.party(), done);
                case Answer.Retry failed -> done.accept(failed);
                default -> read(call, workspace, Party.NONE, done);
              }
            });
  }

  private static void read(HttpCall call, String workspace, Party party, Consumer<Answer> done) {
    call.ask(
        new Request.ReadUsage(workspace, null),
        usage ->
            add(
                usage,
                party.usageReads(workspace),
                (read, heard) -> call.forwarded().send(read, 0, heard),
                done));
  }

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
