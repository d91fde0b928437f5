package io.tallyhall.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Op;
import io.tallyhall.api.Per;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.Fit;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.LineItem;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.restore.MergeReport.Fate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Bills one workspace's lines of work, each unless the backup has done so or may have. */
record WorkBiller(
    MergedBudgets budgets,
    MergeInput input,
    KeyGaps gaps,
    Doubts doubts,
    ReportedWork reported,
    MergedSubjects subjects) {
  /** A line's time may be this far from its decision: by a wrong clock, or when its work ended. */
  static final long MISDATED_MS = 3_600_000;

  private WorkLog work() {
    return input.work();
  }

  /** {@code hold} is the key's open hold, if it has one. */
  Fate fateOf(WorkLine line, @Nullable Hold hold) {
    KeyRecord billed = billedAs(line, hold);
    if (billed != null) {
      return costOf(billed).equals(budgets.limitSet().costOf(line.amounts()))
          ? Fate.IN_BACKUP
          : Fate.IN_BACKUP_OTHERWISE;
    }
    boolean isReported = reported.billOf(line) != null;
    long missingMs =
        isReported
            ? Long.MIN_VALUE
            : gaps.missingThroughMsAt(line.decidedAt(work().recordPosition(line)));
    if (hold != null) {
      // Its work could have been recorded only once it had expired.
      return hold.expiresAtMs() <= missingMs ? Fate.IN_DOUBT : Fate.BILLED;
    } else if (isReported || !work().hasEnded(line)) {
      missingMs = Math.max(missingMs, gaps.missingThroughMsAt(line.decidedAt(line.position())));
    }
    return fateIfAbsent(line, missingMs);
  }

  /** Of a line whose record is not in a backup that may lack those until {@code missingMs}. */
  Fate fateIfAbsent(WorkLine line, long missingMs) {
    long earliestMs = line.timeMs() - MISDATED_MS;
    if (Math.max(earliestMs, expiryMs(line)) > missingMs) {
      return Fate.BILLED;
    }
    // A salvaged image may be older than keys that have expired, and so never have seen them.
    boolean seen =
        line.timeMs() + MISDATED_MS < gaps.imageTimeMsAt(line.decidedAt(line.position()));
    boolean expired = gaps.forgottenThroughMs() > 0 && earliestMs <= gaps.forgottenThroughMs();
    return seen && expired ? Fate.OLDER_THAN_KEYS : Fate.IN_DOUBT;
  }

  private @Nullable KeyRecord billedAs(WorkLine line, @Nullable Hold hold) {
    ReportedWork.Bill bill = reported.billOf(line);
    return bill == null ? work().billedAs(line, hold != null) : bill.inBackup();
  }

  /** When the line's hold expired, before which its work cannot have been recorded; or else 0. */
  private long expiryMs(WorkLine line) {
    RestoreItem.OfRecord own = work().recordAt(line.position());
    return own != null
            && own.record() instanceof KeyRecord.Unused unused
            && unused.state() == HoldState.EXPIRED
        ? unused.expiresAtMs()
        : 0;
  }

  /**
   * Counts the line, or if it is in doubt marks its periods, and returns those. Throws {@link
   * InvalidRequestException} if no limit would count it.
   */
  List<MergedBudget> bill(WorkLine line, @Nullable Hold hold, boolean inDoubt) {
    LimitSet limitSet = budgets.limitSet();
    Cost asked = limitSet.costOf(line.amounts());
    int[] limits =
        asked != null && hold != null && asked.hasMetersOf(hold.cost())
            ? hold.limits()
            : limitsMetBy(line);
    requireNonNull(asked, "a meter that has had a limit has an index");
    boolean held = hold != null || line.mayHaveHeld();
    doubtItsCall(line, hold);
    List<MergedBudget> holdsIn =
        new ArrayList<>(hold == null ? List.of() : budgets.periods().of(hold));
    List<MergedBudget> met = new ArrayList<>();
    for (int limit : limits) {
      MergedBudget budget = budgets.periods().at(limit, line.timeMs());
      met.add(budget);

      if (inDoubt) {
        budget.unsure = true;
      } else {
        Hold commits = holdsIn.remove(budget) ? hold : null;
        long imagedHold = commits == null ? 0 : limitSet.amountOn(limit, commits.cost());
        budget.bill(line, limitSet.amountOn(limit, asked), commits, imagedHold, held);
        long amount = limitSet.amountOn(limit, asked);
        long fitted = budget.fitted(line, amount, Math.min(amount, imagedHold), held);
        subjects.bill(
            Details.partyOf(
                work().detailsOf(line, hold == null ? reported.openHoldOf(line) : hold)),
            new SubjectReplay.Bill(
                line,
                budget,
                line.timeMs(),
                amount,
                fitted,
                Math.min(fitted, imagedHold),
                line.timeMs() + (held ? Work.LONGEST_HOLD_MS : 0)));
      }
      Per level = limitSet.limit(limit).spec().per();
      if (!Details.partyOf(work().detailsOf(line, hold)).names(level)) {
        doubts.add(limit, budget.period, "the " + level + " of " + line.place());
      }
      if (hold == null && work().recordAt(line.position()) == null) {
        for (SettingsHistory.Change change :
            budgets.settings().racing(earliestUseMs(line), firstUseMs(line))) {
          doubts.add(
              limit,
              budget.period,
              "the time of " + change.place() + ", to tell which work has line items");
        }
      }
      if (KeyUses.isOfAnEarlierUse(line)) {
        doubts.add(
            limit,
            budget.period,
            "a backup from after " + line.place() + ", whose key was used again later");
      }
      if (work().mayBeLoggedTwice(line)) {
        doubts.add(
            limit,
            budget.period,
            "the op of " + line.place() + ", whose record key's line may be the same work");
      }
    }
    if (hold != null) {
      holdsIn.forEach(budget -> release(line, hold, budget));
    }
    return met;
  }

  /** A commit counts under the limits and periods of its hold, and a record under its own. */
  private void doubtItsCall(WorkLine line, @Nullable Hold hold) {
    ReportedWork.Bill bill = reported.billOf(line);
    boolean undated =
        line.unanswered()
            || (bill == null ? hold == null && work().lacksItsRecordsTime(line) : bill.undated());
    for (Limit limit : budgets.limitSet().limits()) {
      if (line.amounts().get(limit.spec().meter()) == 0) {
        continue;
      }
      if (undated) {
        doubtItsTime(line, limit, bill == null ? 0 : bill.holdMs());
      } else if (hold != null
          && line.op() != Op.COMMIT
          && line.timeMs() > hold.decidedAtMs()
          && limit.wasLiveAt(line.timeMs())
              != IntStream.of(hold.limits()).anyMatch(id -> id == limit.id())) {
        doubt(
            limit.id(),
            line.timeMs(),
            "the op of " + line.place() + ", whose limits changed while it was held");
      }
    }
  }

  /** The line has only the earliest time of its bill. */
  private void doubtItsTime(WorkLine line, Limit limit, long notBeforeMs) {
    long fromMs = line.timeMs();
    long throughMs = Doubts.FROM_THEN_ON;
    String missing =
        "the time at which the work of " + line.place() + " was recorded, after its hold";
    if (line.unanswered()) {
      // A record has its caller's time, and either call may have been resent until the restore.
      fromMs = Math.max(notBeforeMs, fromMs - (line.op() == Op.COMMIT ? 0 : input.clockErrorMs()));
      throughMs = Math.max(input.nowMs(), input.timeMs() + input.clockErrorMs());
      missing = "the answer to " + line.place() + ", whose work may have been recorded later";
    }
    if (!isAlike(limit, fromMs, throughMs)) {
      doubts.add(limit.name(), fromMs, throughMs, missing);
    }
    // That went by the guessed times of the limit's PUTs and DELETEs.
    for (TimedChange change : budgets.history().switchesSince(limit.id(), fromMs)) {
      Period first = budgets.periods().periodAround(limit.id(), Math.max(fromMs, change.fromMs()));
      Period last = budgets.periods().periodAround(limit.id(), change.throughMs());
      doubts.add(limit.id(), first.spanning(last), missing);
    }
  }

  /** Whether work counts the same on that limit, whenever in that time it was billed. */
  private boolean isAlike(Limit limit, long fromMs, long throughMs) {
    long switchedMs =
        limit.pauses().spans().stream()
            .mapToLong(pause -> pause.isEndless() ? pause.startMs() : pause.endMs())
            .reduce(limit.createdAtMs(), Math::max);
    return switchedMs <= fromMs
        && (limit.lifetime() != null
            || !limit.live()
            || budgets.periods().periodAround(limit.id(), fromMs).contains(throughMs));
  }

  /** The records of a billed line's keys. Once all lines are billed, and in their order. */
  List<RestoreItem.OfRecord> answer(
      WorkLine line,
      @Nullable Hold hold,
      List<MergedBudget> countedIn,
      ToLongBiFunction<MergedBudget, Long> fitted) {
    return recordsOf(line, hold, countedIn, fitted).stream()
        .map(record -> placed(record, line, hold == null ? reported.openHoldOf(line) : hold))
        .toList();
  }

  /** Records are made at their keys' own positions. This takes one to its subject. */
  private RestoreItem.OfRecord placed(
      RestoreItem.OfRecord record, WorkLine line, @Nullable Hold hold) {
    Details details = work().detailsOf(line, hold);
    boolean isOfRecordKey = record.position().equals(work().recordPosition(line));
    Details placing =
        isOfRecordKey ? line.by(Details.partyOf(details)).detailsAt(record.position()) : details;
    // Such an addition only guards against a report. Its work has another record.
    boolean isNoBill =
        record.record() instanceof KeyRecord.Addition && reported.billOf(line) == null;
    return record.across(
        Details.with(placing, isNoBill ? null : itemOf(line, hold, isOfRecordKey)));
  }

  /** A key that the backup has stays as it was. Any other goes by the setting of its time. */
  private @Nullable LineItem itemOf(WorkLine line, @Nullable Hold hold, boolean isOfRecordKey) {
    LineItem known = Details.itemOf(work().detailsOf(line, hold));
    if (!isOfRecordKey && (hold != null || work().recordAt(line.position()) != null)) {
      return known;
    } else if (!budgets.settings().itemisedAt(firstUseMs(line))) {
      return null;
    }
    String key = isOfRecordKey ? work().recordKeyOf(line) : line.key();
    return new LineItem(
        0, key.getBytes(UTF_8), known == null ? line.labels() : known.labels(), true);
  }

  /** A key's first report may have come after its hold expired, unless it is one of nothing. */
  private long earliestUseMs(WorkLine line) {
    boolean mayBeLate =
        work().hasReports(line) && !work().totalsOf(line).getFirst().amounts().isZero();
    if (!mayBeLate) {
      return firstUseMs(line);
    }
    long firstLimitMs =
        budgets.limitSet().remembered().stream().mapToLong(Limit::createdAtMs).min().orElse(0);
    long imageMs = gaps.imageTimeMsAt(line.decidedAt(line.position()));
    return Math.min(firstUseMs(line), Math.max(firstLimitMs, imageMs));
  }

  private long firstUseMs(WorkLine line) {
    ReportedWork.Bill bill = reported.billOf(line);
    return bill != null && bill.isAddition() ? bill.holdMs() : line.timeMs();
  }

  private Fit fitOf(
      WorkLine line,
      @Nullable Hold hold,
      List<MergedBudget> countedIn,
      ToLongBiFunction<MergedBudget, Long> fitted) {
    LimitSet limitSet = budgets.limitSet();
    Cost asked = requireNonNull(limitSet.costOf(line.amounts()));
    Fit fit = Fit.of(asked);
    for (MergedBudget budget : countedIn) {
      long amount = limitSet.amountOn(budget.limit, asked);
      long held = hold == null ? 0 : limitSet.amountOn(budget.limit, hold.cost());
      long fits = fitted.applyAsLong(budget, amount);

      fit = fit.within(limitSet.limit(budget.limit), Math.max(fits, held));
    }
    return line.shortfall().isEmpty() ? fit : asLogged(line, fit, countedIn);
  }

  private List<RestoreItem.OfRecord> recordsOf(
      WorkLine line,
      @Nullable Hold hold,
      List<MergedBudget> countedIn,
      ToLongBiFunction<MergedBudget, Long> fitted) {
    Cost asked = requireNonNull(budgets.limitSet().costOf(line.amounts()));
    Fit fit = fitOf(line, hold, countedIn, fitted);
    ReportedWork.Bill bill = reported.billOf(line);
    if (bill != null && bill.isAddition()) {
      return reported.recordAddition(line, asked, fit);
    } else if (bill != null) {
      RestoreItem.OfRecord commit =
          bill.expiredUnused()
              ? unused(line, hold, hold == null ? asked : hold.cost(), HoldState.EXPIRED)
              : commitOf(line, hold, asked, fit, true);
      reported.noteCommit(commit);
      return List.of(commit);
    } else if (mayBeSentAsRecord(line, hold)) {
      KeyRecord recorded = new KeyRecord.Recorded(line.timeMs(), asked, fit);
      return List.of(
          unused(line, hold, hold == null ? asked : hold.cost(), HoldState.RELEASED),
          new RestoreItem.OfRecord(work().recordPosition(line), line.timeMs(), recorded));
    }
    if (hold != null) {
      return List.of(commitOf(line, hold, asked, fit, false));
    }
    List<RestoreItem.OfRecord> records = new ArrayList<>(List.of(recordOf(line, asked, fit)));
    records.addAll(reported.guardAgainstAReport(line, asked, fit));
    return records;
  }

  /** Its caller may have moved on to the record key, so both of its calls must lead there. */
  private boolean mayBeSentAsRecord(WorkLine line, @Nullable Hold hold) {
    return line.unanswered()
        && line.op() == Op.COMMIT
        && (hold != null || !work().hasEnded(line))
        && work().recordAt(work().recordPosition(line)) == null;
  }

  /** The passed limit is named only where the reckoning was right, or it can be no other. */
  private Fit asLogged(WorkLine line, Fit reckoned, List<MergedBudget> countedIn) {
    LimitSet limitSet = budgets.limitSet();
    Map<String, Long> byMeter = limitSet.amountsOf(reckoned.charged()).toMap();
    int passed = Fit.NO_LIMIT;
    for (Map.Entry<String, Long> lacked : line.shortfall().toMap().entrySet()) {
      String meter = lacked.getKey();
      byMeter.put(meter, line.amounts().get(meter) - lacked.getValue());
      List<Limit> met =
          countedIn.stream().map(each -> limitSet.limit(each.limit)).filter(on(meter)).toList();
      passed = lacked.getValue() > 0 && met.size() == 1 ? met.getFirst().id() : passed;
    }
    Cost charged = requireNonNull(limitSet.costOf(Amounts.of(byMeter)));
    return charged.equals(reckoned.charged()) ? reckoned : new Fit(charged, passed);
  }

  /** Notes a hold that billed nothing, and returns its key's record unless that needs none. */
  RestoreItem.@Nullable OfRecord release(WorkLine line, @Nullable Hold hold) {
    if (hold == null && work().recordAt(line.position()) != null) {
      return null;
    }
    if (hold != null) {
      budgets.periods().of(hold).forEach(budget -> release(line, hold, budget));
    } else {
      line.amounts()
          .toMap()
          .forEach(
              (meter, held) -> {
                for (Limit limit : budgets.history().metAt(line.timeMs(), on(meter))) {
                  budgets
                      .periods()
                      .at(limit.id(), line.timeMs())
                      .release(line, line.timeMs(), held, false);
                }
              });
    }

    Cost cost = hold == null ? budgets.limitSet().costOf(line.amounts()) : hold.terms().reserved();
    if (cost == null || (hold == null && line.timeMs() <= gaps.forgottenThroughMs())) {
      return null;
    }
    return placed(unused(line, hold, cost, HoldState.RELEASED), line, hold);
  }

  private void release(WorkLine line, Hold hold, MergedBudget budget) {
    budget.release(
        line, hold.decidedAtMs(), budgets.limitSet().amountOn(budget.limit, hold.cost()), true);
  }

  /** The record of a hold of the images that no line ends, and that expired then. */
  RestoreItem.OfRecord expire(
      String workspace, Hold hold, long timeMs, ToLongBiFunction<MergedBudget, Long> fitted) {
    Cost totals = hold.terms().totals();
    KeyRecord record =
        new KeyRecord.Unused(hold.decidedAtMs(), timeMs, hold.cost(), HoldState.EXPIRED);
    if (totals != null) {
      LimitSet limitSet = budgets.limitSet();
      var line =
          new WorkLine(
              "",
              workspace,
              new String(hold.key(), UTF_8),
              limitSet.amountsOf(totals),
              hold.decidedAtMs(),
              Op.COMMIT);
      List<MergedBudget> countedIn = budgets.periods().of(hold);
      countedIn.forEach(
          budget -> budget.window.bill(limitSet.amountOn(budget.limit, totals), timeMs, true));
      record =
          hold.terms()
              .committed(totals, Command.Commit.Form.PLAIN)
              .with(fitOf(line, hold, countedIn, fitted));
    }
    return new RestoreItem.OfRecord(hold.position(), timeMs, record, hold.details());
  }

  private static RestoreItem.OfRecord unused(
      WorkLine line, @Nullable Hold hold, Cost cost, HoldState end) {
    long decidedAtMs = hold == null ? line.timeMs() : hold.decidedAtMs();
    long expiresAtMs = hold == null ? decidedAtMs : hold.expiresAtMs();
    return new RestoreItem.OfRecord(
        line.position(), decidedAtMs, new KeyRecord.Unused(decidedAtMs, expiresAtMs, cost, end));
  }

  private int[] limitsMetBy(WorkLine line) {
    List<Limit> met = new ArrayList<>();
    for (String meter : line.amounts().toMap().keySet()) {
      if (!met.addAll(limitsMetOn(meter, line))) {
        throw new InvalidRequestException(
            "the backup has no limit on the meter %s of the workspace %s; give it in --changes or --limits, or take it out of the work"
                .formatted(meter, line.workspace()));
      }
    }
    return met.stream().mapToInt(Limit::id).toArray();
  }

  /**
   * Work met some limit. If only one can have been live, a race with its change does not matter.
   */
  private List<Limit> limitsMetOn(String meter, WorkLine line) {
    long timeMs = line.timeMs();
    List<Limit> live = budgets.history().liveAt(timeMs, on(meter));
    List<LimitHistory.Switch> racing = budgets.history().racing(timeMs, meter);
    Set<Integer> possible = new HashSet<>();
    live.forEach(limit -> possible.add(limit.id()));
    racing.forEach(each -> possible.add(each.limit()));
    // Where the order of a name's changes is a guess, so is which of its limits was live.
    boolean mayBeAnother =
        !racing.isEmpty()
            && budgets.limitSet().limits().stream()
                .filter(on(meter))
                .anyMatch(it -> !possible.contains(it.id()) && doubts.isAbout(it.name()));
    if (possible.size() == 1 && !mayBeAnother) {
      return List.of(budgets.limitSet().limit(possible.iterator().next()));
    }
    Predicate<Limit> among = possible.isEmpty() ? on(meter) : it -> possible.contains(it.id());
    List<Limit> met = budgets.history().metAt(timeMs, among);
    if (met.isEmpty() && !racing.isEmpty()) {
      met = List.of(budgets.limitSet().limit(racing.getFirst().limit()));
    }
    if (line.amounts().get(meter) > 0 || line.mayHaveHeld()) {
      for (LimitHistory.Switch each : racing) {
        doubt(
            each.limit(),
            timeMs,
            "the time of " + each.change().line().place() + ", which work raced");
      }
      for (Limit limit : possible.isEmpty() ? budgets.limitSet().limits() : List.<Limit>of()) {
        if (on(meter).test(limit)) {
          doubt(limit.id(), timeMs, "a PUT or its true time, since work met no limit");
        }
      }
    }
    return met;
  }

  private void doubt(int limit, long timeMs, String missing) {
    doubts.add(limit, budgets.periods().periodAround(limit, timeMs), missing);
  }

  private static Predicate<Limit> on(String meter) {
    return limit -> limit.spec().meter().equals(meter);
  }

  /**
   * Adds the line to its periods' logged work, as the backup has it if it does.
   *
   * @param billedIn those that {@link #bill} gave it; empty if it was not billed
   */
  void noteLogged(
      WorkLine line, @Nullable Hold hold, List<MergedBudget> billedIn, boolean inDoubt) {
    KeyRecord billed = billedAs(line, hold);
    long timeMs = billed == null ? line.timeMs() : billed.decidedAtMs();
    List<Limit> counting =
        billedIn.isEmpty() || (hold == null && timeMs < budgets.imagedAtMs())
            ? budgets.history().countingAt(timeMs)
            : billedIn.stream().map(each -> budgets.limitSet().limit(each.limit)).toList();
    for (Limit limit : counting) {
      long amount =
          billed == null
              ? line.amounts().get(limit.spec().meter())
              : costOf(billed).on(limit.meter());
      if (amount > 0) {
        boolean held = hold != null || line.mayHaveHeld();
        MergedBudget budget = budgets.periods().at(limit.id(), timeMs);
        budget.noteLogged(line, timeMs, amount, held, !inDoubt && billedIn.contains(budget));
        subjects.noteLogged(
            Details.partyOf(work().detailsOf(line, hold)),
            new SubjectReplay.Bill(line, budget, timeMs, amount, 0, 0, timeMs),
            !inDoubt && billedIn.contains(budget));
      }
    }
  }

  /** For a line that the backup has billed. */
  void noteInWindows(WorkLine line, @Nullable Hold hold) {
    KeyRecord billed = billedAs(line, hold);
    RestoreItem.OfRecord own = work().recordAt(line.position());
    for (Limit limit : budgets.imagedLimits().limits()) {
      if (billed != null && limit.spec().windowMs() > 0 && limit.wasLiveAt(billed.decidedAtMs())) {
        long endedAtMs =
            own != null && billed instanceof KeyRecord.Committed
                ? own.endedAtMs()
                : billed.decidedAtMs();
        budgets
            .periods()
            .at(limit.id(), endedAtMs)
            .window
            .noteBilled(costOf(billed).on(limit.meter()), endedAtMs);
      }
    }
  }

  private static Cost costOf(KeyRecord billed) {
    return billed instanceof KeyRecord.Charged charged
        ? charged.cost()
        : ((KeyRecord.Work) billed).asked();
  }

  private RestoreItem.OfRecord recordOf(WorkLine line, Cost asked, Fit fit) {
    long timeMs = line.timeMs();
    KeyRecord recorded = new KeyRecord.Recorded(timeMs, asked, fit);
    if (work().hasEnded(line)) {
      // A record never changes, so the work goes where the clients would put it.
      return new RestoreItem.OfRecord(work().recordPosition(line), timeMs, recorded);
    }
    if (line.op() == Op.COMMIT) {
      return commitOf(line, null, asked, fit, false);
    }
    KeyRecord record = line.op() == Op.CHARGE ? new KeyRecord.Charged(timeMs, asked) : recorded;
    return new RestoreItem.OfRecord(line.position(), timeMs, record);
  }

  private static RestoreItem.OfRecord commitOf(
      WorkLine line, @Nullable Hold hold, Cost asked, Fit fit, boolean isReport) {
    if (hold == null) {
      long timeMs = line.timeMs();
      return new RestoreItem.OfRecord(
          line.position(),
          timeMs,
          new KeyRecord.Committed(timeMs, timeMs, asked, asked, fit, isReport ? asked : null));
    }
    // The decision's time must name the periods that were charged.
    boolean samePeriods = hold.periods().stream().allMatch(each -> each.contains(line.timeMs()));
    long decidedAtMs = samePeriods ? hold.decidedAtMs() : line.timeMs();
    return new RestoreItem.OfRecord(
        line.position(),
        Math.max(hold.decidedAtMs(), line.timeMs()),
        new KeyRecord.Committed(
            decidedAtMs,
            Math.max(decidedAtMs, hold.expiresAtMs()),
            hold.terms().reserved(),
            asked,
            fit,
            isReport ? hold.cost() : null));
  }
}
