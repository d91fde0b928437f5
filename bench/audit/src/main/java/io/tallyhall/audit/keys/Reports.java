package io.tallyhall.audit.keys;

import static io.tallyhall.audit.history.AuditSettings.NEVER;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Exchange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The totals that were sent and shown under a hold's key on which a report was tried. */
public final class Reports {
  /**
   * The totals in one answer.
   *
   * @param billed whether the hold had ended
   * @param shortfall null if the answer does not say
   * @param addedAtMs of the last work that was billed after the hold; 0 if there was none, and null
   *     if the answer does not say
   */
  public record Shown(
      Exchange attempt,
      Amounts totals,
      boolean billed,
      @Nullable Amounts shortfall,
      @Nullable Long addedAtMs) {}

  /** From the lowest totals to the highest. */
  public final List<Shown> shown = new ArrayList<>();

  private final KeyOutcome key;

  public Reports(KeyOutcome key) {
    this.key = key;
    for (Exchange attempt : key.attempts) {
      switch (attempt.answer()) {
        case Answer.Reported it ->
            show(
                attempt, it.amounts(), it.hold().state() != HoldState.OPEN, null, it.decidedAtMs());
        case Answer.Committed it ->
            show(attempt, it.billed(), true, it.shortfall(), it.decidedAtMs());
        case Answer.Found it when takesLateReports(it.hold()) ->
            shown.add(new Shown(attempt, it.billed(), true, it.shortfall(), null));
        case null, default -> {}
      }
    }
    shown.sort(Comparator.comparingLong(each -> sum(each.totals)));
  }

  private void show(
      Exchange attempt,
      Amounts totals,
      boolean billed,
      @Nullable Amounts shortfall,
      @Nullable Long addedAtMs) {
    shown.add(new Shown(attempt, totals, billed, shortfall, addedAtMs == null ? 0 : addedAtMs));
  }

  private static boolean takesLateReports(Answer.@Nullable HoldView hold) {
    return hold != null
        && (hold.state() == HoldState.COMMITTED || hold.state() == HoldState.EXPIRED);
  }

  private static long sum(Amounts amounts) {
    long sum = 0;
    for (int i = 0; i < amounts.size(); i++) {
      sum += amounts.value(i);
    }
    return sum;
  }

  /** Whether it is a commit or a report that may have raised the totals. */
  public boolean mayHaveCounted(Exchange attempt) {
    return (attempt.op() == Op.REPORT || attempt.op() == Op.COMMIT)
        && key.mayHaveActed(attempt)
        && !(attempt.status() == Status.EXPIRED && key.settings.singleDelivery());
  }

  /** Whether it may have done something that no answer shows. */
  public boolean isInDoubt(Exchange attempt) {
    return mayHaveCounted(attempt)
        && (attempt.status() == Status.UNKNOWN || !key.settings.singleDelivery());
  }

  /** The most that it asks. A commit of the whole hold asks for its size. */
  public Amounts askedBy(Exchange attempt) {
    Amounts amounts = attempt.decide().amounts();
    return amounts.isEmpty() ? mostSize() : amounts;
  }

  /** The highest totals that attempts of that kind ask. */
  public Amounts mostAsked(Predicate<Exchange> kind) {
    Amounts most = reserved().map((_, _) -> 0);
    for (Exchange attempt : key.attempts) {
      if (mayHaveCounted(attempt) && kind.test(attempt)) {
        Amounts asked = askedBy(attempt);
        most = most.map((meter, amount) -> Math.max(amount, asked.get(meter)));
      }
    }
    return most;
  }

  /** The highest totals in answers of that kind. */
  public Amounts mostShown(Predicate<Shown> kind) {
    Amounts most = reserved().map((_, _) -> 0);
    for (Shown each : shown) {
      most = kind.test(each) ? most.atLeast(each.totals) : most;
    }
    return most;
  }

  /** Whether an answer had shown before that instant that the key has a report. */
  boolean hadAReportBefore(long instant) {
    return shown.stream()
        .anyMatch(it -> it.attempt.op() == Op.REPORT && it.attempt.end() < instant);
  }

  /** The size to which answers before that instant showed the hold to have grown. */
  public Amounts sureSize(long instant) {
    return sizeBy(attempt -> hasGrown(attempt) && attempt.end() < instant);
  }

  public Amounts mostSize() {
    return sizeBy(this::mayHaveGrown);
  }

  public static boolean hasGrown(Exchange attempt) {
    return attempt.answer() instanceof Answer.Reported it && Boolean.TRUE.equals(it.grown());
  }

  public static boolean isRefusedGrowth(Exchange attempt) {
    return attempt.answer() instanceof Answer.Reported it
        && Boolean.FALSE.equals(it.grown())
        && it.hold().state() == HoldState.OPEN;
  }

  public boolean mayHaveGrown(Exchange attempt) {
    return hasGrown(attempt) || (isInDoubt(attempt) && attempt.start() <= key.possiblyOpenUntil());
  }

  private Amounts sizeBy(Predicate<Exchange> kind) {
    Amounts size = reserved();
    for (Exchange attempt : key.attempts) {
      if (!attempt.decide().growTo().isEmpty() && kind.test(attempt)) {
        size = size.atLeast(attempt.decide().growTo());
      }
    }
    return size;
  }

  /** Whether a release ended the hold, or found that it had expired with no report. */
  public boolean billedNothingWithItsHold() {
    return key.ending == HoldState.RELEASED
        || key.ending == HoldState.EXPIRED
        || key.attempts.stream().anyMatch(attempt -> attempt.status() == Status.RELEASED);
  }

  /** The least that was billed with the hold's end. */
  public Amounts leastCommitted() {
    return mostShown(
        it ->
            key.endingSeenAt != NEVER
                && !billedNothingWithItsHold()
                && it.addedAtMs != null
                && it.addedAtMs == 0);
  }

  public Amounts mostCommitted() {
    Amounts least = leastCommitted();
    if (billedNothingWithItsHold()
        || shown.stream().anyMatch(it -> it.billed && it.addedAtMs != null && it.addedAtMs == 0)) {
      return least;
    }
    Amounts most =
        mostShown(it -> !it.billed)
            .atLeast(mostAsked(it -> isInDoubt(it) && it.start() <= key.endingSeenAt));
    for (Shown each : shown) {
      most = each.billed ? most.map((meter, it) -> Math.min(it, each.totals.get(meter))) : most;
    }
    return most;
  }

  /** Whether answers have shown, with its time, all the work that any attempt can have billed. */
  boolean areKnown() {
    if (key.ending == HoldState.RELEASED) {
      return true;
    }
    Amounts dated = mostShown(it -> it.billed && it.addedAtMs != null);
    return shown.stream().anyMatch(Shown::billed) && mostAsked(_ -> true).beyond(dated).isZero();
  }

  private Amounts reserved() {
    return requireNonNull(key.admission).amounts();
  }
}
