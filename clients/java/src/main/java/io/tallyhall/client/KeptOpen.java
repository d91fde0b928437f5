package io.tallyhall.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** A stream that keeps a scope open until it ends, fails or is closed. */
final class KeptOpen<T> extends Spliterators.AbstractSpliterator<T> {
  private final Stream<T> source;
  private final Spliterator<T> chunks;
  private final Runnable awaitRoom;
  private final Consumer<Boolean> ended;
  private final AtomicBoolean isOpen = new AtomicBoolean(true);

  KeptOpen(Stream<T> source, Runnable awaitRoom, Consumer<Boolean> ended) {
    super(Long.MAX_VALUE, ORDERED);
    this.source = source;
    this.chunks = source.spliterator();
    this.awaitRoom = awaitRoom;
    this.ended = ended;
  }

  Stream<T> stream() {
    return StreamSupport.stream(this, false).onClose(() -> end(true));
  }

  @Override
  public boolean tryAdvance(Consumer<? super T> reader) {
    if (!isOpen.get()) {
      return false;
    }
    List<T> next = new ArrayList<>(1);
    try {
      awaitRoom.run();
      if (!chunks.tryAdvance(next::add)) {
        end(true);
        return false;
      }
      reader.accept(next.get(0));
      return true;
    } catch (RuntimeException | Error failure) {
      // A reader that fails has had its chunk, and will take no more.
      end(!next.isEmpty());
      throw failure;
    }
  }

  private void end(boolean succeeded) {
    if (isOpen.getAndSet(false)) {
      try {
        source.close();
      } finally {
        ended.accept(succeeded);
      }
    }
  }
}
