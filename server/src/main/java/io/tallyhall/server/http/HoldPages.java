package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads one range's open holds, with their limits unless its leader still runs release 0.4.0. */
record HoldPages(BiConsumer<Request, Consumer<Answer>> ask, String workspace) {
  void read(Position from, int max, Consumer<Answer> reply) {
    ask.accept(
        new Request.ListHolds(workspace, from, max, true),
        answer -> {
          if (answer.status() == Status.INVALID) {
            ask.accept(new Request.ListHolds(workspace, from, max), reply);
          } else {
            reply.accept(answer);
          }
        });
  }
}
