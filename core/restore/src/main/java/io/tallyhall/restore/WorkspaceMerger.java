package io.tallyhall.restore;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.SoleLedger;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Standing;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.WorkspaceSettings;
import io.tallyhall.restore.MergeReport.Fate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes one account of all that a workspace's holders had, and of its callers' logged work. */
final class WorkspaceMerger {
  /**
   * @param endMayBeCounted whether a later image's usage may have the hold's commit
   */
  private record ImagedHold(Hold hold, long imageTimeMs, boolean endMayBeCounted) {}

  private record Judged(WorkLine line, @Nullable Hold hold, Fate fate) {
    boolean getsRecord() {
      return fate == Fate.BILLED || fate == Fate.IN_DOUBT;
    }
  }

  private record Billed(Judged work, List<MergedBudget> budgets) {}

  /** The zones that no edition of the rules can change. */
  private static final String FIXED_ZONE = "UTC|Z|[+-].*";

  private final String name;
  private final MergeInput input;
  private final List<LoggedChange> log;
  private final MergeReport report;
  private final MergedBudgets budgets;
  final MergedSubjects subjects;
  final MergedHistory history;

  /** By their keys' own positions, as lines name them. */
  private final Map<Position, ImagedHold> holds = new LinkedHashMap<>();

  private final List<RestoreItem> keyItems = new ArrayList<>();
  private final Doubts doubts = new Doubts();
  private final CountedHolders holders = new CountedHolders();
  private long countedThroughMs = Long.MIN_VALUE;

  WorkspaceMerger(
      String name,
      MergeInput input,
      List<LoggedChange> changes,
      MergeReport report,
      Formats formats) {
    this.name = name;
    this.input = input;
    log = changes;
    this.report = report;
    history = new MergedHistory(name);
    budgets = new MergedBudgets(input.calendar(), formats);
    subjects = new MergedSubjects(name, budgets, input.work(), changes);
  }

  void leaveOutCredit() {
    budgets.homes().leaveOutCredit();
  }

  String name() {
    return name;
  }

  LimitSet limits() {
    return budgets.limitSet();
  }

  /** The time of the latest image whose usage has been added. */
  long countedThroughMs() {
    return countedThroughMs;
  }

  void add(Account account, boolean withCounters, long imageTimeMs) {
    budgets.add(account, withCounters, imageTimeMs);
    if (withCounters) {
      countedThroughMs = Math.max(countedThroughMs, imageTimeMs);
      holders.add(account);
    }
  }

  /**
   * @param formerHolder as imaged, if a split or merge has since taken the hold from its range
   * @param hasEnded whether a later image of the backup lacks it
   */
  void add(Hold hold, long imageTimeMs, @Nullable Account formerHolder, boolean hasEnded) {
    boolean endMayBeCounted =
        formerHolder != null
            && countedThroughMs > imageTimeMs
            && holders.mayHaveBilledSince(formerHolder, hold);
    if (hasEnded) {
      budgets.noteEnded(hold);
    }
    holds.put(
        Details.across(hold.details(), hold.position()),
        new ImagedHold(hold, imageTimeMs, endMayBeCounted));
  }

  void addLaterLimits(Account home, long imageTimeMs) {
    budgets.addHome(home, imageTimeMs);
  }

  /** A record that no file of the backup has. */
  void add(RestoreItem.OfRecord record) {
    input.work().note(record);
    keyItems.add(record);
  }

