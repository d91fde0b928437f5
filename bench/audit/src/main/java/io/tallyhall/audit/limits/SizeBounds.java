package io.tallyhall.audit.limits;

import io.tallyhall.api.Rules;
import io.tallyhall.audit.history.AuditSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * The least and the most that a limit's size plus its grants can have been in one period. {@link
 * PeriodBounds} adds what a cut could not take.
 */
final class SizeBounds {
  /** A size that was put between {@code first} and {@code heard}, and replaced by {@code last}. */
  private static final class Span {
    long first;
    long heard;
    long last = Long.MAX_VALUE;
    long size;

    boolean mayFollow(Span before) {
      return before.first <= heard && first <= before.last;
    }
  }

  /** A change between two ticks that may have made the limit smaller. */
  record Cut(long first, long heard) {}

  final List<Cut> cuts = new ArrayList<>();

  private final List<Span> spans = new ArrayList<>();
  private final Flow.Envelope granted;
  private final long mayEndAt;

  /** Facts whose times were not kept lie before this, and are held to the first size. */
  private final long firstPut;

  SizeBounds(LimitEvidence limit, long periodStartMs, AuditSettings settings) {
    mayEndAt = limit.period(periodStartMs).mayEndAt;
    for (SentChange change : limit.changes) {
      Span span = new Span();
      span.first = settings.tickNoLaterThan(change.sentAt);
      span.heard = settings.tickNoEarlierThan(change.acknowledgedAt);
      span.size = change.amount;

      spans.add(span);
    }
    for (Span span : spans) {
      spans.stream()
          .filter(later -> later.first > span.heard)
          .forEach(later -> span.last = Math.min(span.last, later.heard));
    }
    for (Span span : spans) {
      if (spans.stream().anyMatch(before -> span.mayFollow(before) && before.size > span.size)) {
        cuts.add(new Cut(span.first, span.heard));
      }
    }
    firstPut = spans.stream().mapToLong(span -> span.first).min().orElse(0);
    Flow grants = new Flow();
    for (SentChange grant : limit.grants) {
      if (grant.periodStartMs == periodStartMs) {
        grants.add(
            grant.amount,
            settings.tickNoLaterThan(grant.sentAt),
            settings.tickNoEarlierThan(grant.acknowledgedAt));
      }
    }
    granted = grants.envelope();
  }

  long least(long from, long to) {
    return Math.min(leastPut(from, to) + leastGranted(from), Rules.MAX_AMOUNT);
  }

  /** The size without its grants. */
  long leastPut(long from, long to) {
    long least = Rules.MAX_AMOUNT;
    for (Span span : spans) {
      if (mayBeInForce(span, from, to)) {
        least = Math.min(least, span.size);
      }
    }
    return least;
  }

  long most(long from, long to) {
    long most = 0;
    for (Span span : spans) {
      if (mayBeInForce(span, from, to)) {
        most = Math.max(most, span.size);
      }
    }
    return most + granted.atMost(to);
  }

  long leastGranted(long from) {
    return granted.atLeast(from);
  }

  long mostGranted(long to) {
    return granted.atMost(to);
  }

  private boolean mayBeInForce(Span span, long from, long to) {
    return span.first <= Math.max(to, firstPut) && Math.min(from, mayEndAt) <= span.last;
  }
}
