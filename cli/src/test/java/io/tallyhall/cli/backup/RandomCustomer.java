package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.TakeBackLine;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.restore.WorkspaceLine;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One workspace's random life, with plans, credit, streams and refunds, and its whole logs. */
final class RandomCustomer extends RandomWorkspace {
  static final String METER = "t";
  static final List<String> NAMES = List.of("main", "extra");
  private static final List<Party> SUBJECTS = List.of(Party.of("ann"), Party.of("bob"));
  private static final List<Party> MEMBERS =
      List.of(Party.of("ann", "phone"), Party.of("ann", "desk"));
  static final long LONGEST_HOLD_MS = 90_000;
  static final long CLOCK_ERROR_MS = 50;

  private static final LimitSpec MINUTELY = LimitSpec.of(METER, PeriodKind.MINUTE);

  /** The first is the default. */
  static final List<Plan> PLANS =
      List.of(
          plan("free", MINUTELY, 1_000, true),
          plan("saver", MINUTELY.withRollover(5_000), 1_000, false),
          plan("detailed", MINUTELY.withAlertAt(50).withAlertBelow(400), 1_000, true),
          plan("large", MINUTELY, 3_000, false),
          plan("metered", MINUTELY.withSoft(true), 500, true));

  /** Each customer uses only some, so that a difference has a short story. */
  private enum Habit {
    PLANS,
    ANCHORS,
    ITEMISING,
    LIMITS,
    USERS,
    CREDIT,
    HOLDS,
    STREAMS,
    REFUNDS,
    LEAVING,
    USERS_HOLDS,
    USERS_STREAMS,
    NEW_LIMITS
  }

  private static final List<List<Habit>> AWKWARD =
      List.of(
          List.of(Habit.USERS_STREAMS),
          List.of(Habit.USERS_HOLDS, Habit.USERS_HOLDS, Habit.REFUNDS),
          List.of(Habit.PLANS, Habit.LIMITS, Habit.LEAVING),
          List.of(Habit.NEW_LIMITS));

  private record Held(Decide reserve, long decidedAtMs, long reported) {}

  final List<WorkLine> work = new ArrayList<>();
  final List<LoggedChange> changes = new ArrayList<>();

  /** The last call of each key that has billed. */
  final List<Decide> bills = new ArrayList<>();

  final List<Request.Grant> grants = new ArrayList<>();
  final List<SetOverride> overrides = new ArrayList<>();

  boolean hasLargeHolds;

  private final List<Long> dueMs = new ArrayList<>(List.of(0L));
  private boolean beganUnlogged;
  private long pendingFromMs;

  private final List<Habit> habits;
  private final List<Held> holds = new ArrayList<>();
  private final List<Held> streams = new ArrayList<>();
  private final boolean isBusy;
  private final boolean isAwkward;
  private final List<String> hiddenHolds = new ArrayList<>();
  private boolean hidesHolds;
  private boolean hasOnlyRows;
  private boolean refundsOften;
  private boolean works = true;
  private boolean changesThings = true;

  /**
   * @param isBusy whether it has more habits, overlapping holds, and PUTs of only a size
   * @param isAwkward whether its habits are among those that go worst together
   */
  RandomCustomer(
      String workspace,
      MemoryAccess cluster,
      SplittableRandom random,
      boolean isBusy,
      boolean isAwkward) {
    super(workspace, cluster, random);
    this.isBusy = isBusy;

    this.isAwkward = isAwkward;
    habits =
        isAwkward
            ? pick(AWKWARD)
            : Stream.concat(
                    Stream.generate(
                            () -> pick(List.copyOf(EnumSet.range(Habit.PLANS, Habit.LEAVING))))
                        .limit(1 + random.nextInt(4)),
                    Stream.of(Habit.CREDIT, Habit.HOLDS, Habit.PLANS, Habit.LIMITS)
                        .filter(_ -> isBusy && random.nextBoolean()))
                .toList();
  }

  private static Plan plan(String name, LimitSpec spec, long size, boolean itemise) {
    return new Plan(name, List.of(new PlanLimit(NAMES.getFirst(), spec, size)), itemise, 0);
  }

  void step() {
    noteBoundaries();
    if (hidesHolds && random.nextInt(3) > 0) {
      hideOrReleaseAHold();
    }
    act();
    if (refundsOften) {
      spend();
      refund();
    }
    noteBoundaries();
  }

