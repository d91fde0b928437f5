package io.tallyhall.simulation.load;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import io.tallyhall.simulation.world.ZoneTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One workspace's limits, and the calls that change and read them. */
final class Workspace {
  private static final List<String> METERS = List.of("tokens", "requests");
  private static final String STREAMS = "streams";
  private static final long FINAL_AFTER_MS = 2_000;

  /** A limit as its one administrator knows it. */
  private static final class Limit {
    final String name;
    LimitSpec spec;

    /** What it is replaced by, and then replaces again; null for a lifetime limit. */
    @Nullable LimitSpec other;

    boolean exists;
    long lastTaken;

    Limit(String name, LimitSpec spec) {
      this.name = name;
      this.spec = spec;
    }
  }

  final String name;
  private final World world;
  private final Callers callers;
  private final SeededRandom random;
  private final long typicalAmount;
  private final List<Limit> limits = new ArrayList<>();

  /** Who makes its requests. */
  private final List<Party> parties = new ArrayList<>();

  private final List<Request.Grant> grants = new ArrayList<>();
  private boolean changing;
  private int grantsMade;

  /**
   * {@code amidFaults} keeps to UTC, since a leader that lacks a zone refuses a new limit in it.
   */
  Workspace(String name, World world, Callers callers, boolean amidFaults) {
    this.name = name;
    this.world = world;
    this.callers = callers;
    this.random = world.newRandom();
    this.typicalAmount = random.pickInt(1, 3, 100, 1_000_000_000);
    int subjects = random.pickInt(0, 0, 0, 1, 3, 8);
    for (int i = 0; i < 2 * subjects; i++) {
      parties.add(Party.of("user" + i / 2, "key" + i % 2));
    }
    if (parties.isEmpty()) {
      parties.add(Party.NONE);
    }
    for (int i = subjects == 0 ? random.pickInt(1, 1, 2, 3) : random.pickInt(1, 2, 3, 4);
        i > 0;
        i--) {
      PeriodKind period =
          random.pick(
              List.of(
                  PeriodKind.MINUTE,
                  PeriodKind.MINUTE,
                  PeriodKind.HOUR,
                  PeriodKind.DAY,
                  PeriodKind.LIFETIME));
      // An anchor a few seconds ahead makes a period end while the load runs.
      Long anchorMs =
          period != PeriodKind.LIFETIME && random.chance(0.7)
              ? Long.valueOf(world.epochMillis() + random.between(1_000, 12_000))
              : null;
      LimitSpec spec =
          anchorMs != null && !amidFaults && random.chance(0.5)
              ? new LimitSpec(random.pick(METERS), period, ZoneTable.withMidnightAt(anchorMs), null)
              : new LimitSpec(random.pick(METERS), period, "UTC", anchorMs);
      spec = spec.withSoft(random.chance(0.15));
      Limit limit =
          new Limit(
              "limit" + i,
              subjects == 0
                  ? spec
                  : spec.withPer(
                      random.pick(
                          List.of(
                              Per.WORKSPACE,
                              Per.WORKSPACE,
                              Per.SUBJECT,
                              Per.SUBJECT,
                              Per.MEMBER))));
      if (limit.spec.isPooled() && random.chance(0.15)) {
        limit.spec = limit.spec.withAlertAt(50, 100);
      }
      limit.other = period == PeriodKind.LIFETIME ? null : shifted(limit.spec);
      limits.add(limit);
    }
    if (random.chance(0.3)) {
      addRates(subjects == 0 ? List.of(Per.WORKSPACE) : List.of(Per.values()));
    }
  }

  private void addRates(List<Per> levels) {
    long anchorMs = world.epochMillis() + random.between(1_000, 12_000);
    Map<String, LimitSpec> specs = new TreeMap<>();
    specs.put(
        "rate",
        LimitSpec.of(random.pick(METERS), PeriodKind.SECOND)
            .withEvery(random.pickInt(1, 3, 10, 1_000)));
    specs.put("at-once", LimitSpec.of(STREAMS, PeriodKind.CONCURRENT));
    specs.put(
        "several",
        new LimitSpec(random.pick(METERS), PeriodKind.MINUTE, "UTC", anchorMs).withEvery(2));
    specs.forEach(
        (limitName, spec) -> {
          if (random.chance(0.6)) {
            limits.add(new Limit(limitName, spec.withPer(random.pick(levels))));
          }
        });
  }

