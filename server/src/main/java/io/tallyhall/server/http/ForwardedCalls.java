package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.server.net.CallerMemory;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls that one HTTP request has forwarded, and what their answers take until it ends. */
final class ForwardedCalls {
  /** Of the heap, for one limit's figures in an answer that a batch keeps. */
  private static final int USAGE_ROW_BYTES = 128;

  private final Forwarder forwarder;
  private final CallerMemory.Share memory;
  private final Consumer<Throwable> failed;

  /** The forwarder holds only indexes, so that ending frees what these refer to at once. */
  private final List<Consumer<Answer>> listeners = new ArrayList<>(1);

  private BigInteger resentItems = BigInteger.ZERO;
  private long heldBytes;
  private boolean ended;

  ForwardedCalls(Forwarder forwarder, CallerMemory.Share memory, Consumer<Throwable> failed) {
    this.forwarder = forwarder;
    this.memory = memory;
    this.failed = failed;
  }

  /** {@code item} is the call's place in its batch, or 0. */
  void send(Request request, int item, Consumer<Answer> listener) {
    if (ended) {
      return;
    }
    int index = listeners.size();
    listeners.add(listener);
    forwarder.send(
        request,
        (answer, resent) -> {
          if (resent && isReplay(answer)) {
            resentItems = resentItems.setBit(item);
          }
          deliver(index, answer);
        });
  }

  /** In hexadecimal, a bit for each item that is a replay of what may be an earlier try. */
  @Nullable String resentMask() {
    return resentItems.signum() == 0 ? null : resentItems.toString(16);
  }

  /** Later answers are dropped. */
  void end() {
    ended = true;
    listeners.clear();
    if (heldBytes > 0) {
      memory.giveBack(heldBytes);
      heldBytes = 0;
    }
  }

  private static boolean isReplay(Answer answer) {
    return switch (answer) {
      case Answer.Allowed allowed -> allowed.replayed();
      case Answer.Denied denied -> denied.replayed();
      case Answer.Committed committed -> committed.replayed();
      case Answer.Closed closed -> closed.replayed();
      case Answer.Granted granted -> granted.replayed();
      default -> false;
    };
  }

  /** Answers to many connections are delivered in one loop, which a failure here must not end. */
  private void deliver(int index, Answer answer) {
    if (ended) {
      return;
    }
    Consumer<Answer> listener = listeners.get(index);
    if (answer instanceof Answer.Usage usage) {
      long bytes = (long) USAGE_ROW_BYTES * usage.limits().size();
      heldBytes += bytes;
      memory.take(bytes);
    }
    try {
      listener.accept(answer);
    } catch (RuntimeException | OutOfMemoryError e) {
      failed.accept(e);
    }
  }
}
