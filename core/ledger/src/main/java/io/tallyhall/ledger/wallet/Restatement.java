package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.limits.CounterKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a backup's wallet into line with the usage that a restore keeps. A split workspace's home
 * is copied after its holders, so the wallet may have counted calls that their images lack, and may
 * not yet have been told of others. Where the two agree, nothing changes.
 */
public final class Restatement {
  /** Open holds of one span, whose latest key has that span number. */
  public record Held(long keysSpan, long amount, long holds) {
    public Held(long keysSpan, long amount) {
      this(keysSpan, amount, 1);
    }
  }

  /** What the wallet knows to be still held in a closed span, since home ends all such holds. */
  public record Closed(long number, long held, long holds) {}

  private final WalletState state;
  private final Map<PeriodSpending, List<Held>> kept = new HashMap<>();

  public Restatement(Wallet wallet) {
    state = wallet.state();
  }

  /** All whose keys it knows. */
  public static List<Grant> grantsOf(Wallet wallet) {
    return wallet.state().sources.stream().filter(Source::isAGrant).map(Grant::of).toList();
  }

  /** The numbers on either side of which keys' holds count differently. */
  public Stream<Long> edgesOfHoldingSpans() {
    Stream.Builder<Long> edges = Stream.builder();
    for (PeriodSpending spending : state.periods) {
      edges.add(spending.awaitedBelow);
      boolean lastHolds = false;
      for (Span span : spending.spans) {
        boolean holds = span.holds() > 0 || state.isOpen(span);
        if (holds || lastHolds) {
          edges.add(span.number);
        }
        lastHolds = holds;
      }
    }
    return edges.build();
  }

  /** Null for a key of the open span. */
  public @Nullable Closed closedSpanOf(CounterKey period, long keysSpan) {
    List<Span> spans = spendingOf(period).spansOf(keysSpan);
    if (spans.isEmpty()) {
      return new Closed(-1, 0, 0);
    }
    Span span = spans.getFirst();
    return state.isOpen(span) ? null : new Closed(span.number, span.held(), span.holds());
  }

  /** The most that the open span can hold, if the period has used at least that much. */
  public long roomForHolds(CounterKey period, long used) {
    PeriodSpending spending = spendingOf(period);
    long closedUsed =
        spending.refunded + spending.sum(span -> state.isOpen(span) ? 0 : span.used());
    long closedHeld = spending.sum(span -> state.isOpen(span) ? 0 : span.held());
    return Math.max(
        0, spending.taken() + state.roomIn(spending) - closedHeld - Math.max(used, closedUsed));
  }

  /**
   * @param work all of the period's, whether refunded or not
   * @param holds within what {@link #closedSpanOf} and {@link #roomForHolds} allow
   */
  public void restate(CounterKey period, long work, long refunded, List<Held> holds) {
    PeriodSpending spending = spendingOf(period);
    kept.put(spending, holds);
    Map<Span, Usage> before = new HashMap<>();
    spending.totals.holding.forEach(span -> before.put(span, span.holding()));
    for (Span span : spending.spans) {
      span.add(new Usage(0, -span.held(), -span.holds()));
    }
    for (Held hold : holds) {
      spending.spansOf(hold.keysSpan).getFirst().add(new Usage(0, hold.amount, hold.holds));
    }
    before.forEach(
        (span, holding) -> {
          if (!holding.equals(span.holding())) {
            // It cannot tell which of them are lost.
            span.changeLate(LateUse::forgetHolds);
          }
        });
    // Refunds raise a limit only as far as the greatest amount.
    spending.refunded = Math.min(Math.min(work, refunded), Rules.MAX_AMOUNT - spending.totals.paid);
    addWork(period, work - spending.refunded - spending.totals.work);
    if (spending.isCurrent() && !spending.soft) {
      Span open = spending.spans.getLast();
      open.addPaid(Math.max(0, open.held() - open.paid()));
    }
  }

  /** Counts it in the period's last span. A negative amount comes off the newest spans. */
  public void addWork(CounterKey period, long amount) {
    PeriodSpending spending = spendingOf(period);
    if (spending.spans.isEmpty()) {
      spending.addSpan(spending.firstSpan);
    }
    long rest = amount;
    for (Span span : spending.spans.reversed()) {
      long part = Math.max(rest, -span.work());
      span.add(Usage.ofWork(part));
      rest -= part;
      if (state.isOpen(span)) {
        span.addPaid(Math.min(0, span.work() + (spending.soft ? 0 : span.held()) - span.paid()));
      } else if (span.unpaid() < 0) {
        span.surplus(-span.unpaid(), true).forEach(span::giveBack);
        // Folding has dropped the sources of any rest.
        span.addPaid(Math.min(0, span.unpaid()));
      }
    }
  }

  /** After every period or none has been restated. */
  public void finish() {
    for (PeriodSpending waiting : state.periods) {
      if (waiting.awaitedHolds > 0 && !kept.isEmpty()) {
        waiting.awaitedHolds =
            kept.entrySet().stream()
                .filter(it -> it.getKey().firstSpan < waiting.awaitedBelow)
                .flatMap(it -> it.getValue().stream())
                .filter(hold -> hold.keysSpan < waiting.awaitedBelow)
                .mapToLong(Held::holds)
                .sum();
      }
    }
    new Settlement(state).run();
    for (PeriodSpending spending : state.periods) {
      for (Span span : spending.spans.reversed()) {
        span.add(Usage.ofWork(-Math.min(spending.excessDebt(), span.debt())));
      }
    }
  }

  private PeriodSpending spendingOf(CounterKey period) {
    return state.findPeriod(period).orElseThrow();
  }
}
