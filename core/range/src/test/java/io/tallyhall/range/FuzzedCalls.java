package io.tallyhall.range;

import static io.tallyhall.api.Rules.MAX_AMOUNT;
import static io.tallyhall.range.Rig.SHOP;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.CallNumber;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.Field;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.ListMembers;
import io.tallyhall.api.ListSubjects;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.SubjectKey;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes random legal calls on one workspace. Each seed favours some kinds and leaves others out.
 */
final class FuzzedCalls {
  private static final List<Long> EXTREMES =
      List.of(MAX_AMOUNT, MAX_AMOUNT, MAX_AMOUNT - 1, MAX_AMOUNT - 100, 1L << 52, 1L << 51);
  private static final List<String> ZONES =
      List.of("UTC", "Europe/Paris", "Asia/Kathmandu", "Australia/Lord_Howe", "Pacific/Kiritimati");
  private static final List<Long> ODD_INSTANTS =
      Stream.of("0001-01-01", "1970-01-01", "2028-02-29", "2262-04-12", "9999-12-31")
          .map(day -> Instant.parse(day + "T00:00:00Z").toEpochMilli())
          .toList();

  /** About the length of the limits' periods. */
  final long spanMs;

  private final Dice dice;
  private boolean usesFormat8;
  private final LongSupplier clock;
  private final PeriodKind usualPeriod;
  private final int extremePercent;
  private final int oddPercent;
  private final int softPercent;
  private final int rolloverPercent;
  private final List<String> names = new ArrayList<>(List.of("t"));
  private final Map<String, LimitSpec> specs = new HashMap<>();
  private final List<Supplier<Request>> kinds;
  private final List<Decide> spent = new ArrayList<>();
  private final List<Decide> reserved = new ArrayList<>();
  private final List<Request.Grant> grants = new ArrayList<>();
  private final List<Request> made = new ArrayList<>();
  private int numbers;

  FuzzedCalls(Dice dice, LongSupplier clock) {
    this.dice = dice;
    this.clock = clock;
    usualPeriod = dice.pick(PeriodKind.MINUTE, PeriodKind.HOUR, PeriodKind.DAY, PeriodKind.MONTH);
    spanMs = LimitSpec.of("t", usualPeriod).longestPeriodMs();
    extremePercent = dice.pick(0, 10, 40);
    oddPercent = dice.pick(0, 0, 20);
    softPercent = dice.pick(0, 0, 40, 100);
    rolloverPercent = dice.pick(0, 50, 100);
    Stream.of("cap", "images", "users", "members", "rate", "seats")
        .filter(_ -> dice.chance(25))
        .forEach(names::add);
    kinds =
        dice.favouring(
            List.of(
                this::charge,
                this::charge,
                this::reserve,
                this::reserve,
                this::record,
                this::record,
                () -> settling(aHold()),
                () -> settling(aHold()),
                () -> report(aHold()),
                () -> report(aHold()),
                () -> refund(aKey()),
                () -> refund(aKey()),
                this::grant,
                this::grant,
                this::takeBack,
                this::resize,
                this::replace,
                () -> keyed(new Request.DeleteLimit(SHOP, dice.pick(names), null, id())),
                () -> anchorAt(anchorMs()),
                this::edit,
                () -> keyed(WorkspaceChange.delete(SHOP, dice.chance(30), id())),
                this::changePlan,
                this::override,
                () -> dice.recent(made)),
            List.of(this::charge, this::read, this::read, this::resize));
  }

  boolean hasExtremes() {
    return extremePercent > 0;
  }

  /** A PUT of each of its limits, in a new order each time. */
  List<Request> signUp() {
    dice.shuffle(names);
    List<Request> puts = new ArrayList<>();
    for (String name : names) {
      puts.add(legal(() -> put(name, newSpec(name))));
    }
    return puts;
  }

  Request next() {
    Request request = legal(() -> dice.pick(kinds).get());
    made.add(request);
    return request;
  }

  /** Calls on keys that have been used, as from a customer who has come back. */
  Request onAnOldKey() {
    return legal(
        () ->
            switch (dice.below(4)) {
              case 0 -> dice.pick(made);
              case 1 -> Decide.lookup(SHOP, aKey().key());
              case 2 -> report(aHold());
              default -> aKey();
            });
  }

  /** The calls that visit most of a workspace's state, to follow whatever may have spoilt it. */
  List<Request> probes() {
    return List.of(
        new Request.ReadUsage(SHOP, null, true),
        Request.ReadUsage.lookingAhead(SHOP),
        new Request.ListGrants(SHOP, "t"),
        legal(this::resize),
        legal(() -> report(aHold())),
        legal(() -> report(aHold())));
  }

