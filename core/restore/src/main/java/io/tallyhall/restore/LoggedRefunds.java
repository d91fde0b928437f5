package io.tallyhall.restore;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.command.ReturnedRoom;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.rules.PartyRefunds;
import io.tallyhall.ledger.rules.Refunds;
import io.tallyhall.restore.MergeReport.Fate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes one workspace's logged refunds again, each unless the backup has it or may have. */
final class LoggedRefunds {
  /** All that a key has billed, in the backup or the log. */
  private record Bill(Amounts work, long decidedAtMs, Party party) {}

  private record Made(WorkLine line, Cost cost, boolean whole) {}

  /** Which images may count a refund. A split moves its key and leaves its count. */
  private enum Counter {
    NONE,

    /** One that is later than home's, which so lacks what it gave back. */
    LATER_HOLDER,
    ANY
  }

  private final WorkBiller biller;
  private final boolean unsure;
  private final MergedBudgets budgets;
  private final WorkLog work;
  private final Collection<WorkLine> lines;
  private final Map<String, Long> refundedAtMs;
  private final Map<String, Bill> loggedBills = new HashMap<>();

  /** By key, oldest first, the late reports that the backup lacks. */
  private final Map<String, List<WorkLine>> lateReports = new HashMap<>();

  private final Map<Position, Made> made = new TreeMap<>();
  private final Map<Position, ReturnedRoom> returned = new HashMap<>();

  /** {@code unsure} if the images' counts may lack what the backup's keys say. */
  LoggedRefunds(String workspace, WorkBiller biller, boolean unsure) {
    this.biller = biller;
    this.unsure = unsure;
    budgets = biller.budgets();
    work = biller.input().work();
    lines = work.refundsOf(workspace);
    refundedAtMs = lines.stream().collect(Collectors.toMap(WorkLine::key, WorkLine::timeMs));
  }

  /**
   * For each line of work, in order of time. What a key bills after its refund is no part of that.
   */
  void noteBill(WorkLine line, @Nullable Hold hold) {
    Long untilMs = refundedAtMs.get(line.key());
    ReportedWork.Bill part = biller.reported().billOf(line);
    if (untilMs != null
        && line.timeMs() <= untilMs
        && part != null
        && part.isAddition()
        && part.inBackup() == null) {
      lateReports.computeIfAbsent(line.key(), _ -> new ArrayList<>()).add(line);
    }
    if (untilMs != null && (line.timeMs() <= untilMs || !loggedBills.containsKey(line.key()))) {
      loggedBills.merge(
          line.key(),
          new Bill(line.amounts(), line.timeMs(), Details.partyOf(work.detailsOf(line, hold))),
          (first, more) ->
              new Bill(
                  first
                      .work
                      .atLeast(more.work)
                      .map((meter, _) -> first.work.get(meter) + more.work.get(meter)),
                  first.decidedAtMs,
                  first.party));
    }
  }

  void count(MergeReport report) {
    for (WorkLine line : lines) {
      biller.doubts().attempt(line.place(), () -> report.count(count(line)));
    }
  }

  private Fate count(WorkLine logged) {
    Bill bill = billOf(logged);
    WorkLine line = bill == null ? logged : logged.by(bill.party);
    Cost cost = budgets.limitSet().costOf(line.amounts().withoutZeros());
    if (work.hasRefund(logged)) {
      countAsOf(work.refundedAtMs(logged), line, bill, cost);
      return Fate.IN_BACKUP;
    }
    Fate fate =
        biller.fateIfAbsent(
            line, biller.gaps().missingThroughMsAt(line.decidedAt(line.position())));
    if (fate == Fate.IN_DOUBT) {
      for (Limit limit : budgets.limitSet().remembered()) {
        if (line.amounts().get(limit.spec().meter()) > 0) {
          biller
              .doubts()
              .add(
                  limit.id(),
                  budgets.periods().periodAround(limit.id(), line.timeMs()),
                  "the key of " + line.place() + ", a refund that the backup may have counted");
        }
      }
    } else if (fate == Fate.BILLED) {
      if (bill == null || cost == null || !line.amounts().beyond(bill.work).isZero()) {
        throw new InvalidRequestException(
            "the refund exceeds what its key has billed; add the line of that work");
      }
      countEachPart(line, bill, cost, Counter.NONE);
    }
    if (fate != Fate.BILLED && bill != null && line.amounts().beyond(bill.work).isZero()) {
      countAsOf(line.timeMs(), line, bill, cost);
    }
    if (bill != null && cost != null && fate != Fate.OLDER_THAN_KEYS) {
      made.put(line.position(), new Made(line, cost, bill.work.beyond(line.amounts()).isZero()));
    }
    return fate;
  }

  /** For a refund of that time which the images may have. */
  private void countAsOf(long timeMs, WorkLine line, @Nullable Bill bill, @Nullable Cost cost) {
    boolean isLater = timeMs > budgets.startMs();
    if (bill != null && cost != null && (isLater || unsure)) {
      countEachPart(line, bill, cost, isLater ? Counter.LATER_HOLDER : Counter.ANY);
    }
  }

