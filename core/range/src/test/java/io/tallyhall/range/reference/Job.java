package io.tallyhall.range.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The life of one key, and the answer to each call on it. */
final class Job {
  private enum State {
    UNSEEN,
    DENIED,
    SPENT,
    OPEN,
    COMMITTED,
    EXPIRED,
    RELEASED
  }

  private record Bill(long amount, List<Tally> tallies) {}

  private final Limits limits;
  private final List<Bill> bills = new ArrayList<>();
  private State state = State.UNSEEN;
  private @Nullable String subject;
  private List<Tally> admittedBy = List.of();
  private long held;
  private long untilMs;
  private boolean hasExpired;
  private boolean hasReport;
  private long total;
  private long shortfall;
  private long refunded;
  private final Map<String, Long> returned = new TreeMap<>();
  private boolean wasRefundedWhole;

  Job(Limits limits) {
    this.limits = limits;
  }

  long expiresAtMs() {
    return state == State.OPEN ? untilMs : Step.NEVER;
  }

  String spend(Step.Spend call, long nowMs) {
    subject = call.subject();
    List<Tally> tallies = limits.tallies(subject, nowMs);
    if (tallies.isEmpty()) {
      return "no_limit";
    } else if (!call.isDone() && lacking(tallies, call.amount()) > 0) {
      return deny(tallies, call.amount());
    }
    state = State.SPENT;
    bill(tallies, call.amount());
    return call.isDone() ? committed() : "allowed";
  }

  String reserve(Step.Reserve call, long nowMs) {
    subject = call.subject();
    admittedBy = limits.tallies(subject, nowMs);
    if (admittedBy.isEmpty()) {
      return "no_limit";
    } else if (lacking(admittedBy, call.amount()) > 0) {
      return deny(admittedBy, call.amount());
    }
    state = State.OPEN;
    untilMs = call.untilMs();
    holdMore(call.amount());
    return "allowed";
  }

  String report(Step.Report call, long nowMs) {
    if (state != State.OPEN && state != State.EXPIRED && state != State.COMMITTED) {
      return refusal();
    }
    if (state != State.OPEN && call.total() > billed()) {
      List<Tally> tallies = limits.tallies(subject, nowMs);
      if (tallies.isEmpty()) {
        return "no_limit";
      }
      bill(tallies, call.total() - billed());
    }
    hasReport = true;
    total = Math.max(total, call.total());
    if (!call.isFinal()) {
      return "reported " + total + (call.growTo() > 0 ? " grown " + grow(call.growTo()) : "");
    } else if (state == State.OPEN) {
      end(State.COMMITTED);
    }
    return committed();
  }

  String commit(Step.Commit call, long nowMs) {
    if (hasReport) {
      return report(new Step.Report(call.key(), call.amount(), 0, true), nowMs);
    } else if (state == State.OPEN) {
      total = call.amount();
      end(State.COMMITTED);
    }
    if (state == State.COMMITTED) {
      return total == call.amount() ? committed() : "mismatch";
    }
    return hasExpired ? "expired" : refusal();
  }

  String release() {
    if (state == State.SPENT || state == State.COMMITTED || billed() > 0) {
      return "conflict";
    } else if (state == State.OPEN) {
      total = 0;
      end(State.RELEASED);
    }
    state = State.RELEASED;
    return "released";
  }

  void expire() {
    hasExpired = true;
    end(hasReport ? State.COMMITTED : State.EXPIRED);
  }

  String refund(long asked, long nowMs) {
    long amount = asked == 0 ? billed() : asked;
    if (billed() == 0) {
      return refusal();
    } else if (refunded > 0) {
      return (asked == 0 ? wasRefundedWhole : asked == refunded)
          ? "refunded " + refunded + " returned " + returned
          : "mismatch";
    } else if (amount > billed()) {
      return "invalid";
    }
    wasRefundedWhole = amount == billed();
    for (Bill bill : bills.reversed()) {
      long part = Math.min(bill.amount, amount - refunded);
      for (Tally tally : bill.tallies) {
        if (part > 0 && tally instanceof Span span) {
          returned.merge(span.limit().terms.name(), span.period.hasEnded ? 0 : part, Long::sum);
        }
        tally.latest().refund(part, nowMs);
      }
      refunded += part;
    }
    return "refunded " + amount + " returned " + returned;
  }

  private String deny(List<Tally> tallies, long amount) {
    state = State.DENIED;
    limits.noteDenial(tallies.stream().filter(it -> lacking(List.of(it), amount) > 0).toList());
    return "denied";
  }

  private boolean grow(long size) {
    if (state == State.OPEN
        && size > held
        && !limits.live().isEmpty()
        && limits.live().stream().allMatch(it -> it.terms.soft() || countsOn(it))
        && admittedBy.stream()
            .allMatch(it -> isUnbounded(it) || size - held <= it.latest().roomToGrow())) {
      holdMore(size - held);
    }
    return size <= held;
  }

  private boolean isUnbounded(Tally tally) {
    Terms own = tally.limit().terms;
    return own.soft()
        && tally.latest().limit().terms.soft()
        && (own.perSubject()
            || limits.live().stream()
                .noneMatch(it -> own.countsLike(it.terms) && !it.terms.soft()));
  }

  /** What a limit holds comes off the one that goes on from it. */
  private boolean countsOn(Limit live) {
    return admittedBy.stream()
        .anyMatch(it -> it.limit().terms.countsLike(live.terms) && it.passesNothingBy(live));
  }

  private void holdMore(long amount) {
    held += amount;
    admittedBy.forEach(tally -> tally.latest().hold(this, amount));
  }

  private void end(State how) {
    state = how;
    bill(admittedBy, total);
  }

  private void bill(List<Tally> tallies, long amount) {
    shortfall += lacking(tallies, amount - held);
    held = 0;
    tallies.forEach(tally -> tally.latest().bill(this, amount));
    bills.add(new Bill(amount, tallies));
  }

  /** How much of the amount the tightest hard limit has no room for. */
  private static long lacking(List<Tally> tallies, long amount) {
    return tallies.stream()
        .filter(tally -> !tally.limit().terms.soft())
        .mapToLong(tally -> amount - tally.latest().room())
        .reduce(0, Math::max);
  }

  private long billed() {
    return bills.stream().mapToLong(Bill::amount).sum();
  }

  private String committed() {
    return "committed " + billed() + " shortfall " + shortfall;
  }

  private String refusal() {
    return state == State.UNSEEN ? "not_found" : "conflict";
  }
}