  /** Most of the arithmetic begins only with a grant, and with a hold from around that time. */
  List<Request> credit() {
    return List.of(legal(this::grant), legal(this::charge), legal(this::reserve));
  }

  /** The same call under many keys, and then perhaps one more call on each of them. */
  List<List<Request>> flood() {
    int count = dice.pick(100, 600, hasExtremes() ? 4_200 : 100);
    Amounts amounts = Amounts.of("t", hasExtremes() ? MAX_AMOUNT : 1);
    Party party = party();
    long ttlMs = ttlMs();
    int kind = dice.below(4);
    List<Decide> first =
        IntStream.range(0, count)
            .mapToObj(_ -> "k" + id())
            .map(
                key ->
                    switch (kind) {
                      case 0 -> Decide.charge(SHOP, key, amounts);
                      case 1 -> Decide.reserve(SHOP, key, amounts, ttlMs);
                      default -> Decide.record(SHOP, key, amounts);
                    })
            .map(call -> call.by(party))
            .toList();
    List<Request> second =
        first.stream()
            .limit(dice.chance(50) ? count : 0)
            .map(call -> legal(() -> kind == 1 ? settling(call) : refund(call)))
            .toList();
    return List.of(List.copyOf(first), second);
  }

  /** One kind of change again and again, as from a job that has gone wrong. */
  Supplier<Request> habit() {
    Supplier<Request> kind =
        dice.pick(List.of(() -> anchorAt(clock.getAsLong()), this::grant, this::replace));
    return () -> legal(kind);
  }

  private Request legal(Supplier<Request> maker) {
    while (true) {
      try {
        return maker.get();
      } catch (InvalidRequestException | Dice.NothingToPick notThisOne) {
        if (dice.chance(10)) {
          return read();
        }
      }
    }
  }

  private Request charge() {
    return withDetails(party -> Decide.charge(SHOP, newKey(party), amounts(false)));
  }

  private Request record() {
    return withDetails(party -> Decide.record(SHOP, newKey(party), amounts(false)));
  }

  private Request reserve() {
    Decide call = withDetails(party -> Decide.reserve(SHOP, newKey(party), amounts(true), ttlMs()));
    reserved.add(call);
    return dice.chance(10) ? call.ownedBy("worker") : call;
  }

  private Decide withDetails(Function<Party, Decide> maker) {
    Party party = party();
    Decide call = maker.apply(party).by(party);
    call = dice.chance(30) ? call.labelled(Labels.of("model", "m" + dice.below(3))) : call;
    call = dice.chance(10) ? call.firstSentAt(clock.getAsLong()) : call;
    spent.add(call);
    return call.op().admits() && dice.chance(4) ? call.asFinishOnly() : call;
  }

  private Request settling(Decide hold) {
    return switch (dice.below(5)) {
      case 0 -> Decide.release(SHOP, hold.key());
      case 1 -> Decide.commit(SHOP, hold.key(), Amounts.NONE);
      case 2 -> Decide.finalReport(SHOP, hold.key(), workOn(hold));
      default -> Decide.commit(SHOP, hold.key(), workOn(hold));
    };
  }

  private Request report(Decide hold) {
    Decide call =
        switch (dice.below(5)) {
          case 0 -> Decide.extend(SHOP, hold.key(), ttlMs());
          case 1, 2 -> Decide.report(SHOP, hold.key(), workOn(hold), ttlMs());
          default ->
              Decide.report(SHOP, hold.key(), workOn(hold), ttlMs())
                  .growingTo(each(hold, held -> Math.min(MAX_AMOUNT, held + amount())));
        };
    return dice.chance(50) ? call.numbered(CallNumber.of(1, 1 + dice.below(20))) : call;
  }

  private Request refund(Decide call) {
    return Decide.refund(SHOP, call.key(), dice.chance(70) ? Amounts.NONE : workOn(call));
  }

  private Request grant() {
    String name = dice.chance(80) ? "t" : dice.pick(names);
    String key = dice.chance(5) ? dice.pick("rollover", "welcome") : "g" + id();
    Long expiresAtMs = dice.chance(30) ? null : (Long) (dice.chance(40) ? Answer.NEVER : ahead());
    grants.add(new Request.Grant(SHOP, name, key, size(), expiresAtMs));
    return grants.getLast();
  }

  private Request takeBack() {
    Request.Grant grant = dice.recent(grants);
    return new Request.TakeBack(SHOP, grant.name(), grant.key());
  }