  /** Without what only a hold may ask for. */
  Amounts chargeable(Amounts amounts) {
    Map<String, Long> rest = amounts.toMap();
    rest.remove(STREAMS);
    return rest.isEmpty() ? Amounts.of(limits.getFirst().spec.meter(), 0) : Amounts.of(rest);
  }

  /** Puts every limit that does not exist. Only while no change is under way. */
  void putMissingLimits() {
    limits.stream().filter(limit -> !limit.exists).forEach(limit -> put(limit, null));
  }

  /** Mostly on meters that have a limit. */
  Amounts someAmounts() {
    Map<String, Long> amounts = new TreeMap<>();
    do {
      String meter = random.chance(0.01) ? random.pick(METERS) : random.pick(limits).spec.meter();
      long most = typicalAmount * (random.chance(0.05) ? 50 : 2);
      amounts.put(meter, random.between(random.chance(0.1) ? 0 : 1, most));
    } while (random.chance(0.5));
    return Amounts.of(amounts);
  }

  Request.Decide someCheck() {
    return Request.Decide.check(name, someAmounts()).by(someParty());
  }

  Party someParty() {
    return random.chance(0.4) ? firstParty() : random.pick(parties);
  }

  /** The one for whom {@link #spendTheRest} reads. */
  Party firstParty() {
    return parties.getFirst();
  }

  boolean isChanging() {
    return changing;
  }

  void changeALimit() {
    if (changing) {
      return;
    }
    Limit limit = random.pick(limits);
    if (limit.exists && !limit.spec.isPooled() && random.chance(0.5)) {
      override(limit);
    } else if (limit.exists && random.chance(0.15)) {
      change(limit, new Request.DeleteLimit(name, limit.name, null, random.random().nextLong()));
    } else if (limit.exists && limit.other != null && random.chance(0.25)) {
      LimitSpec old = limit.spec;
      limit.spec = limit.other;
      limit.other = old;
      change(limit, putOf(limit, null).replacing());
    } else {
      put(limit, random.chance(0.1) ? Long.valueOf(Rules.MAX_AMOUNT) : null);
    }
  }

  private void override(Limit limit) {
    Long size = random.chance(0.3) ? null : Long.valueOf(putOf(limit, null).size());
    var request =
        new SetOverride(
            name, someParty().upTo(limit.spec.per()), limit.name, size, random.random().nextLong());
    changing = true;
    callers.askUntilDecided(
        request,
        answer -> {
          changing = false;
          if (answer.status() != Status.OK
              && (size != null || answer.status() != Status.NOT_FOUND)) {
            throw new Violation("P2", request + " gave " + answer);
          }
        });
  }

  /** A new grant, or an earlier one again. */
  void grant() {
    if (grants.isEmpty() || random.chance(0.6)) {
      long amount = random.between(0, 20 * typicalAmount);
      grants.add(new Request.Grant(name, random.pick(limits).name, "grant" + ++grantsMade, amount));
      callers.askUntilDecided(grants.getLast(), _ -> {});
    } else {
      callers.askUntilDecided(random.pick(grants), _ -> {});
    }
  }

  /** A grant refused for a deleted limit may have a late copy that went through. */
  void settleGrants() {
    grants.forEach(grant -> callers.askUntilDecided(grant, _ -> {}));
  }

  /** Grant keys last only as long as their period's usage, so old ones must not be sent again. */
  void forgetGrants() {
    grants.clear();
  }

  void read() {
    if (random.chance(0.2)) {
      callers.call(new Request.ListLimits(name), _ -> {});
    } else {
      Long atMs =
          random.chance(0.2)
              ? Long.valueOf(world.epochMillis() - random.between(1_000, 70_000))
              : null;
      Party party = someParty().upTo(random.pick(limits).spec.per());
      callers.call(
          party.isNone()
              ? new Request.ReadUsage(name, atMs, random.chance(0.3))
              : new ReadSubject(name, party, atMs),
          this::noteUsage);
    }
  }

  /** The listings that the console makes. */
  void browse() {
    Position home = Position.home(name);
    Position from =
        random.chance(0.5) ? home : new Position(home.workspace(), random.random().nextLong(), 0);
    callers.call(
        random.pick(
            List.of(
                new Request.ListHolds(name, from, random.pickInt(1, 100)),
                new Request.ReadAllotments(name, from),
                new Request.ListWorkspaces(from, 10))),
        _ -> {});
  }