  /**
   * Returns the workspace's items, its account first.
   *
   * @param unsureSinceMs usage since then may be missing though its keys are there, or the reverse
   */
  List<RestoreItem> finish(PlanHistory plans, KeyGaps gaps, long unsureSinceMs) {
    // Before the calendar is asked, so that its periods are fitted to these too.
    holds.values().forEach(each -> budgets.periods().of(each.hold));
    holds.values().forEach(each -> subjects.noteImaged(each.hold));
    input.work().contradictionsIn(name).forEach(it -> doubts.leaveOut(it.what(), it.reason()));
    for (int left = input.work().forgetUsesBefore(name, this::holdAt); left > 0; left--) {
      report.count(Fate.OLDER_THAN_KEYS);
    }
    input.work().releaseRecordedHolds(name, budgets.limitSet());
    Map<Position, Hold> released = takeReleasedHolds();
    ReportedWork reported = new ReportedWork(input.work(), budgets.limitSet(), budgets.formats());
    List<WorkLine> lines = input.work().callsOf(name, budgets.limitSet(), this::holdAt, reported);
    WorkBiller biller = new WorkBiller(budgets, input, gaps, doubts, reported, subjects);
    List<Judged> work = lines.stream().map(line -> judge(line, biller)).toList();
    ChangeKeys changeKeys = replay(plans, work, gaps);
    report.changes += subjects.replayOverrides(input, gaps, doubts);
    boolean unsure =
        unsureSinceMs < Long.MAX_VALUE || work.stream().anyMatch(it -> it.fate == Fate.IN_DOUBT);
    List<Billed> billed = new ArrayList<>();

    for (Judged each : work) {
      doubts.attempt(each.line.place(), () -> billed.add(bill(each, biller, unsure)));
    }
    countKeys(billed);
    for (WorkLine line : input.work().releasesOf(name)) {
      doubts.attempt(
          line.place(),
          () ->
              Optional.ofNullable(biller.release(line, released.get(line.position())))
                  .ifPresent(keyItems::add));
    }
    LoggedRefunds refunds = new LoggedRefunds(name, biller, unsure);
    work.forEach(each -> refunds.noteBill(each.line, each.hold));
    refunds.count(report);
    if (unsure) {
      nameUnsurePeriods(unsureSinceMs);
    }
    List<RestoreItem> items = new ArrayList<>();
    if (budgets.limitSet().version() > 0) {
      settle(billed, biller, changeKeys, unsure, items);
      refunds.addRecordsTo(items);

      plans.makingRoomFor(budgets.limitSet().settings()).ifPresent(items::add);
    }
    doubts.report(name, budgets, report);
    return items;
  }

  private void checkRoughTimes(List<Judged> work, SoleLedger ledger) {
    if (input.slacksMs().isEmpty()) {
      return;
    }
    List<WorkLine> lacking =
        Stream.concat(
                work.stream().filter(Judged::getsRecord).map(Judged::line),
                input.work().refundsOf(name).stream().filter(it -> !input.work().hasRefund(it)))
            .toList();
    boolean mayHaveMetAPlan =
        !budgets.limitSet().settings().equals(budgets.homes().limits().settings());
    Stream<PlanLine> ofPlans =
        mayHaveMetAPlan ? LoggedChange.only(PlanLine.class, input.changes()) : Stream.empty();
    new RoughTimes(input, budgets, doubts)
        .check(lacking, Stream.concat(log.stream(), ofPlans).toList(), ledger.dueAtMs());
  }

  /** A key with reports has a line for each of its bills. */
  private void countKeys(List<Billed> work) {
    Map<String, Fate> byKey = new HashMap<>();
    work.forEach(each -> byKey.merge(each.work.line.key(), each.work.fate, Fate::and));
    byKey.values().forEach(report::count);
  }

  private @Nullable Hold holdAt(Position key) {
    ImagedHold open = holds.get(key);
    return open == null ? null : open.hold;
  }

  private Map<Position, Hold> takeReleasedHolds() {
    Map<Position, Hold> released = new HashMap<>();
    for (WorkLine line : input.work().releasesOf(name)) {
      ImagedHold open = holds.remove(line.position());
      if (open != null) {
        released.put(line.position(), open.hold);
      }
    }
    return released;
  }

  private ChangeKeys replay(PlanHistory plans, List<Judged> work, KeyGaps gaps) {
    List<WorkLine> toBill = work.stream().filter(Judged::getsRecord).map(Judged::line).toList();
    long firstMs = work.isEmpty() ? input.timeMs() : work.getFirst().line.timeMs();
    long imageMs = Math.max(budgets.homes().timeMs(), gaps.imageTimeMsAt(Position.home(name)));
    ChangeKeys keys = new ChangeKeys(input.work(), gaps.forgottenThroughMs());
    var clocks =
        new MissingChanges.Clocks(
            input.clockErrorMs(),
            imageMs,
            gaps.restoredAtMsAt(Position.home(name)),
            0,
            lastImagedChangeMs(imageMs));
    // In a salvage, a holder may have changes that home lacks. They must get their own times.
    LimitSet home = budgets.homes().limits();
    LimitSet newest = budgets.imagedLimits();
    boolean startsAtHome =
        !budgets.homes().isLost()
            && home.settings().version() < newest.settings().version()
            && new WorkspaceReplay(
                    name,
                    input,
                    plans,
                    budgets,
                    home,
                    new ChangeKeys(input.work(), 0),
                    clocks,
                    new Doubts(),
                    log)
                .leadsTo(newest.settings(), toBill);
    var ofWorkspace =
        new WorkspaceReplay(
            name, input, plans, budgets, startsAtHome ? home : newest, keys, clocks, doubts, log);
    List<LoggedChange> expanded = ofWorkspace.expand(toBill);
    new ChangeReplay(budgets, keys, doubts, report, input.nowMs())
        .replay(expanded, ofWorkspace.clocks(), new ChangeDates(input, budgets, toBill, firstMs));
    WorkspaceSettings settings = ofWorkspace.settings();
    if (settings != null && !settings.equals(budgets.limitSet().settings())) {
      budgets.history().define(settings, input.timeMs());
    }
    return keys;
  }

