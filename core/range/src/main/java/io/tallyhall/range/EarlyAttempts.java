package io.tallyhall.range;

import io.tallyhall.platform.Timers;
import io.tallyhall.range.leader.RangeAttempt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Attempts that reach this node just before it leads their range. Refused, they would try the other
 * replicas in vain and then back off, for longer than the election lasts.
 */
final class EarlyAttempts {
  static final long MAX_WAIT_MILLIS = 100;
  static final int MAX_ATTEMPTS = 32_768;

  private final Timers timers;
  private final LongPredicate isAboutToLead;
  private final Consumer<RangeAttempt> giveUp;
  private final Map<Long, List<RangeAttempt>> byRange = new HashMap<>();
  private int count;

  EarlyAttempts(Timers timers, LongPredicate isAboutToLead, Consumer<RangeAttempt> giveUp) {
    this.timers = timers;
    this.isAboutToLead = isAboutToLead;
    this.giveUp = giveUp;
  }

  /** False, with nothing done, if the attempt should be sent elsewhere. */
  boolean keep(long range, RangeAttempt attempt) {
    if (count == MAX_ATTEMPTS || !isAboutToLead.test(range)) {
      return false;
    }
    byRange.computeIfAbsent(range, this::beginWait).add(attempt);
    count++;
    return true;
  }

  /** The attempts that have waited for that range, oldest first. */
  List<RangeAttempt> take(long range) {
    List<RangeAttempt> attempts = byRange.remove(range);
    if (attempts == null) {
      return List.of();
    }
    count -= attempts.size();
    return attempts;
  }

  private List<RangeAttempt> beginWait(long range) {
    timers.after(MAX_WAIT_MILLIS, () -> take(range).forEach(giveUp));
    return new ArrayList<>();
  }
}