  /** Reads the periods that hold an instant, until those that are over and settled are final. */
  void audit(long atMs) {
    long now = world.epochMillis();
    List<Request> reads = new ArrayList<>(List.of(new Request.ReadUsage(name, atMs, true)));
    limits.stream()
        .filter(limit -> !limit.spec.isPooled())
        .flatMap(limit -> parties.stream().map(party -> party.upTo(limit.spec.per())))
        .distinct()
        .forEach(party -> reads.add(new ReadSubject(name, party, atMs)));
    for (Request read : reads) {
      callers.askUntilDecided(
          read,
          answer ->
              usages(answer).stream()
                  .allMatch(
                      u -> u.closed() || u.held() > 0 || u.periodEndMs() > now - FINAL_AFTER_MS),
          _ -> {});
    }
  }

  /** Whatever a usage read says remains must be spendable, in one piece. */
  void spendTheRest(BiConsumer<Amounts, Consumer<Answer>> charge) {
    Inquiry.readAllLevels(
        callers::askUntilDecided,
        name,
        firstParty(),
        read -> {
          Map<String, Long> remaining = new TreeMap<>();
          usages(read).forEach(u -> remaining.merge(u.meter(), u.remaining(), Math::min));
          charge.accept(Amounts.of(remaining), answer -> requireSpent(read, answer));
        });
  }

  private static void requireSpent(Answer read, Answer answer) {
    // The read and the charge may be on two nodes, whose times differ a little either way.
    boolean inAnotherPeriod =
        answer instanceof Answer.Denied denied
            && usages(read).stream()
                .anyMatch(
                    u ->
                        u.periodEndMs() <= denied.decidedAtMs()
                            || denied.decidedAtMs() < u.periodStartMs());
    if (answer.status() != Status.ALLOWED && !inAnotherPeriod) {
      throw new Violation("P8", "charging what remained of " + read + " gave " + answer);
    }
  }

  /**
   * No period of the result starts when one of {@code spec} does, so the checkers can tell them
   * apart.
   */
  private LimitSpec shifted(LimitSpec spec) {
    long anchorMs = Objects.requireNonNullElse(spec.anchorMs(), 0L) + random.between(1, 59_999);
    if (ZoneTable.isDisputed(spec.timeZone())) {
      anchorMs |= 1; // Any whole second may be a boundary there.
    }
    return new LimitSpec(
            spec.meter(), random.pick(List.of(PeriodKind.MINUTE, PeriodKind.HOUR)), "UTC", anchorMs)
        .withPer(spec.per())
        .withSoft(spec.soft() != random.chance(0.15));
  }

  private void put(Limit limit, @Nullable Long ifVersion) {
    Request.PutLimit put = putOf(limit, ifVersion);
    change(limit, random.chance(0.3) ? put.withKey("change" + put.changeId()) : put);
  }

  /** Sizes lie around what is taken, so that limits are often cut, exhausted or nearly so. */
  private Request.PutLimit putOf(Limit limit, @Nullable Long ifVersion) {
    long room = random.scaleBetween(1, limit.spec.keepsWork() ? 2_000 : 100) * typicalAmount;
    long size =
        random.chance(0.25)
            ? random.between(0, limit.lastTaken + typicalAmount)
            : limit.lastTaken + room;
    return new Request.PutLimit(
        name, limit.name, limit.spec, size, ifVersion, random.random().nextLong());
  }

  private void change(Limit limit, Request.LimitChange request) {
    changing = true;
    callers.askUntilDecided(
        request,
        answer -> {
          changing = false;
          boolean doomed = request instanceof Request.PutLimit put && put.ifVersion() != null;
          if (answer.status() != (doomed ? Status.CONFLICT : Status.OK)) {
            throw new Violation("P2", request + " gave " + answer);
          }
          limit.exists = doomed ? limit.exists : request instanceof Request.PutLimit;
          if (!request.key().isEmpty()) {
            reuseKey(limit, request.key());
          }
        });
  }

  private void reuseKey(Limit limit, String key) {
    Request other =
        random.chance(0.5)
            ? putOf(limit, null).replacing().withKey(key)
            : new Request.DeleteLimit(name, limit.name, null, 0).withKey(key);
    callers.askUntilDecided(
        other,
        answer -> {
          if (answer.status() != Status.MISMATCH) {
            throw new Violation("P1", other + " reused a key and gave " + answer);
          }
        });
  }

  private void noteUsage(Answer answer) {
    for (LimitUsage usage : usages(answer)) {
      limits.stream()
          .filter(limit -> limit.name.equals(usage.name()) && !usage.deleted())
          .forEach(limit -> limit.lastTaken = usage.used() + usage.held());
    }
  }

  private static List<LimitUsage> usages(Answer answer) {
    return answer instanceof Answer.Usage usage ? usage.limits() : List.of();
  }
}