  /** A call that changed nothing keeps the version however late it comes, so it shows nothing. */
  private long lastImagedChangeMs(long imageMs) {
    long imaged = budgets.homes().limits().settings().version();
    return LoggedChange.only(WorkspaceLine.class, log)
        .filter(it -> it.version() <= imaged && it.timeMs() < imageMs)
        .mapToLong(it -> it.sentAtMs() - input.clockErrorMs())
        .reduce(0, Math::max);
  }

  private Billed bill(Judged work, WorkBiller biller, boolean unsure) {
    List<MergedBudget> met =
        work.getsRecord()
            ? biller.bill(work.line, work.hold, work.fate == Fate.IN_DOUBT)
            : List.of();
    if (!work.getsRecord()) {
      biller.noteInWindows(work.line, work.hold);
    }
    if (unsure || countedThroughMs > budgets.startMs()) {
      biller.noteLogged(work.line, work.hold, met, work.fate == Fate.IN_DOUBT);
    }
    return new Billed(work, work.fate == Fate.BILLED ? met : List.of());
  }

  /** Makes the calls again, which gives each period's bill and each line's answer. */
  private void settle(
      List<Billed> billed,
      WorkBiller biller,
      ChangeKeys changeKeys,
      boolean unsure,
      List<RestoreItem> items) {
    List<ImagedHold> open = keepHolds();

    for (MergedBudget budget : budgets.periods().all()) {
      budget.finish(budgets.startMs());
      budget.place(
          work ->
              work.isImagedHold()
                  ? work
                  : work.admittedAt(budgets.nearestLiveMs(budget, work.timeMs())));
    }
    doubtChangesThatHomeLacks();
    budgets.events().finish(log, input, biller.gaps().restoredAtMsAt(Position.home(name)));
    var replay = new LedgerReplay(name, budgets, input.timeMs(), doubts);
    report.changes += replay.takeBacks;
    Exactness.check(budgets, input, replay.ledger, doubts);
    checkRoughTimes(billed.stream().map(Billed::work).toList(), replay.ledger);
    open.forEach(each -> noteForItsParty(each.hold, replay));
    subjects.replay(input, doubts);
    for (Billed each : billed) {
      WorkLine line = each.work.line;
      if (each.work.getsRecord()) {
        addRecords(
            biller.answer(line, each.work.hold, each.budgets, fitsOf(line, replay)),
            each.work.fate == Fate.BILLED || line.timeMs() > countedThroughMs);
      }
    }
    open.forEach(each -> addHold(each, replay, biller));
    nameOverages(replay.ledger);
    long wholeAfterMs =
        unsure
            ? Answer.NEVER
            : Math.max(input.work().wholeAfterMs(name), biller.gaps().missingThroughMsOf(name));
    new AccountItems(replay.ledger.account(), budgets, wholeAfterMs, input.timeMs())
        .addTo(items, changeKeys.made());
    items.addAll(keyItems);
    history.addItemsTo(items);
    subjects.addItemsTo(items, input.timeMs());
    items.addAll(changeKeys.records(budgets.limitSet().version()));
    nameWindowsWithCommits();
    doubtBoundaries();
    doubtIdsOfAlerts(replay.ledger);
    new AlertIdDoubts(budgets, doubts).checkChanges();
  }

  private ToLongBiFunction<MergedBudget, Long> fitsOf(Object source, LedgerReplay replay) {
    return (budget, amount) ->
        Math.min(replay.fitOf(source, budget, amount), subjects.fitOf(source, budget, amount));
  }