  private Request resize() {
    String name = dice.pick(names);
    Request.PutLimit put = put(name, specs.computeIfAbsent(name, this::newSpec));
    return keyed(put.omitting(Omitted.where(it -> it != Field.METER && dice.chance(70))));
  }

  private Request replace() {
    String name = dice.pick(names);
    return keyed(put(name, newSpec(name)).replacing());
  }

  private Request.PutLimit put(String name, LimitSpec spec) {
    specs.put(name, spec);
    return new Request.PutLimit(SHOP, name, spec, size(), dice.chance(3) ? 1L : null, id());
  }

  private LimitSpec newSpec(String name) {
    String meter = name.equals("images") || name.equals("seats") ? name : "t";
    String role = dice.chance(oddPercent) ? dice.pick("t", "users", "rate", "seats") : name;
    if (role.equals("seats")) {
      return LimitSpec.of(meter, PeriodKind.CONCURRENT).withPer(dice.pick(Per.values()));
    } else if (role.equals("rate")) {
      return LimitSpec.of(meter, dice.pick(PeriodKind.SECOND, PeriodKind.MINUTE, PeriodKind.DAY))
          .withSliding(true)
          .withPer(dice.pick(Per.WORKSPACE, Per.SUBJECT));
    }
    LimitSpec spec =
        LimitSpec.of(meter, dice.chance(85) ? usualPeriod : PeriodKind.LIFETIME)
            .withSoft(dice.chance(softPercent));
    if (dice.chance(oddPercent)) {
      spec =
          LimitSpec.of(meter, dice.pick(PeriodKind.MINUTE, PeriodKind.WEEK, PeriodKind.YEAR))
              .withEvery(dice.pick(1, 7, 1_000))
              .withCalendar(dice.pick(ZONES), dice.chance(50) ? anchorMs() : null);
    }
    if (role.equals("users") || role.equals("members")) {
      spec = spec.withPer(role.equals("users") ? Per.SUBJECT : Per.MEMBER);
      return usesFormat8 ? spec.withAlertAt(1, 100, 1_000) : spec;
    }
    spec = !spec.isEndless() && dice.chance(rolloverPercent) ? spec.withRollover(size()) : spec;
    if (!dice.chance(20)) {
      return spec;
    }
    return (usesFormat8 ? spec.withAlertBelow(50) : spec).withAlertAt(1, 50, 100, 1_000);
  }

  /** From now on it may use what takes that cluster format. */
  void enterFormat8() {
    usesFormat8 = true;
  }

  private Request anchorAt(long epochMs) {
    var anchor = new WorkspaceEdit.Anchor(epochMs, "UTC");
    return keyed(WorkspaceChange.put(SHOP, WorkspaceEdit.NONE.anchoredAt(anchor), id()));
  }

  private Request edit() {
    WorkspaceEdit edit = WorkspaceEdit.NONE.onPlan(dice.chance(60) ? planName() : null);
    edit = dice.chance(20) ? edit.anchoredAt(new WorkspaceEdit.Anchor(anchorMs(), "UTC")) : edit;
    edit = dice.chance(15) ? edit.inZone(dice.pick(ZONES)) : edit;
    edit = dice.chance(30) ? edit.itemising(dice.chance(80)) : edit;
    edit = dice.chance(15) ? edit.suspending(dice.chance(30)) : edit;
    var put = new WorkspaceChange.Put(edit, dice.chance(30) ? ahead() : null);
    return keyed(new WorkspaceChange(SHOP, put, ChangeTerms.of(id())));
  }

  Request putPlan() {
    return legal(
        () -> {
          List<PlanLimit> limits =
              names.stream()
                  .filter(name -> name.equals("t") || dice.chance(60))
                  .map(name -> new PlanLimit(name, newSpec(name), size()))
                  .toList();
          Plan plan = new Plan(planName(), limits, dice.chance(30), 0);
          var put = PlanChange.Put.ofWhatIsUsed(plan, dice.chance(20));
          var change = new PlanChange(plan.name(), put, ChangeTerms.of(id()));
          return keyed(dice.chance(50) ? change : change.withDefaults());
        });
  }

  private Request changePlan() {
    return switch (dice.below(6)) {
      case 0 -> PlanChange.delete(planName(), id());
      case 1, 2 -> PlanChange.apply(planName(), id());
      default -> putPlan();
    };
  }

  private Request override() {
    Party party = party().upTo(dice.pick(Per.SUBJECT, Per.MEMBER));
    Long size = dice.chance(70) ? size() : null;
    return keyed(new SetOverride(SHOP, party, dice.pick(names), size, id()));
  }