  void refundOften() {
    refundsOften = true;
  }

  /** It never gets the default plan, and its one change is logged only as a row. */
  void beginWithItsOwnLimit() {
    putLimit(pick(NAMES), pick(MINUTELY, LimitSpec.of(METER, PeriodKind.YEAR)), 50_000);
    hasOnlyRows = true;
    spend();
  }

  /** From now on it has large holds that are in no log. Some customers then do little else. */
  void hideHolds() {
    hidesHolds = true;
    int kind = random.nextInt(4);
    works = kind != 0;
    changesThings = kind != 1;
  }

  void releaseHiddenHolds() {
    while (!hiddenHolds.isEmpty()) {
      ask(Decide.release(workspace, hiddenHolds.removeFirst()));
    }
  }

  private void hideOrReleaseAHold() {
    if (!hiddenHolds.isEmpty() && random.nextInt(3) == 0) {
      ask(Decide.release(workspace, hiddenHolds.remove(random.nextInt(hiddenHolds.size()))));
      return;
    }
    usage().stream()
        .mapToLong(row -> row.limit() - row.used() - row.held())
        .min()
        .ifPresent(
            room -> {
              Amounts size = tokens(Math.max(1, pick(room, room / 2, 50L, 400L)));
              Decide reserve = Decide.reserve(workspace, newKey(), size, LONGEST_HOLD_MS);
              if (ask(attributed(reserve)) instanceof Answer.Allowed) {
                hasLargeHolds = true;
                hiddenHolds.add(reserve.key());
              }
            });
  }

  /** Fills a new limit with holds. The last is a long job's, which nobody touches. */
  void fillWithHolds() {
    putLimit(NAMES.getFirst(), LimitSpec.of(METER, PeriodKind.YEAR), 2_000);
    for (int i = 0; i < 19; i++) {
      hiddenHolds.add(newKey());
      ask(Decide.reserve(workspace, hiddenHolds.getLast(), tokens(100), LONGEST_HOLD_MS));
    }
    ask(Decide.reserve(workspace, newKey(), tokens(100), Rules.MAX_TTL_MS));
  }

  /** One of those holds ends with no line, and a charge takes its room. */
  void passRoomOn() {
    if (!hiddenHolds.isEmpty()) {
      ask(Decide.release(workspace, hiddenHolds.removeFirst()));
      Decide call = attributed(Decide.charge(workspace, newKey(), tokens(100)));
      if (ask(call) instanceof Answer.Allowed it) {
        logBill(call, call, it.decidedAtMs(), it);
      }
    }
  }

  /** Earlier periods are empty, and no log says whether the workspace had them. */
  long loggedFromMs() {
    long firstMs = work.stream().mapToLong(WorkLine::timeMs).min().orElse(Answer.NEVER);
    return beganUnlogged ? firstMs : 0;
  }

  /** Whether a busy customer's limit may have had that period for an instant, or not at all. */
  boolean changedNear(long startMs, long endMs) {
    return isBusy
        && LoggedChange.only(LoggedChange.Timed.class, changes)
            .anyMatch(
                it ->
                    Math.min(Math.abs(it.timeMs() - startMs), Math.abs(it.timeMs() - endMs))
                        <= CLOCK_ERROR_MS);
  }

  /** Of any limit that it has had, since a refund counts in a deleted one's period too. */
  boolean isNearABoundary() {
    return dueMs.stream().anyMatch(ms -> Math.floorMod(ms - nowMs() + 1_500, 60_000) < 3_500);
  }

  private void noteBoundaries() {
    usage()
        .forEach(
            row ->
                dueMs.addAll(
                    List.of(
                        row.periodEndMs(),
                        row.periodEndMs() == Answer.NEVER ? 0 : row.periodStartMs())));
  }

  private void act() {
    if (works && random.nextInt(isBusy ? 8 : 5) < 2) {
      spend();
      return;
    }
    Habit habit = pick(habits);
    boolean isWork = EnumSet.of(Habit.HOLDS, Habit.STREAMS, Habit.REFUNDS).contains(habit);
    if (isWork ? !works : !changesThings) {
      return;
    }
    switch (habit) {
      case PLANS -> changePlan();
      case ANCHORS ->
          edit(
              WorkspaceEdit.NONE.anchoredAt(
                  new WorkspaceEdit.Anchor(nowMs() - random.nextLong(60_000), "UTC")),
              null);
      case ITEMISING -> edit(WorkspaceEdit.NONE.itemising(random.nextBoolean()), null);
      case LIMITS -> changeLimit();
      case USERS -> changeUsers();
      case CREDIT -> changeCredit();
      case HOLDS -> holdOrSettle();
      case STREAMS -> stream();
      case REFUNDS -> refund();
      case LEAVING -> leaveOrReturn();
      case USERS_HOLDS -> holdForAUser();
      case USERS_STREAMS -> holdAcrossOtherCalls();
      case NEW_LIMITS -> putAnotherLimit();
    }
  }