  private void noteForItsParty(Hold hold, LedgerReplay replay) {
    Cost totals = hold.terms().totals();
    if (!replay.endedHolds.containsKey(hold)) {
      subjects.hold(hold);
    } else if (totals != null) {
      long endMs = Math.min(hold.expiresAtMs(), input.timeMs());
      for (MergedBudget budget : budgets.periods().of(hold)) {
        long amount = budgets.limitSet().amountOn(budget.limit, totals);
        long covered = Math.min(amount, budgets.limitSet().amountOn(budget.limit, hold.cost()));
        subjects.bill(
            Details.partyOf(hold.details()),
            new SubjectReplay.Bill(hold, budget, endMs, amount, covered, covered, endMs));
      }
    }
  }

  private void addRecords(List<RestoreItem.OfRecord> records, boolean areInNoImage) {
    keyItems.addAll(records);
    if (areInNoImage) {
      records.forEach(record -> history.add(record, input.timeMs()));
    }
  }

  /** Before format 7, an id came from the instant of its limit's first PUT, which no log has. */
  private void doubtIdsOfAlerts(SoleLedger ledger) {
    Account home = budgets.homes().withCredit();
    Set<Alert> imaged = Set.copyOf(home == null ? List.of() : home.alerts().unsent());
    for (Alert alert : ledger.account().alerts().unsent()) {
      if (!imaged.contains(alert)) {
        new AlertIdDoubts(budgets, doubts).check(alert);
      }
      LimitUsage row = alert.usage();
      for (Limit limit : budgets.limitSet().namesakes(row.name())) {
        if (limit.id() >= budgets.imagedLimits().limits().size()
            && !limit.isOfFormat7()
            && ledger.account().has(new Budget(limit.id(), row.periodStartMs()))) {
          doubts.add(
              limit.id(),
              new Period(row.periodStartMs(), row.periodEndMs()),
              budgets.formats().areKnown()
                  ? "the ids that 0.6.0 gave its alerts, which come again under others"
                  : Formats.LACKING);
        }
      }
    }
  }

  private void doubtBoundaries() {
    for (MergedBudget budget : budgets.periods().readable()) {
      // A period that was over, and that no line touches, is the backup's word.
      if (!budget.hasLoggedWork() && budget.period.endMs() <= budgets.homes().timeMs()) {
        continue;
      }
      if (!input.otherZoneRules().isEmpty()
          && !budgets.limitSet().limit(budget.limit).spec().timeZone().matches(FIXED_ZONE)
          && budgets
              .periods()
              .hasComputedBoundary(budget, input.timeMs() + WorkBiller.MISDATED_MS)) {
        doubts.add(
            budget.limit,
            budget.period,
            "its period line, or a Java with the old nodes' time zone rules, "
                + String.join(" or ", input.otherZoneRules()));
      }
    }
  }

  /**
   * In a salvage, a holder may have seen a change whose takeover or end of credit only home had. It
   * must be called while the events are only those of the log.
   */
  private void doubtChangesThatHomeLacks() {
    LimitSet atHome = budgets.homes().limits();
    if (budgets.imagedLimits().settings().version() == atHome.settings().version()) {
      return;
    }
    for (Limit limit : budgets.imagedLimits().remembered()) {
      boolean matters =
          budgets.homes().hasCredit(limit.name())
              || budgets.imagedLimits().namesakes(limit.name()).size() > 1;
      for (Period pause : limit.pauses().spans()) {
        if (matters
            && pause.startMs() > budgets.homes().timeMs()
            && budgets.events().all().stream()
                .noneMatch(it -> it.name.equals(limit.name()) && it.atMs == pause.startMs())) {
          doubts.add(
              limit.name(),
              pause.startMs(),
              Doubts.FROM_THEN_ON,
              "a home range from after the change of the workspace that its other ranges have");
        }
      }
    }
  }

  /**
   * The operator can tell whether the old cluster had these, or a raise of a hard limit is missing.
   */
  private void nameOverages(SoleLedger ledger) {
    for (MergedBudget budget : budgets.periods().readable()) {
      // Without what the open holds will give back.
      Standing row = budget.standingIn(ledger);
      long over =
          row.work()
              - Math.max(
                  row.used(),
                  ledger
                      .account()
                      .preview(budget.limit, budget.period.middleMs())
                      .pool()
                      .capOncePaid());
      if (over > 0 && !budget.isSoft() && (budget.hasLoggedWork() || budget.unsure)) {
        String limit = budgets.limitSet().limit(budget.limit).name();
        report.overages.add(new MergeReport.Overage(name, limit, budget.period, over));
      }
    }
  }

