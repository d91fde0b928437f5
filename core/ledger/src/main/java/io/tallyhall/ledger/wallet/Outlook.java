package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.limits.CounterKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Wallet} is busy with, and what may yet happen in it. It changes nothing. */
public final class Outlook {
  private static final int TAB_WEIGHT = 8;
  private static final int CALL_WEIGHT = 32;
  private static final int SMALL_WEIGHT = 64;
  private static final int FOLD_AFTER_A_PART_OF = 16;

  private final WalletState state;

  Outlook(WalletState state) {
    this.state = state;
  }

  /** Those that it has not forgotten. */
  public List<CounterKey> periods() {
    return state.periods.stream().map(spending -> spending.key).toList();
  }

  public @Nullable CounterKey current() {
    PeriodSpending current = state.current();
    return current == null ? null : current.key;
  }

  /** {@link Answer#NEVER} if no credit will expire. */
  public long creditEndsAtMs() {
    return state.sources.creditEndsAtMs();
  }

  /** When credit or the current period next ends. Other periods' ends move no amount. */
  public long sourcesEndAtMs() {
    PeriodSpending current = state.current();
    return Math.min(creditEndsAtMs(), current == null ? Answer.NEVER : current.key.periodEndMs());
  }

  /** About how many things the call of one key visits. */
  public long callWeight() {
    long weight = (long) CALL_WEIGHT + state.openParts().sources().size();
    for (PeriodSpending spending : state.periods) {
      weight += TAB_WEIGHT + spending.totals.holding.size();
      weight += spending.isCurrent() ? 0 : spending.spans.size() + spending.reach.sources().size();
    }
    return weight;
  }

  /** A fold visits everything, so a large wallet has one only after it has grown by a part. */
  public boolean isWorthFolding() {
    return !state.usesFormat9
        || weight()
            <= SMALL_WEIGHT + FOLD_AFTER_A_PART_OF * (state.lastSerial - state.foldedAtSerial);
  }

  /** About how many things one event may visit. */
  public long weight() {
    long weight = state.sources.size();
    for (PeriodSpending spending : state.periods) {
      weight += TAB_WEIGHT + spending.spans.size() + spending.reach.sources().size();
    }
    return weight;
  }

  /** The most that grants can pay for the open span. */
  public long granted() {
    PeriodSpending current = state.current();
    return current == null ? 0 : Math.min(state.sources.grantedTo(current), Rules.MAX_AMOUNT);
  }

  /**
   * The most that grants can pay for the open span, except for one that pays next and is all that
   * the ends of holds can free. While calls and ends need no more than the rest of the room, one
   * source pays for them all, so their order changes nothing.
   */
  public long grantedBehindTheNextPayer() {
    PeriodSpending current = state.current();
    Source next =
        current == null
            ? null
            : state.dealTo(current, 1).sources().stream().findFirst().orElse(null);
    long granted = granted();
    boolean paysAlone =
        next != null
            && !next.isSize()
            && granted < Rules.MAX_AMOUNT
            && !hasHoldsInOtherPeriods()
            && state
                .holdingSpans()
                .filter(span -> !state.isOpen(span))
                .noneMatch(span -> state.pledges(span).hasAny(it -> !it.equals(next)));
    return granted - (next != null && paysAlone ? next.left() : 0);
  }

  /** The ends of their holds change what others can have. */
  public long closedSpansWithHolds() {
    PeriodSpending current = state.current();
    return state.periods.stream().mapToLong(spending -> spending.totals.holding.size()).sum()
        - (current != null && current.spans.getLast().holds() > 0 ? 1 : 0);
  }

  public boolean beginsASpanBetween(long afterNumber, long throughNumber) {
    return state.periods.stream()
        .anyMatch(it -> it.spans.countThrough(afterNumber) < it.spans.countThrough(throughNumber));
  }

  /** Whether some hold's end can raise the current period's limit. */
  public boolean hasHoldsInOtherPeriods() {
    return state.periods.stream()
        .anyMatch(spending -> spending.holds() > 0 && !spending.isCurrent());
  }

  /** Whether an idle period would add to a balance that stops there. */
  public boolean rollsOverBelow(long balance) {
    return state.rolledOver() < balance;
  }

  /** Whether an idle period's row would show credit that is left or has expired. */
  public boolean hasCreditToTellOf() {
    return state.nextReceipt != null
        && (new Receipts(state).haveAnUntoldExpiry()
            || state.sources.credit().available.stream().anyMatch(Source::isBoughtCredit)
            || state.pledges().hasAny(Source::isBoughtCredit));
  }

  /** Whether only one period's own size pays, in one span. A budget can count that alone. */
  public boolean hasOnlyASize() {
    return state.periods.stream().allMatch(Outlook::isPlain)
        && granted() == 0
        && !new Receipts(state).haveAnUntoldExpiry()
        && state.sources.credit().available.isEmpty();
  }

  private static boolean isPlain(PeriodSpending spending) {
    return spending.isCurrent()
        && spending.rollover == 0
        && spending.spans.size() == 1
        && spending.size.left() == spending.size.amount;
  }

  /** With what has been refunded. */
  public long work(CounterKey period) {
    PeriodSpending spending = state.findPeriod(period).orElseThrow();
    return spending.refunded + spending.totals.work;
  }

  public boolean knowsCredit() {
    return state.sources.haveCredit()
        || state.periods.stream().anyMatch(spending -> spending.rollover > 0);
  }

  /** Its key, or empty if it knows none. */
  public String latestGrant() {
    Source latest = state.sources.latestGrant();
    return latest == null ? "" : latest.key;
  }

  /** Of the sources that the current period may spend. */
  public long pledgedToOtherPeriods() {
    PeriodSpending current = state.current();
    return current == null
        ? 0
        : state
            .pledges(state.holdingSpans().filter(it -> !it.period.isCurrent()))
            .only(current::maySpend)
            .sum();
  }

  public long knownGrants() {
    return state.sources.keyed();
  }

  public long plainGrantsOfCurrentPeriod() {
    PeriodSpending current = state.current();
    return current == null ? 0 : state.sources.family(current.family).plainGrants;
  }
}