  /** Before the cluster is lost, so that the logs have all the work. */
  void finish() {
    while (!holds.isEmpty()) {
      settle(holds.removeFirst());
    }
    while (!streams.isEmpty()) {
      report(streams.removeFirst(), true);
    }
  }

  private void spend() {
    Amounts amounts = tokens(pick(10L, 100L, 300L, 600L, 1_500L));
    Decide call =
        attributed(
            random.nextInt(4) == 0
                ? Decide.record(workspace, newKey(), amounts)
                : Decide.charge(workspace, newKey(), amounts));
    switch (ask(call)) {
      case Answer.Allowed it -> logBill(call, call, it.decidedAtMs(), it);
      case Answer.Committed it -> logBill(call, call, requireNonNull(it.decidedAtMs()), it);
      default -> {}
    }
  }

  private void reserveInto(List<Held> open) {
    Amounts size = tokens(isBusy ? pick(100L, 400L, 900L) : 100);
    Decide reserve =
        attributed(Decide.reserve(workspace, newKey(), size, pick(3_000L, LONGEST_HOLD_MS)));
    if (ask(reserve) instanceof Answer.Allowed allowed) {

      hasLargeHolds = isBusy;
      open.add(new Held(reserve, allowed.decidedAtMs(), 0));
    }
  }

  private void holdOrSettle() {
    if (holds.isEmpty() || (isBusy && random.nextBoolean())) {
      reserveInto(holds);
    } else {
      settle(holds.remove(isBusy ? random.nextInt(holds.size()) : 0));
    }
  }

  /** Under a limit of the user's own, which a commit can pass. */
  private void holdForAUser() {
    if (changes.isEmpty()) {
      LimitSpec hourly = LimitSpec.of(METER, PeriodKind.HOUR);
      cluster.pause(200);
      LimitSpec own = hourly.withPer(parties().getFirst().level());
      putLimit(NAMES.getFirst(), hourly, 100_000);
      putLimit(NAMES.getLast(), random.nextBoolean() ? own : own.withAlertAt(30, 60), 800);
      cluster.pause(200);
    }
    holdOrSettle();
  }

  /** The limit on another meter has nothing to do with the user's. */
  private void holdAcrossOtherCalls() {
    holdForAUser();
    if (!holds.isEmpty()) {
      cluster.pause(200);
      putLimit("images", LimitSpec.of("images", PeriodKind.DAY), 1 + changes.size());
      cluster.pause(200);
      spend();
      holdForAUser();
    }
  }

  private void putAnotherLimit() {
    if (!work.isEmpty()) {
      putLimit("cap" + changes.size(), LimitSpec.of(METER, PeriodKind.DAY), 50_000);
    }
  }

  private void putLimit(String name, LimitSpec spec, long size) {
    changeLimit(name, new Request.PutLimit(workspace, name, spec, size, null, 0).replacing());
  }

  /** Work since then could lie on either side of a limit that has no time. */
  void noteBackup() {
    note("BACKUP");
    works = !onlyAddsLimits();
  }

  /** Whether its changes since the backup can be given as its limits in the end. */
  boolean onlyAddsLimits() {
    return hasOnlyRows || habits.equals(List.of(Habit.NEW_LIMITS));
  }

  private void settle(Held hold) {
    long percent = pick(40L, 100L, isAwkward ? 700L : 250L);
    Decide commit =
        Decide.commit(
            workspace,
            hold.reserve.key(),
            tokens(hold.reserve.amounts().get(METER) * percent / 100));
    if (random.nextInt(4) > 0 && ask(commit) instanceof Answer.Committed committed) {
      logBill(commit, hold.reserve, hold.decidedAtMs, committed);
    } else {
      ask(Decide.release(workspace, commit.key()));
      log(Op.RELEASE, hold.reserve, hold.reserve.amounts(), hold.decidedAtMs, Amounts.NONE);
    }
  }

