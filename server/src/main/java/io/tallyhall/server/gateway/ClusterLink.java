package io.tallyhall.server.gateway;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One I/O thread's way to the cluster, and its clock. Everything is called back on that thread. */
public interface ClusterLink {
  /** Answers exactly once. It resends for a while, as long as {@code wanted} holds. */
  void send(Request request, BooleanSupplier wanted, Consumer<Answer> answered);

  default void send(Request request, Consumer<Answer> answered) {
    send(request, () -> true, answered);
  }

  /** The same, and it says whether an earlier try of its own may have made the decision. */
  default void sendNotingDoubt(
      Request request, BooleanSupplier wanted, BiConsumer<Answer, Boolean> answered) {
    send(request, wanted, answer -> answered.accept(answer, false));
  }

  /** Any thread may call this one. */
  void after(long delayMs, Runnable task);

  long monotonicMs();
}
