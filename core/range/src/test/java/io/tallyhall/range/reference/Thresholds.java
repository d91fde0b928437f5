package io.tallyhall.range.reference;

import java.util.List;

/** What has been told of one period's or counter's thresholds. */
final class Thresholds {
  private static final int HIGHEST = 1_000;

  private int told;

  /** Returns those that have become due. One that is no longer reached can come again. */
  List<Integer> look(long work, long limit, List<Integer> alertAt) {
    int percent =
        work <= 0 ? 0 : limit <= 0 ? HIGHEST : (int) Math.min(HIGHEST, work * 100 / limit);
    List<Integer> due = alertAt.stream().filter(it -> told < it && it <= percent).toList();
    told = due.isEmpty() ? Math.min(told, percent) : due.getLast();
    return due;
  }

  void goOnFrom(Thresholds earlier) {
    told = Math.max(told, earlier.told);
  }
}