  private void stream() {
    if (streams.isEmpty()) {
      reserveInto(streams);
      // A late report lacks its hold's time, which matters if that or a later call changes the
      // workspace.
      if (!work.isEmpty() && EnumSet.of(Habit.STREAMS, Habit.REFUNDS).containsAll(habits)) {
        return;
      }
      streams.forEach(it -> log(Op.REPORT, it.reserve, tokens(0), it.decidedAtMs, Amounts.NONE));
    } else {
      report(streams.removeFirst(), random.nextBoolean());
    }
  }

  private void report(Held stream, boolean isFinal) {
    long total = stream.reported + pick(30L, 90L);
    String key = stream.reserve.key();
    Decide call =
        isFinal
            ? Decide.finalReport(workspace, key, tokens(total))
            : Decide.report(workspace, key, tokens(total), 3_000);
    switch (ask(call)) {
      case Answer.Committed it ->
          logBill(
              call, stream.reserve, requireNonNullElse(it.decidedAtMs(), stream.decidedAtMs), it);
      case Answer.Reported it -> {
        long timeMs = requireNonNullElse(it.decidedAtMs(), stream.decidedAtMs);
        log(Op.REPORT, stream.reserve, tokens(total), timeMs, Amounts.NONE);
        streams.add(new Held(stream.reserve, stream.decidedAtMs, total));
      }
      default -> {
        if (stream.reported == 0) {
          log(
              Op.RELEASE,
              stream.reserve,
              stream.reserve.amounts(),
              stream.decidedAtMs,
              Amounts.NONE);
        }
      }
    }
  }

  private void refund() {
    if (bills.isEmpty()) {
      return;
    }
    Decide refund = Decide.refund(workspace, pick(bills).key(), pick(Amounts.NONE, tokens(10)));
    if (ask(refund) instanceof Answer.Refunded it) {
      log(Op.REFUND, refund, it.amounts(), it.decidedAtMs(), Amounts.NONE);
    }
  }

  private void changePlan() {
    long nextMinuteMs = Math.ceilDiv(nowMs() + 1_000, 60_000) * 60_000;
    edit(
        WorkspaceEdit.NONE.onPlan(pick(PLANS).name()),
        random.nextInt(3) > 0 ? null : pick(nextMinuteMs, nowMs() + 15_000));
  }

  private void leaveOrReturn() {
    if (cluster.ask(new ReadWorkspace(workspace, false)) instanceof WorkspaceView) {
      changeWorkspace(WorkspaceChange.delete(workspace, false, 0), null);
    } else {
      edit(WorkspaceEdit.NONE.onPlan(pick(PLANS).name()), null);
    }
  }

  private void edit(WorkspaceEdit edit, @Nullable Long fromMs) {
    if (fromMs != null) {
      pendingFromMs = fromMs;
      dueMs.add(fromMs);
    }
    var put = new WorkspaceChange.Put(edit, fromMs);
    changeWorkspace(new WorkspaceChange(workspace, put, ChangeTerms.of(0)), edit.plan());
  }

  private void changeWorkspace(WorkspaceChange change, @Nullable String plan) {
    long planVersion =
        plan == null ? 0 : ((PlanView) cluster.ask(new ReadPlans(plan))).plan().version();
    long sentAtMs = nowMs();
    if (ask(change) instanceof WorkspaceView view) {
      long timeMs = nowMs();
      changes.add(
          new WorkspaceLine(place(), change, sentAtMs, timeMs, view.version(), planVersion));
    }
  }

  private void changeLimit() {
    String name = pick(NAMES);
    if (isBusy && random.nextInt(3) == 0) {
      String main = NAMES.getFirst();
      changeLimit(
          main,
          new Request.PutLimit(workspace, main, MINUTELY, pick(300L, 1_000L, 3_000L), null, 0)
              .omitting(Omitted.where(_ -> true)));
      return;
    }
    LimitSpec hourly = LimitSpec.of(METER, PeriodKind.HOUR);
    LimitSpec spec =
        name.equals(NAMES.getFirst())
            ? pick(PLANS).limits().getFirst().spec()
            : pick(
                hourly.withSliding(true),
                hourly.withPer(parties().getFirst().level()).withAlertAt(30, 60),
                LimitSpec.of(METER, PeriodKind.LIFETIME).withAlertAt(10).withAlertBelow(700));
    Request.OnWorkspace change =
        random.nextInt(6) == 0
            ? new Request.DeleteLimit(workspace, name, null, 0)
            : new Request.PutLimit(workspace, name, spec, pick(1_000L, 3_000L), null, 0)
                .replacing();
    changeLimit(name, change);
  }

