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

  private final WalletState state;
  private final List<PeriodSpending> added = new ArrayList<>();

  /** It adds to that wallet. */
  public Opening(Wallet wallet) {
    state = wallet.state();
  }

  /**
   * Adds a grant unless its key is known. Of two that are otherwise equal, the first pays first.
   */
  public void know(Grant grant) {
    if (grant.expiresAtMs() != null && grant.key().equals(WalletState.ROLLOVER_KEY)) {
      state.rollover();
    } else if (state.findGrant(grant.key()).isEmpty()) {
      grant.addTo(state);
    }
  }

  public void noteExpired(String key) {
    named(key).endAt(0);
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
  public OpeningPeriod add(Terms terms, Usage usage, long refunded, boolean hasGrants) {
    return new OpeningPeriod(terms, usage, refunded, hasGrants);
  }

  /**
   * Lets added periods share the size of another that {@link OpeningPeriod#tookOver took over}
   * their usage. No figure changes until one of their holds ends, or one of their keys is refunded.
   *
   * @param predecessors the latest first
   */
  public void shareSize(List<CounterKey> predecessors, CounterKey heir) {
    PeriodSpending last = findAdded(heir).orElseThrow();
    Source shared = last.size;
    List<PeriodSpending> periods =
        predecessors.stream().map(key -> findAdded(key).orElseThrow()).toList();
    periods.forEach(spending -> share(spending, shared));
    added.removeAll(periods);
    added.addAll(added.indexOf(last), periods.reversed());
    for (PeriodSpending spending : periods) {
      spending.takenForHolds =
          Math.min(shared.takenOver, spending.sum(span -> span.unpaid() - span.debt()));
      shared.takenOver -= spending.takenForHolds;
    }
  }

  private void share(PeriodSpending spending, Source shared) {
    for (Span span : spending.spans) {
      long part = span.removePart(spending.size);
      long known = Math.min(part, shared.takenOver);
      shared.takenOver -= known;
      span.addPart(shared, known);
      if (known < part) {
        // It has used more since. The shared size has not paid that, and must not get it back.
        Source lost = endedSource();
        lost.takenBack = 0;
        span.addPart(lost, part - known);
      }
    }
    spending.reach.set(shared, spending.reach.of(spending.size));
    spending.reach.sources().remove(spending.size);
    spending.size = shared;
    spending.readsItsReach = true;
  }

  /**
   * For an heir whose period has ended, once it shares its size. Format 6 counted what rolled over
   * as taken over, so that is what no predecessor accounts for.
   */
  public void rolledOverTheRest(CounterKey heir, long upTo) {
    PeriodSpending spending = findAdded(heir).orElseThrow();
    if (spending.size.rolled == 0) {
      spending.size.rolled = spending.size.takenOver;
      spending.size.takenOver = 0;
      spending.readsItsReach = true;
    }
    if (spending.size.left() <= 0 && spending.rollover == 0) {
      spending.rollover = upTo;
    }
  }

  private Source endedSource() {
    Source ended = state.add(Source.Kind.EXPIRING_CREDIT, "", 0);
    ended.endAt(0);
    return ended;
  }

  private Optional<PeriodSpending> findAdded(CounterKey period) {
    return added.stream().filter(spending -> spending.key.equals(period)).findAny();
  }

  /** {@code current} is null unless one of the added periods is to be the current one. */
  public void finish(@Nullable CounterKey current, long nowMs, long nextSpan) {
    state.takeNumber(nextSpan);
    state.periods.addAll(0, added);
    for (PeriodSpending spending : added) {
      if (spending.key.periodEndMs() <= nowMs) {
        spending.stage = PeriodSpending.Stage.OVER;
        spending.size.rollsUpTo = Math.max(spending.size.rollsUpTo, spending.rollover);
      }
    }
    state.findPeriod(current).ifPresent(state::makeCurrent);
    new Settlement(state).run();
  }

  private Optional<Source> credit(String key) {
    return state.findSource(source -> source.key.equals(key) && source.isCredit());
  }

  private Source named(String key) {
    return state.findSource(source -> source.key.equals(key)).orElseThrow();
  }

  /** A period that is yet to be told who has paid for it. */
  public final class OpeningPeriod {
    private final PeriodSpending spending;
    private final Span ofWork;
    private final Span ofHolds;

    private OpeningPeriod(Terms terms, Usage usage, long refunded, boolean hasGrants) {
      spending = state.newPeriod(terms, 0, null);
      spending.size.amount = terms.size();
      spending.rollover = terms.rollover();
      spending.refunded = refunded;
      ofWork = spending.addSpan(0);
      ofWork.add(Usage.ofWork(usage.work() - refunded));
      ofHolds = hasGrants ? spending.addSpan(0) : ofWork;
      ofHolds.add(new Usage(0, usage.held(), usage.holds()));
      added.add(spending);
    }

    /** Its spare part is negative after a cut below the usage. */
    public void paidBySize(Share share) {
      paidBy(spending.size, share);
    }

    /** Cluster format 6 let a plain grant have the key of the rollover balance. */
    public void paidByGrant(String key, boolean isCredit, Share share) {
      Source grant = isCredit ? credit(key).orElseGet(() -> named(key)) : named(key);
      grant.setFamily(spending.family);
      paidBy(grant, share);
    }

    /** What work does not account for is room that refunds have given back. */
    public void paidByEndedCredit(Share share) {
      if (share.used > 0) {
        paidBy(endedSource(), new Share(share.used, 0, 0));
      }
      if (share.pledged + share.spare > 0) {
        paidBy(state.refundedRoom(spending), new Share(0, share.pledged, share.spare));
      }
    }

    /** Notes credit that has moved on from here, unless its key has been forgotten since. */
    public void lent(String key, long amount) {
      credit(key).ifPresent(credit -> spending.reach.add(credit, amount));
    }

    /** Its share lacks that usage of earlier limits already, as far as its size goes. */
    public void tookOver(long amount) {
      spending.size.takenOver = amount;
      spending.size.addLeft(-Math.max(0, amount - spending.size.amount));
    }

    public void rolledOver(long amount) {
      spending.size.rolled = amount;
      spending.size.takenOver -= amount;
      spending.reach.add(spending.size, amount);
    }

    private void paidBy(Source source, Share share) {
      long all = share.used + share.pledged + share.spare;
      source.addLeft(all);
      ofWork.draw(source, share.used);
      ofHolds.draw(source, share.pledged);
      spending.reach.set(source, Math.max(0, share.spare));
    }
  }
}
