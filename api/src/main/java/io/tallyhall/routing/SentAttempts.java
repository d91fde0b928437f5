package io.tallyhall.routing;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that a node has yet to answer, in the order of their ids. Answers mostly come in
 * that order too, so the next is found beside the last.
 */
final class SentAttempts {
  private static final int LEAST_PLACES = 8;
  private static final int NEAR_PLACES = 32;

  private long[] ids = new long[LEAST_PLACES];
  private @Nullable Attempt[] attempts = new Attempt[LEAST_PLACES];
  private int end;
  private int size;
  private int polls;
  private int expected;

  boolean isEmpty() {
    return size == 0;
  }

  int polls() {
    return polls;
  }

  int sweepsOfOldestPoll() {
    int most = 0;
    for (int place = 0; polls > 0 && place < end; place++) {
      Attempt attempt = attempts[place];
      if (attempt != null && attempt.isPoll()) {
        most = Math.max(most, attempt.sweepsSinceSent);
      }
    }
    return most;
  }

  /** The id is above all earlier ones. */
  void add(long id, Attempt attempt) {
    if (end == ids.length) {
      closeGaps();
    }
    ids[end] = id;
    attempts[end++] = attempt;
    size++;
    polls += attempt.isPoll() ? 1 : 0;
  }

  @Nullable Attempt remove(long id) {
    int place = placeOf(id);
    Attempt attempt = place < 0 ? null : attempts[place];
    if (attempt != null) {
      vacate(place, attempt);
      expected = place + 1;
    }
    return attempt;
  }

  void removeIf(Predicate<Attempt> leaves) {
    for (int place = 0; place < end; place++) {
      Attempt attempt = attempts[place];
      if (attempt != null && leaves.test(attempt)) {
        vacate(place, attempt);
      }
    }
  }

  private void vacate(int place, Attempt attempt) {
    attempts[place] = null;
    size--;
    polls -= attempt.isPoll() ? 1 : 0;
  }

  /** One range's answers come together, and pass over the other ranges' attempts. */
  private int placeOf(long id) {
    for (int place = expected; place < Math.min(end, expected + NEAR_PLACES); place++) {
      if (ids[place] == id) {
        return place;
      }
    }
    return Arrays.binarySearch(ids, 0, end, id);
  }

  private void closeGaps() {
    long[] oldIds = ids;
    @Nullable Attempt[] old = attempts;
    ids = new long[Math.max(LEAST_PLACES, 2 * size)];
    attempts = new Attempt[ids.length];
    end = 0;
    expected = 0;
    for (int place = 0; place < old.length; place++) {
      if (old[place] != null) {
        ids[end] = oldIds[place];
        attempts[end++] = old[place];
      }
    }
  }
}
