package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.server.net.CallerMemory;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls that one HTTP request has forwarded, and what their answers take until it ends. */
final class ForwardedCalls {
  /** Of the heap, for one limit's figures in an answer that a batch keeps. */
  private static final int USAGE_ROW_BYTES = 128;

  private static final Answer NO_ROOM =
      new Answer.Retry(
          Status.BUSY, Answer.Retry.nothingCharged("busy: too many calls under way"), 100, null);

  private final FairForwarder forwarder;
  private final Consumer<Runnable> afterRefusalDelay;
  private final CallerMemory.Share memory;
  private final Consumer<Throwable> failed;

  /** The forwarder holds only indexes, so that ending frees what these refer to at once. */
  private final List<Consumer<Answer>> listeners = new ArrayList<>(1);

  private final List<Consumer<Answer>> refused = new ArrayList<>(0);
  private final BitSet resentItems = new BitSet();
  private long heldBytes;
  private boolean ended;

  ForwardedCalls(
      FairForwarder forwarder,
      CallerMemory.Share memory,
      Consumer<Runnable> afterRefusalDelay,
      Consumer<Throwable> failed) {
    this.afterRefusalDelay = afterRefusalDelay;
    this.forwarder = forwarder;
    this.memory = memory;
    this.failed = failed;
  }

  /** {@code item} is the call's place in its batch, or 0. */
  void send(Request request, int item, Consumer<Answer> listener) {
    if (ended) {
      return;
    }
    if (!forwarder.hasRoomFor(request)) {
      if (refused.isEmpty()) {
        afterRefusalDelay.accept(this::refuseAll);
      }
      refused.add(listener);
      return;
    }
    int index = listeners.size();
    listeners.add(listener);
    forwarder.send(
        request,
        (answer, resent) -> {
          if (resent && isReplay(answer)) {
            resentItems.set(item);
          }
          deliver(index, answer);
        });
  }

  /** In hexadecimal, a bit for each item that is a replay of what may be an earlier try. */
  @Nullable String resentMask() {
    return resentItems.isEmpty()
        ? null
        : resentItems.stream()
            .mapToObj(BigInteger.ZERO::setBit)
            .reduce(BigInteger.ZERO, BigInteger::or)
            .toString(16);
  }

  /** Whether the item is such a replay. It is then left out of the mask. */
  boolean takeResent(int item) {
    boolean isResent = resentItems.get(item);
    resentItems.clear(item);
    return isResent;
  }

  /** Later answers are dropped. */
  void end() {
    ended = true;
    listeners.clear();
    refused.clear();
    if (heldBytes > 0) {
      memory.giveBack(heldBytes);
      heldBytes = 0;
    }
  }

  private void refuseAll() {
    List<Consumer<Answer>> all = List.copyOf(refused);
    refused.clear();
    all.forEach(listener -> listener.accept(NO_ROOM));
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
