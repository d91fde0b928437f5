package io.tallyhall.ledger.budget;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Home's purses, oldest first. Every deleted limit may have one, so they are found by its id. */
final class Purses {
  static final Purses NONE = new Purses(List.of());

  final List<Purse> all;
  private final @Nullable Purse[] byLimit;

  private Purses(List<Purse> purses) {
    all = List.copyOf(purses);
    byLimit = new Purse[all.stream().mapToInt(purse -> purse.limit + 1).max().orElse(0)];
    all.forEach(purse -> byLimit[purse.limit] = purse);
  }

  static Purses of(List<Purse> purses) {
    return purses.isEmpty() ? NONE : new Purses(purses);
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  Stream<Purse> stream() {
    return all.stream();
  }

  /** The one whose {@link Purse#limit} that is. */
  @Nullable Purse namedBy(int limit) {
    return limit < byLimit.length ? byLimit[limit] : null;
  }

  Purses plus(Purse added) {
    return new Purses(Stream.concat(stream(), Stream.of(added)).toList());
  }

  Purses copy() {
    return isEmpty() ? NONE : new Purses(stream().map(Purse::copy).toList());
  }
}
