package io.tallyhall.range.reference;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What has been told of one period's or counter's thresholds. */
final class Thresholds {
  private static final int HIGHEST = 1_000;

  private final Set<Integer> told = new HashSet<>();

  /** Returns those that have become due. One that is no longer reached can come again. */
  List<Integer> look(long work, long limit, List<Integer> alertAt) {
    int percent =
        work <= 0 ? 0 : limit <= 0 ? HIGHEST : (int) Math.min(HIGHEST, work * 100 / limit);
    told.removeIf(it -> it > percent);
    List<Integer> due = alertAt.stream().filter(it -> it <= percent && !told.contains(it)).toList();
    told.addAll(due);
    return due;
  }

  void goOnFrom(Thresholds earlier) {
    told.addAll(earlier.told);
  }
}
