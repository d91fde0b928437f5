package io.tallyhall.range;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** A fuzzer's seeded choices. */
final class Dice {
  /** The choice needs something that the run has yet to make. */
  static final class NothingToPick extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  boolean chance(int percent) {
    return below(100) < percent;
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  long upTo(long most) {
    return random.nextLong(most + 1);
  }

  @SafeVarargs
  final <T> T pick(T... choices) {
    return choices[below(choices.length)];
  }

  <T> T pick(List<T> choices) {
    if (choices.isEmpty()) {
      throw new NothingToPick();
    }
    return choices.get(below(choices.size()));
  }

  /** Mostly one of the last few. */
  <T> T recent(List<T> all) {
    return pick(chance(80) ? all.subList(Math.max(0, all.size() - 5), all.size()) : all);
  }

  void shuffle(List<?> list) {
    Collections.shuffle(list, random);
  }

  /** A list to pick from, with each optional choice left out, kept or tripled. */
  <T> List<T> favouring(List<T> optional, List<T> always) {
    List<T> choices = new ArrayList<>(always);
    optional.forEach(choice -> choices.addAll(Collections.nCopies(pick(0, 0, 1, 1, 3), choice)));
    return choices;
  }
}
