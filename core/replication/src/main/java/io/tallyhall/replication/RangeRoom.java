package io.tallyhall.replication;

import io.tallyhall.storage.Shortage;
import java.util.Collection;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The rule by which leaders, followers and {@code status} judge a range's room for new keys. */
public final class RangeRoom {
  private RangeRoom() {}

  /** Whether every majority has a node that is short, or every live majority one that is full. */
  public static boolean isStarved(
      Collection<Long> voters, LongFunction<@Nullable Shortage> shortages, LongPredicate isDown) {
    int lacking = 0;
    int full = 0;
    int down = 0;
    for (long voter : voters) {
      Shortage shortage = shortages.apply(voter);
      if (shortage != null) {
        lacking++;
        full += shortage.isFull() ? 1 : 0;
      } else if (isDown.test(voter)) {
        down++;
      }
    }
    return (lacking > 0 && 2 * lacking >= voters.size())
        || (full > 0 && 2 * (full + down) >= voters.size());
  }
}