  private Judged judge(WorkLine line, WorkBiller biller) {
    ImagedHold open = holds.get(line.position());
    Hold hold = open == null ? null : open.hold;
    Fate fate = biller.fateOf(line, hold);
    boolean doubtful = fate == Fate.BILLED && open != null && open.endMayBeCounted;
    Judged judged = new Judged(line, hold, doubtful ? Fate.IN_DOUBT : fate);
    if (judged.getsRecord()) {
      holds.remove(line.position());
    }
    return judged;
  }

  private void nameWindowsWithCommits() {
    for (MergedBudget budget : budgets.periods().all()) {
      if (budgets.limitSet().limit(budget.limit).live()
          && budget.window.mayHaveUndatedWorkAt(Math.max(input.nowMs(), input.timeMs()))) {
        report.unsure.add(new MergeReport.Unsure(name, budget.name, budget.period));
      }
    }
  }

  /** Only home has a shared window, so it lacks the keys of a holder whose image is later. */
  void nameWindowsAsUnsure() {
    for (Limit limit : budgets.limitSet().live()) {
      if (limit.spec().isPooled() && limit.spec().windowMs() > 0) {
        Period period = budgets.periods().periodAround(limit.id(), input.timeMs());
        report.unsure.add(new MergeReport.Unsure(name, limit.name(), period));
      }
    }
  }

  /** Names spans, since a lost part may have used periods of which no other part has a trace. */
  private void nameUnsurePeriods(long sinceMs) {
    List<MergedBudget> readable = budgets.periods().readable();
    // One that is too old to read has still spent credit, if its calls are made again.
    budgets.periods().all().stream()
        .filter(it -> it.period.endMs() > Math.max(sinceMs, budgets.startMs()))
        .forEach(it -> it.unsure = true);
    for (Limit limit : budgets.limitSet().limits()) {
      Period span = null;
      if (sinceMs < Long.MAX_VALUE) {
        long fromMs = Math.max(sinceMs, limit.createdAtMs());
        span =
            budgets
                .periods()
                .periodAround(limit.id(), fromMs)
                .spanning(
                    budgets.periods().periodAround(limit.id(), Math.max(fromMs, input.timeMs())));
      }
      for (MergedBudget budget : readable) {
        if (budget.limit != limit.id()) {
          continue;
        }
        if (span != null && budget.period.endMs() > sinceMs) {
          budget.unsure = true;
          span = span.spanning(budget.period);
        } else if (budget.unsure) {
          report.unsure.add(new MergeReport.Unsure(name, limit.name(), budget.period));
        }
      }
      if (span != null) {
        report.unsure.add(new MergeReport.Unsure(name, limit.name(), span));
      }
    }
  }

  private List<ImagedHold> keepHolds() {
    List<ImagedHold> oldestFirst = new ArrayList<>(holds.values());
    // These become lost keys. Open or expired, they would let a resent commit be billed again.
    oldestFirst.removeIf(ImagedHold::endMayBeCounted);
    report.lostHolds += holds.size() - oldestFirst.size();
    oldestFirst.sort(Comparator.comparingLong(each -> each.hold.decidedAtMs()));
    for (ImagedHold each : oldestFirst) {
      LimitSet limits = budgets.limitSet();
      for (MergedBudget budget : budgets.periods().of(each.hold)) {
        budget.keep(
            each.hold,
            limits.amountOn(budget.limit, each.hold.cost()),
            limits.amountOn(budget.limit, each.hold.terms().totals()));
      }
    }
    return oldestFirst;
  }

  /** One that no line ends is still open, or else its expiry has billed what it had reported. */
  private void addHold(ImagedHold imaged, LedgerReplay replay, WorkBiller biller) {
    Hold hold = imaged.hold;
    Boolean endedEarly = replay.endedHolds.get(hold);
    if (endedEarly == null) {

      keyItems.add(new RestoreItem.OfHold(name, hold));
      return;
    }
    if (endedEarly && hold.expiresAtMs() > budgets.startMs()) {
      report.endedHolds++;
      for (MergedBudget budget :
          budgets.hasEnded(hold) ? List.<MergedBudget>of() : budgets.periods().of(hold)) {
        doubts.add(
            budget.limit,
            budget.period,
            "a line for each hold that ended, since not all of the backup's have room");
      }
    }
    long endMs = endedEarly ? Math.min(hold.expiresAtMs(), imaged.imageTimeMs) : hold.expiresAtMs();
    addRecords(List.of(biller.expire(name, hold, endMs, fitsOf(hold, replay))), true);
  }
}