  private Request read() {
    long nowMs = clock.getAsLong();
    Long atMs = dice.chance(70) ? null : (Long) (nowMs - dice.upTo(3 * spanMs));
    Position home = Position.home(SHOP);
    return switch (dice.below(18)) {
      case 0, 1, 2 -> new Request.ReadUsage(SHOP, atMs, dice.chance(50));
      case 3, 4 -> Request.ReadUsage.lookingAhead(SHOP);
      case 5 ->
          new Request.ReadUsage(SHOP, null, true, new UsageWindow(nowMs - 5 * spanMs, nowMs, ""));
      case 6 -> new ReadSubject(SHOP, Party.of("ann", dice.chance(50) ? "x" : null), atMs);
      case 7 ->
          atMs == null || !usesFormat8
              ? new ListSubjects(SHOP, home, 10)
              : new ListMembers(SHOP, Party.of("ann"), 10);
      case 8 -> new Request.ListGrants(SHOP, dice.pick(names));
      case 9 -> new Request.ListHolds(SHOP, home, 10, true);
      case 10 -> dice.pick(new Request.ListLimits(SHOP), new Request.FindGrants(SHOP, "welcome"));
      case 11 -> dice.pick(new ReadWorkspace(SHOP, true), new ReadPlans(null));
      case 12 ->
          new ReadHistory(SHOP, dice.pick(ReadHistory.Step.values()), List.of("model"), home);
      case 13 -> ReadFeed.of(FeedSelection.ALL, null, 100);
      case 14 ->
          dice.pick(
              new Request.ReadAllotments(SHOP, home),
              new Request.ListWorkspaces(Position.MIN, 10, true));
      case 15 -> Decide.check(SHOP, amounts(false)).by(party());
      default -> Decide.lookup(SHOP, spent.isEmpty() ? "unseen" : aKey().key());
    };
  }

  private Request keyed(Request.LimitChange change) {
    return dice.chance(30) ? change.withKey("c" + dice.below(20)) : change;
  }

  private Decide aKey() {
    return dice.recent(spent);
  }

  private Decide aHold() {
    return dice.recent(reserved);
  }

  private String newKey(Party party) {
    String id = "k" + id();
    return party.isNone() || dice.chance(70) ? id : SubjectKey.of(party, id);
  }

  private Party party() {
    boolean isNeeded = !Collections.disjoint(names, List.of("users", "members", "rate", "seats"));
    return dice.chance(isNeeded ? 95 : 20)
        ? Party.of(dice.pick("ann", "ann", "bob"), dice.pick("x", "y"))
        : Party.NONE;
  }

  private Amounts amounts(boolean holds) {
    Map<String, Long> byMeter = new TreeMap<>(Map.of("t", amount()));
    if (names.contains("images") && dice.chance(60)) {
      byMeter.put("images", amount());
    }
    if (holds && names.contains("seats") && dice.chance(50)) {
      byMeter.put("seats", 1L);
    }
    return Amounts.of(byMeter);
  }

  private Amounts workOn(Decide call) {
    return each(call, held -> dice.chance(60) ? dice.upTo(held) : amount());
  }

  private static Amounts each(Decide call, LongUnaryOperator change) {
    Amounts given = call.amounts();
    return Amounts.of(given.size(), given::meter, i -> change.applyAsLong(given.value(i)));
  }

  private long amount() {
    return dice.chance(extremePercent)
        ? dice.pick(EXTREMES)
        : dice.pick(0L, 1L, 100L, dice.upTo(100), dice.upTo(100), dice.upTo(700));
  }

  private long size() {
    return dice.chance(extremePercent)
        ? dice.pick(EXTREMES)
        : dice.pick(0L, 100L, 500L, 1_000L, 1_000L, dice.upTo(1_500));
  }

  private long ttlMs() {
    return Math.min(Rules.MAX_TTL_MS, dice.pick(1L, 2_000L, spanMs / 3, spanMs, 4 * spanMs));
  }

  private long ahead() {
    long nowMs = clock.getAsLong();
    return dice.chance(oddPercent)
        ? dice.pick(ODD_INSTANTS)
        : dice.pick(nowMs + dice.upTo(3 * spanMs), (nowMs / spanMs + 1) * spanMs);
  }

  private long anchorMs() {
    long nowMs = clock.getAsLong();
    return dice.chance(oddPercent)
        ? dice.pick(ODD_INSTANTS)
        : dice.pick(nowMs, nowMs - dice.upTo(2 * spanMs), nowMs + 1_000, Rig.START_MS);
  }

  private String planName() {
    return "plan" + dice.below(3);
  }

  private long id() {
    return ++numbers;
  }
}