  private void changeUsers() {
    String name = NAMES.getLast();
    long size = pick(50L, 400L, 2_000L);
    var override =
        new SetOverride(workspace, pick(parties()), name, random.nextInt(4) == 0 ? null : size, 0)
            .withKey(newKey());
    if (random.nextBoolean() && ask(override) instanceof Answer.Limit) {
      overrides.add(override);
      changes.add(new LoggedChange.OfOverride(place(), override, nowMs()));
    } else {
      LimitSpec spec =
          LimitSpec.of(METER, PeriodKind.HOUR)
              .withPer(parties().getFirst().level())
              .withSoft(habits.size() % 2 == 0);
      changeLimit(name, new Request.PutLimit(workspace, name, spec, size, null, 0).replacing());
    }
  }

  private void changeLimit(String name, Request.OnWorkspace change) {
    long sentAtMs = nowMs();
    if (ask(change) instanceof Answer.Limit limit) {

      long timeMs = nowMs();
      long version = isAwkward && habits.contains(Habit.PLANS) ? 0 : limit.version();
      changes.add(new ChangeLine(place(), change, sentAtMs, timeMs, version, null));
    }
  }

  private void changeCredit() {
    long sentAtMs = nowMs();
    if (!grants.isEmpty() && random.nextInt(4) == 0) {
      var takeBack = new Request.TakeBack(workspace, NAMES.getFirst(), pick(grants).key());
      if (ask(takeBack) instanceof Answer.TakenBack) {
        changes.add(new TakeBackLine(place(), takeBack, sentAtMs, nowMs()));
      }
      return;
    }
    Long expiresAtMs = random.nextInt(3) == 0 ? null : pick(Answer.NEVER, nowMs() + 70_000);
    var grant = new Request.Grant(workspace, NAMES.getFirst(), newKey(), 400, expiresAtMs);
    if (ask(grant) instanceof Answer.Granted granted) {
      grants.add(grant);
      dueMs.add(requireNonNullElse(expiresAtMs, 0L));
      changes.add(new ChangeLine(place(), grant, sentAtMs, nowMs(), 0, granted.periodStartMs()));
    }
  }

  /** {@code first} is the call that brought the key's subject and labels. */
  private void logBill(Decide call, Decide first, long timeMs, Answer answer) {
    bills.add(call);
    Amounts shortfall =
        answer instanceof Answer.Committed it ? tokens(it.shortfall().get(METER)) : Amounts.NONE;
    log(call.op(), first, call.amounts(), timeMs, shortfall);
  }

  private void log(Op op, Decide first, Amounts amounts, long timeMs, Amounts shortfall) {
    work.add(
        new WorkLine(
            place(),
            workspace,
            first.key(),
            amounts,
            timeMs,
            op,
            true,
            shortfall,
            false,
            first.party(),
            first.labels()));
  }

  private List<LimitUsage> usage() {
    return cluster.ask(new Request.ReadUsage(workspace, null)) instanceof Answer.Usage usage
        ? usage.limits()
        : List.of();
  }

  /** A third of the customers limit members in place of subjects. */
  List<Party> parties() {
    return workspace.hashCode() % 3 == 0 ? MEMBERS : SUBJECTS;
  }

  private Decide attributed(Decide call) {
    return call.by(pick(parties())).labelled(Labels.of("model", pick("small", "large")));
  }

  private Answer ask(Request request) {
    Answer answer = cluster.ask(request);
    Object call = request instanceof Decide it ? List.of(it.op(), it.key(), it.amounts()) : request;
    // Such a call may have brought the default plan. Behind a pending one, only a line can tell.
    if (work.isEmpty()
        && request instanceof Decide first
        && answer instanceof Answer.Denied denied) {
      if (isBusy || pendingFromMs > nowMs()) {
        log(Op.RELEASE, first, tokens(0), denied.decidedAtMs(), Amounts.NONE);
      } else {
        beganUnlogged = true;
      }
    }
    note(place() + ": " + call + " -> " + answer);
    return answer;
  }

  private String place() {
    return "step " + story.size();
  }

  private static Amounts tokens(long amount) {
    return Amounts.of(METER, amount);
  }
}
