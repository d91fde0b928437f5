package io.tallyhall.bench.audit;

import io.tallyhall.api.Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongBinaryOperator;

/**
 * The least and the most that a limit can have been in one period, given its changes and grants.
 */
final class SizeBounds {
  /** A size that may have been in force from {@code first} through {@code last}. */
  private record Span(long first, long last, long least, long most) {}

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
      spans.add(new Span(first, last, size.amount, Math.max(size.amount, stop)));
    }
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
        most = Math.max(most, mostAfterRaisesTo(span, Math.max(to, firstPut)));
      }
    }
    return most + granted.atMost(to);
  }

  /** A raise leaves the limit where an earlier cut stopped, if that is higher. */
  private long mostAfterRaisesTo(Span size, long to) {
    long most = size.most;
    for (Span earlier : spans) {
      if (earlier.first <= to && earlier.least <= size.least) {
        most = Math.max(most, earlier.most);
      }
    }
    return most;
  }
}
