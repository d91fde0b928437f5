package io.tallyhall.bench.audit;

import io.tallyhall.api.Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongBinaryOperator;

/**
 * The least and the most that a limit can have been in one period, given its changes and grants.
 */
final class SizeBounds {
  /** A size that was put between {@code first} and {@code heard}, and replaced by {@code last}. */
  private record Span(long first, long heard, long last, long least, long most) {
    boolean mayRaise(Span before) {
      return before.first <= heard && first <= before.last && before.least <= least;
    }
  }

  private final List<Span> spans = new ArrayList<>();
  private final Flow.Envelope granted;

  /** Facts whose times were not kept lie before this, and are held to the first size. */
  private final long firstPut;

  /** {@code mostTaken} bounds {@code used + held} between two ticks, which is where a cut stops. */
  SizeBounds(
      LimitEvidence limit,
      long periodStartMs,
      AuditSettings settings,
      LongBinaryOperator mostTaken) {
    for (Account.Change size : limit.sizes) {
      long first = settings.tickNoLaterThan(size.sentAt);
      long heard = settings.tickNoEarlierThan(size.acknowledgedAt);
      long last = Long.MAX_VALUE;
      long largestBefore = 0;
      for (Account.Change other : limit.sizes) {
        if (settings.tickNoLaterThan(other.sentAt) > heard) {
          last = Math.min(last, settings.tickNoEarlierThan(other.acknowledgedAt));
        } else {
          largestBefore = Math.max(largestBefore, other.amount);
        }
      }
      long stop = Math.min(largestBefore, mostTaken.applyAsLong(first, heard));
      spans.add(new Span(first, heard, last, size.amount, Math.max(size.amount, stop)));
    }
    keepThroughRaises();
    firstPut = spans.stream().mapToLong(Span::first).min().orElse(0);
    Flow grants = new Flow();
    for (Account.Change grant : limit.grants) {
      if (grant.acknowledgedAt == AuditSettings.NEVER
          || grant.periodStartMs == periodStartMs
          || periodStartMs == Long.MIN_VALUE) {
        grants.add(
            grant.amount,
            settings.tickNoLaterThan(grant.sentAt),
            settings.tickNoEarlierThan(grant.acknowledgedAt));
      }
    }
    granted = grants.envelope();
  }

  long least(long from, long to) {
    long least = Rules.MAX_AMOUNT;
    for (Span span : spans) {
      if (span.first <= to && from <= span.last) {
        least = Math.min(least, span.least);
      }
    }
    return Math.min(least + granted.atLeast(from), Rules.MAX_AMOUNT);
  }

  long most(long from, long to) {
    long most = 0;
    for (Span span : spans) {
      if (span.first <= Math.max(to, firstPut) && from <= span.last) {
        most = Math.max(most, span.most);
      }
    }
    return most + granted.atMost(to);
  }

  /** A raise leaves the limit where an earlier cut stopped, if that is higher. */
  private void keepThroughRaises() {
    for (boolean grew = true; grew; ) {
      grew = false;
      for (int i = 0; i < spans.size(); i++) {
        for (Span before : spans) {
          Span raise = spans.get(i);
          if (raise.mayRaise(before) && before.most > raise.most) {
            spans.set(i, new Span(raise.first, raise.heard, raise.last, raise.least, before.most));
            grew = true;
          }
        }
      }
    }
  }
}
