package io.tallyhall.range.calls;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.command.EndedHold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.rules.RefundDoubts;
import io.tallyhall.ledger.rules.Refunds;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.storage.KeyRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bills that a refund takes back: a key's late reports, the newest first, and then its
 * own. Each counted on the limits and in the periods of its own time.
 */
final class RefundedBills implements KeyRecords.Lookup {
  /** So that a claim stays small. */
  static final int MOST_BILLS = 1_024;

  /**
   * Older reports are summed where that changes nothing. These may lie in a span not yet heard of.
   */
  private static final int NEWEST_KEPT_APART = 64;

  private record Part(Cost cost, long timeMs) {}

  private final LeaderContext node;
  private final Position key;
  private final long decidedAtMs;
  private final Consumer<@Nullable RefundedBills> done;
  private final List<Part> parts = new ArrayList<>();
  private Cost rest;

  /** {@code done} gets null if a record cannot be read now. */
  RefundedBills(
      LeaderContext node,
      Position key,
      long decidedAtMs,
      Cost refunded,
      Consumer<@Nullable RefundedBills> done) {
    this.node = node;
    this.key = key;
    this.decidedAtMs = decidedAtMs;
    this.done = done;
    rest = refunded;
  }

  void readFrom(KeyRecord.@Nullable Addition report) {
    if (report != null) {
      take(rest.beyond(rest.beyond(report.asked())), report.decidedAtMs());
    }
    if (report == null || rest.isZero() || report.link().number() == 1) {
      absent();
    } else {
      Position earlier = EndedHold.positionOf(key, decidedAtMs, report.link().number() - 1);
      node.soon(() -> node.records().find(earlier, this));
    }
  }

  @Override
  public void found(KeyRecords.Stored stored) {
    readFrom(
        (KeyRecord.Addition) KeyRecord.read(stored.endedAtMs(), new ByteReader(stored.payload())));
  }

  @Override
  public void absent() {
    if (!rest.isZero() || parts.isEmpty()) {
      parts.add(new Part(rest.withoutZeros(), decidedAtMs));
    }
    done.accept(this);
  }

  @Override
  public void unavailable() {
    done.accept(null);
  }

  private void take(Cost cost, long timeMs) {
    if (!cost.isZero()) {
      parts.add(new Part(cost.withoutZeros(), timeMs));
      rest = rest.beyond(cost);
    }
  }

  boolean mayHaveMetForgottenLimits(Account account) {
    return parts.stream().anyMatch(it -> RefundDoubts.existFor(account, key, it.cost, it.timeMs));
  }

  List<Claim.Bill> in(Account account, long nowMs) {
    List<Claim.Bill> bills = new ArrayList<>();
    for (Part part : parts) {
      List<Integer> limits =
          Refunds.limitsOf(
              account.limitSet(),
              part.cost,
              account.obeyedAt(key, part.timeMs - 1),
              account.obeyedAt(key, part.timeMs));
      var bill = new Claim.Bill(part.cost, part.timeMs, limits);
      if (bills.size() >= NEWEST_KEPT_APART && areAlike(account, bills.getLast(), bill, nowMs)) {
        Claim.Bill later = bills.removeLast();
        bill = new Claim.Bill(later.cost().plus(part.cost), later.timeMs(), limits);
      }
      bills.add(bill);
    }
    return bills;
  }

  private static boolean areAlike(Account account, Claim.Bill one, Claim.Bill other, long nowMs) {
    return one.cost().hasMetersOf(other.cost())
        && one.limits().equals(other.limits())
        && one.limits().stream()
            .allMatch(
                limit -> giveTheSameRoom(account, limit, other.timeMs(), one.timeMs(), nowMs));
  }

  private static boolean giveTheSameRoom(
      Account account, int limit, long earlierMs, long laterMs, long nowMs) {
    Period current = account.preview(limit, nowMs).period();
    return !current.contains(laterMs)
        || (current.contains(earlierMs) && account.wallets().shareASpan(limit, earlierMs, laterMs));
  }
}
