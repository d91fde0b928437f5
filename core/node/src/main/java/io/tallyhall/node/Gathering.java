package io.tallyhall.node;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Collects one answer from each lane, on whichever threads they come. */
final class Gathering {
  private Gathering() {}

  static <T> void of(int lanes, BiConsumer<Integer, Consumer<T>> ask, Consumer<List<T>> done) {
    SortedMap<Integer, T> answers = new TreeMap<>();
    for (int number = 0; number < lanes; number++) {
      int lane = number;
      ask.accept(
          lane,
          answer -> {
            synchronized (answers) {
              answers.put(lane, answer);
              if (answers.size() < lanes) {
                return;
              }
            }
            done.accept(List.copyOf(answers.values()));
          });
    }
  }
}