  /** From cluster format 7 it takes the key's late reports first, each as of its own time. */
  private void countEachPart(WorkLine line, Bill bill, Cost cost, Counter counter) {
    List<Bill> parts = new ArrayList<>(List.of(bill));

    work.additionsAt(line.position())
        .forEach(
            it ->
                parts.add(
                    new Bill(
                        budgets.limitSet().amountsOf(it.asked()), it.decidedAtMs(), bill.party)));
    lateReports
        .getOrDefault(line.key(), List.of())
        .forEach(it -> parts.add(new Bill(it.amounts(), it.timeMs(), bill.party)));
    if (parts.size() > 1 && budgets.formats().at(line.timeMs()) < 7) {
      doubtItsFormat(line);
      parts.subList(1, parts.size()).clear();
    }
    Cost rest = cost;
    for (Bill part : parts.reversed()) {
      Cost left = rest.beyond(requireNonNullElse(budgets.limitSet().costOf(part.work), cost));
      if (!left.equals(rest)) {
        count(line, part, rest.beyond(left).withoutZeros(), counter);
      }
      rest = left;
    }
  }

  private void refundParty(Bill bill, Limit met, long amount, long timeMs) {
    MergedPeriods periods = budgets.periods();
    PartyRefunds.Share share =
        PartyRefunds.shareOf(
            budgets.history().setAt(timeMs),
            met,
            periods.periodAround(met.id(), bill.decidedAtMs),
            amount,
            timeMs,
            limit -> periods.periodAround(limit.id(), timeMs));
    biller
        .subjects()
        .refund(bill.party, periods.at(share.in().limit().id(), timeMs), timeMs, share.refunded());
  }

  private void count(WorkLine line, Bill bill, Cost cost, Counter counter) {
    Position key = line.decidedAt(line.position());
    returned.putIfAbsent(line.position(), ReturnedRoom.NONE);
    for (int id :
        Refunds.limitsOf(
            budgets.limitSet(),
            cost,
            budgets.lags().obeyedAt(key, bill.decidedAtMs - 1),
            budgets.lags().obeyedAt(key, bill.decidedAtMs))) {
      Limit limit = budgets.limitSet().limit(id);
      MergedBudget budget = budgets.periods().at(id, line.timeMs());
      Refunded refunded = new Claim.Refund(cost, bill.decidedAtMs).in(limit, budget.period);
      returned.computeIfPresent(
          line.position(), (_, room) -> room.plus(budgets.limitSet(), limit, refunded));
      if (limit.spec().isPooled()) {
        refundPool(line, bill, budget, refunded, counter);
      } else if (counter == Counter.NONE
          || (!work.hasRefund(line) && line.timeMs() > biller.gaps().imageTimeMsAt(key))) {
        // A party's row moves with its keys.
        refundParty(bill, limit, refunded.amount(), line.timeMs());
      }
    }
  }

  private void refundPool(
      WorkLine line, Bill bill, MergedBudget budget, Refunded refunded, Counter counter) {
    if (counter == Counter.LATER_HOLDER) {
      budget.uncountFromLaterHolders(refunded, budgets.startMs());
    }
    if (counter == Counter.ANY || line.timeMs() <= budgets.startMs()) {
      budget.noteLogged(refunded, counter != Counter.ANY);
    } else {
      budgets
          .events()
          .addRefund(line.place(), budget, refunded.amount(), bill.decidedAtMs, line.timeMs());
    }
  }

  /** An upgrade would have given it other periods, or its line item another id. */
  private void doubtItsFormat(WorkLine line) {
    budgets.limitSet().remembered().stream()
        .filter(
            limit -> !budgets.formats().areKnown() && line.amounts().get(limit.spec().meter()) > 0)
        .forEach(
            limit ->
                biller
                    .doubts()
                    .add(
                        limit.id(),
                        budgets.periods().periodAround(limit.id(), line.timeMs()),
                        Formats.LACKING));
  }

  private @Nullable Bill billOf(WorkLine line) {
    Bill logged = loggedBills.get(line.key());
    RestoreItem.OfRecord own = work.recordAt(line.position());
    if (own == null) {
      return logged;
    }
    List<KeyRecord.Addition> added = work.additionsAt(line.position());
    Cost billed = added.isEmpty() ? own.record().billed() : added.getLast().totals();
    if (billed == null || !budgets.limitSet().hasMetersOf(billed)) {
      return logged == null
          ? null
          : new Bill(logged.work, own.record().decidedAtMs(), logged.party);
    }
    Amounts amounts = budgets.limitSet().amountsOf(billed);
    return new Bill(
        logged == null ? amounts : amounts.atLeast(logged.work),
        own.record().decidedAtMs(),
        Details.partyOf(own.details()));
  }

  /** Adds each refund's record beside its key's, which is among the items or in the backup. */
  void addRecordsTo(List<RestoreItem> items) {
    if (made.isEmpty()) {
      return;
    }
    Map<Position, RestoreItem.OfRecord> restored = new HashMap<>();
    for (RestoreItem item : items) {
      if (item instanceof RestoreItem.OfRecord record) {
        restored.put(record.across(record.details()).position(), record);
      }
    }
    made.forEach(
        (key, refund) -> {
          RestoreItem.OfRecord own =
              restored.containsKey(key) ? restored.get(key) : work.recordAt(key);
          if (own != null) {
            long timeMs = refund.line.timeMs();
            if (Details.itemOf(own.details()) != null) {
              doubtItsFormat(refund.line);
            }
            var record =
                new KeyRecord.Refund(
                    timeMs,
                    own.record().decidedAtMs(),
                    refund.cost,
                    refund.whole,
                    budgets.formats().at(timeMs) >= 7,
                    budgets.formats().at(timeMs) >= 8 ? returned.get(key) : null);
            items.add(
                new RestoreItem.OfRecord(
                        record.positionFor(key), Math.max(timeMs, own.endedAtMs()), record)
                    .across(own.details()));
          }
        });
  }
}
