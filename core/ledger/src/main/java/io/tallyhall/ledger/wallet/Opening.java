package io.tallyhall.ledger.wallet;

import io.tallyhall.ledger.limits.CounterKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives a wallet periods that were counted without one. Their keys have span number 0. */
public final class Opening {
  /** What one source has paid for a period's work, has pledged to its holds, and has left there. */
  public record Share(long used, long pledged, long spare) {}

  private final Books books;
  private final List<Tab> added = new ArrayList<>();

  /** It adds to that wallet. */
  public Opening(Wallet wallet) {
    books = wallet.books();
  }

  /**
   * Adds a grant unless its key is known. Of two that are otherwise equal, the first pays first.
   */
  public void know(Grant grant) {
    if (grant.expiresAtMs() != null && grant.key().equals(Books.ROLLOVER_KEY)) {
      books.rollover();
    } else if (books.findGrant(grant.key()).isEmpty()) {
      grant.addTo(books);
    }
  }

  public void noteExpired(String key) {
    named(key).untilSpan = 0;
  }

  public void noteTakenBack(String key, long amount) {
    noteExpired(key);
    named(key).takenBack = amount;
  }

  /**
   * Adds a period after those that were current before it.
   *
   * @param usage with all its work, whether refunded or not
   * @param hasGrants if so, work and holds get a span each, so that no pledge is taken for a
   *     payment
   */
  public OpeningTab add(Terms terms, Usage usage, long refunded, boolean hasGrants) {
    return new OpeningTab(terms, usage, refunded, hasGrants);
  }

  /**
   * Lets added periods share the size of another that {@link OpeningTab#tookOver took over} their
   * usage. No figure changes until one of their holds ends, or one of their keys is refunded.
   *
   * @param predecessors the latest first
   */
  public void shareSize(List<CounterKey> predecessors, CounterKey heir) {
    Tab last = findAdded(heir).orElseThrow();
    Source shared = last.size;
    List<Tab> tabs = predecessors.stream().map(key -> findAdded(key).orElseThrow()).toList();
    tabs.forEach(tab -> share(tab, shared));
    added.removeAll(tabs);
    added.addAll(added.indexOf(last), tabs.reversed());
    for (Tab tab : tabs) {
      tab.takenForHolds = Math.min(shared.takenOver, tab.sum(span -> span.unpaid() - span.debt()));
      shared.takenOver -= tab.takenForHolds;
    }
  }

  private void share(Tab tab, Source shared) {
    for (Span span : tab.spans) {
      long part = span.parts.of(tab.size);
      long known = Math.min(part, shared.takenOver);
      shared.takenOver -= known;
      span.parts.sources().remove(tab.size);
      span.parts.add(shared, known);
      if (known < part) {
        // It has used more since. The shared size has not paid that, and must not get it back.
        Source lost = endedSource();
        lost.takenBack = 0;
        span.parts.add(lost, part - known);
      }
    }
    tab.reach.set(shared, tab.reach.of(tab.size));
    tab.reach.sources().remove(tab.size);
    tab.size = shared;
    tab.readsItsReach = true;
  }

  /**
   * For an heir whose period has ended, once it shares its size. Format 6 counted what rolled over
   * as taken over, so that is what no predecessor accounts for.
   */
  public void rolledOverTheRest(CounterKey heir, long upTo) {
    Tab tab = findAdded(heir).orElseThrow();
    if (tab.size.rolled == 0) {
      tab.size.rolled = tab.size.takenOver;
      tab.size.takenOver = 0;
      tab.readsItsReach = true;
    }
    if (tab.size.left <= 0 && tab.rollover == 0) {
      tab.rollover = upTo;
    }
  }

  private Source endedSource() {
    Source ended = books.add(Source.Kind.EXPIRING_CREDIT, "", 0);
    ended.untilSpan = 0;
    return ended;
  }

  private Optional<Tab> findAdded(CounterKey period) {
    return added.stream().filter(tab -> tab.key.equals(period)).findAny();
  }

  /** {@code current} is null unless one of the added periods is to be the current one. */
  public void finish(@Nullable CounterKey current, long nowMs, long nextSpan) {
    books.takeNumber(nextSpan);
    books.tabs.addAll(0, added);
    for (Tab tab : added) {
      if (tab.key.periodEndMs() <= nowMs) {
        tab.stage = Tab.Stage.OVER;
        tab.size.rollsUpTo = Math.max(tab.size.rollsUpTo, tab.rollover);
      }
    }
    books.findTab(current).ifPresent(books::makeCurrent);
    new Settlement(books).run();
  }

  private Optional<Source> credit(String key) {
    return books.findSource(source -> source.key.equals(key) && source.isCredit());
  }

  private Source named(String key) {
    return books.findSource(source -> source.key.equals(key)).orElseThrow();
  }

  /** A period that is yet to be told who has paid for it. */
  public final class OpeningTab {
    private final Tab tab;
    private final Span ofWork;
    private final Span ofHolds;

    private OpeningTab(Terms terms, Usage usage, long refunded, boolean hasGrants) {
      tab = books.newTab(terms, 0, null);
      tab.size.amount = terms.size();
      tab.rollover = terms.rollover();
      tab.refunded = refunded;
      ofWork = new Span(tab, 0);
      ofWork.add(Usage.ofWork(usage.work() - refunded));
      ofHolds = hasGrants ? new Span(tab, 0) : ofWork;
      ofHolds.add(new Usage(0, usage.held(), usage.holds()));
      tab.spans.addAll(hasGrants ? List.of(ofWork, ofHolds) : List.of(ofWork));
      added.add(tab);
    }

    /** Its spare part is negative after a cut below the usage. */
    public void paidBySize(Share share) {
      paidBy(tab.size, share);
    }

    /** Cluster format 6 let a plain grant have the key of the rollover balance. */
    public void paidByGrant(String key, boolean isCredit, Share share) {
      Source grant = isCredit ? credit(key).orElseGet(() -> named(key)) : named(key);
      grant.family = tab.family;
      paidBy(grant, share);
    }

    /** What work does not account for is room that refunds have given back. */
    public void paidByEndedCredit(Share share) {
      if (share.used > 0) {
        paidBy(endedSource(), new Share(share.used, 0, 0));
      }
      if (share.pledged + share.spare > 0) {
        paidBy(books.refundedRoom(tab), new Share(0, share.pledged, share.spare));
      }
    }

    /** Notes credit that has moved on from here, unless its key has been forgotten since. */
    public void lent(String key, long amount) {
      credit(key).ifPresent(credit -> tab.reach.add(credit, amount));
    }

    /** Its share lacks that usage of earlier limits already, as far as its size goes. */
    public void tookOver(long amount) {
      tab.size.takenOver = amount;
      tab.size.left -= Math.max(0, amount - tab.size.amount);
    }

    public void rolledOver(long amount) {
      tab.size.rolled = amount;
      tab.size.takenOver -= amount;
      tab.reach.add(tab.size, amount);
    }

    private void paidBy(Source source, Share share) {
      long all = share.used + share.pledged + share.spare;
      source.left += all;
      ofWork.draw(source, share.used);
      ofHolds.draw(source, share.pledged);
      tab.reach.set(source, Math.max(0, share.spare));
    }
  }
}
