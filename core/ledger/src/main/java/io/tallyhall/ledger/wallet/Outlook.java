package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.limits.CounterKey;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link Wallet} is busy with, and what may yet happen in it. It changes nothing. */
public final class Outlook {
  private static final int TAB_WEIGHT = 8;

  private final Books books;

  Outlook(Books books) {
    this.books = books;
  }

  /** Those that it has not forgotten. */
  public List<CounterKey> periods() {
    return books.tabs.stream().map(tab -> tab.key).toList();
  }

  public @Nullable CounterKey current() {
    Tab current = books.current();
    return current == null ? null : current.key;
  }

  /** {@link Answer#NEVER} if no credit will expire. */
  public long creditEndsAtMs() {
    return books.creditEndsAtMs();
  }

  /** When credit or the current period next ends. Other periods' ends move no amount. */
  public long sourcesEndAtMs() {
    Tab current = books.current();
    return Math.min(creditEndsAtMs(), current == null ? Answer.NEVER : current.key.periodEndMs());
  }

  /** About how many things one event visits. */
  public long weight() {
    long weight = books.sources.size();
    for (Tab tab : books.tabs) {
      weight += TAB_WEIGHT + tab.spans.size() + tab.reach.sources().size();
    }
    return weight;
  }

  /** The most that grants can pay for the open span. */
  public long granted() {
    Tab current = books.current();
    long sum = 0;
    for (Source source : books.sources) {
      if (source.isLive() && !source.isSize() && current != null && current.maySpend(source)) {
        sum = Math.min(sum + source.left, Rules.MAX_AMOUNT);
      }
    }
    return sum;
  }

  /**
   * The most that grants can pay for the open span, except for one that pays next and is all that
   * the ends of holds can free. While calls and ends need no more than the rest of the room, one
   * source pays for them all, so their order changes nothing.
   */
  public long grantedBehindTheNextPayer() {
    Tab current = books.current();
    Source next =
        live()
            .filter(it -> it.left > 0 && current != null && current.maySpend(it))
            .findFirst()
            .orElse(null);
    long granted = granted();
    boolean paysAlone =
        next != null
            && !next.isSize()
            && granted < Rules.MAX_AMOUNT
            && !hasHoldsInOtherPeriods()
            && books
                .holdingSpans()
                .filter(span -> !books.isOpen(span))
                .noneMatch(span -> books.pledges(span).hasAny(it -> !it.equals(next)));
    return granted - (next != null && paysAlone ? next.left : 0);
  }

  /** The ends of their holds change what others can have. */
  public long closedSpansWithHolds() {
    return books.holdingSpans().filter(span -> !books.isOpen(span)).count();
  }

  public boolean beginsASpanBetween(long afterNumber, long throughNumber) {
    return books
        .spans()
        .anyMatch(span -> afterNumber < span.number && span.number <= throughNumber);
  }

  /** Whether some hold's end can raise the current period's limit. */
  public boolean hasHoldsInOtherPeriods() {
    return books.tabs.stream().anyMatch(tab -> tab.holds() > 0 && !tab.isCurrent());
  }

  /** Whether an idle period would add to a balance that stops there. */
  public boolean rollsOverBelow(long balance) {
    return books.rolledOver() < balance;
  }

  /** Whether only one period's own size pays, in one span. A budget can count that alone. */
  public boolean hasOnlyASize() {
    return books.tabs.stream().allMatch(Outlook::isPlain)
        && granted() == 0
        && live().noneMatch(source -> source.isCredit() && source.left > 0);
  }

  private static boolean isPlain(Tab tab) {
    return tab.isCurrent()
        && tab.rollover == 0
        && tab.spans.size() == 1
        && tab.size.left == tab.size.amount;
  }

  /** With what has been refunded. */
  public long work(CounterKey period) {
    Tab tab = books.findTab(period).orElseThrow();
    return tab.refunded + tab.totals.work;
  }

  public boolean knowsCredit() {
    return books.sources.stream().anyMatch(Source::isCredit)
        || books.tabs.stream().anyMatch(tab -> tab.rollover > 0);
  }

  public long knownGrants() {
    return books.sources.stream().filter(source -> !source.key.isEmpty()).count();
  }

  public long plainGrantsOfCurrentPeriod() {
    Tab current = books.current();
    return live()
        .filter(it -> it.kind == Source.Kind.PLAIN_GRANT && current != null && current.maySpend(it))
        .count();
  }

  private Stream<Source> live() {
    return books.sources.stream().filter(Source::isLive);
  }
}
