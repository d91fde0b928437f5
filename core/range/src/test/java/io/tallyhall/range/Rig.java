package io.tallyhall.range;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.AlertReceiver;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Faults;
import io.tallyhall.platform.Timers;
import io.tallyhall.platform.Zones;
import io.tallyhall.platform.inmemory.ManualWorkers;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.replication.Overbooking;
import io.tallyhall.replication.PartyRows;
import io.tallyhall.replication.Replica;
import io.tallyhall.replication.Spread;
import io.tallyhall.replication.StateBudget;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.RecordPages;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Range leaders with a log, a record store and a messenger that a test moves by hand. */
final class Rig implements Clock, AgreedClock, KeyRecords, StateBudget {
  static final String SHOP = "shop";
  static final int EXPIRING_AT_ONCE = 20;
  static final long START_MS = Instant.parse("2027-01-15T00:00:00Z").toEpochMilli();

  record SentMessage(Position to, byte[] message) {}

  /** One range, with a follower that applies only the encoded entries, and knows no zone. */
  final class Range implements Replica {
    final long id = ++rangesMade;
    final ArrayDeque<Runnable> log = new ArrayDeque<>();
    StateMachine follower;
    StateMachine machine;
    Bounds bounds;
    boolean frozen;
    long confirmedUntilMs = Long.MAX_VALUE;

    /** How long it takes to confirm the time. */
    long roundTripMs;

    private int pipeline;
    private boolean leadsAnew;

    Range(Bounds bounds, StateMachine machine, StateMachine follower) {
      this.bounds = bounds;
      this.machine = machine;
      this.follower = follower;
      ranges.add(this);
      machine.lead(this);
    }

    @Override
    public long group() {
      return id;
    }

    @Override
    public boolean canPropose() {
      return !leadsAnew;
    }

    @Override
    public void leadAnew() {
      leadsAnew = true;
      log.add(
          () -> {
            leadsAnew = false;
            machine.follow();
            machine.lead(this);
          });
    }

    @Override
    public boolean mustConfirmTime() {
      return confirmedUntilMs != Long.MAX_VALUE;
    }

    @Override
    public void afterTimeIsConfirmed(Runnable action) {
      if (roundTripMs == 0) {
        action.run();
      } else {
        timers.after(roundTripMs, action);
      }
    }

    @Override
    public long latestStampMillis() {
      return confirmedUntilMs;
    }

    @Override
    public void propose(byte[] command, Object proposal) {
      assertThat(command.length).isLessThanOrEqualTo(MAX_COMMAND_BYTES);
      int proposedIn = pipeline;
      entriesLogged++;
      log.add(
          () -> {
            machine.apply(command, proposedIn == pipeline ? proposal : null);
            applies.accept(() -> withoutZones(() -> follows.accept(follower, command)));
          });
    }

    /** Both replicas start again from an image. */
    void restore(List<byte[]> image) {
      machine.follow();
      machine = service.machines().restore(bounds, image.iterator());
      follower = service.machines().restore(bounds, image.iterator());
      machine.lead(this);
    }

    /** A new leader takes over from a snapshot; what was proposed commits or is lost. */
    void changeLeader(boolean proposalsCommit) {
      machine.follow();
      pipeline++;
      while (proposalsCommit && !log.isEmpty()) {
        log.remove().run();
      }
      log.clear();
      machine = service.machines().restore(bounds, imageOf(machine).iterator());
      machine.lead(this);
    }
  }

  private final class ToReceiver implements AlertReceiver {
    @Override
    public void send(Alert alert, Consumer<Boolean> taken) {
      receiver.send(alert, taken);
    }

    @Override
    public void noteDropped(int alerts) {
      alertsDropped += alerts;
    }
  }

  final List<Range> ranges = new ArrayList<>();
  final List<SentMessage> mail = new ArrayList<>();
  final List<Runnable> diskReads = new ArrayList<>();
  final ArrayDeque<Runnable> hops = new ArrayDeque<>();
  final RangeService service;
  Predicate<SentMessage> delivers = _ -> true;
  Function<Position, @Nullable Route> routes = _ -> null;
  Zones zones = Zones.UTC_ONLY;
  Faults faults = Faults.FATAL;
  Runnable beforeSending = () -> {};

  /** Runs each entry on a follower. */
  Consumer<Runnable> applies = Runnable::run;

  BiConsumer<StateMachine, byte[]> follows = (follower, entry) -> follower.apply(entry, null);

  AlertReceiver receiver = AlertReceiver.NONE;
  int clusterFormat;
  long clusterId = 1;
  int alertsDropped;
  int entriesLogged;
  long budgetBytes = 1L << 40;
  private final Overbooking overbooking = new Overbooking();

  /** If set, nothing more may be admitted, though the heap has all that it has counted. */
  boolean admitsNothing;

  long retentionMs = Rules.MAX_TTL_MS;
  long forgottenThroughMs;

  /** A longer one stands for a raise, after which no more is remembered yet. */
  boolean slowDisk;

  boolean aboutToLead;
  long deadlineNanos = Long.MAX_VALUE;
  boolean timeAgreed = true;
  final Map<Position, Stored> stored = new HashMap<>();
  private final Map<String, Long> surpluses = new HashMap<>();
  private final Timers timers = new Timers(this);
  private final ManualWorkers workers = new ManualWorkers();
  private long elapsedMs;
  private long skippedMs;
  private int keys;
  private int rangesMade;

  Rig() {
    this(9);
  }

  Rig(int format) {
    this(format, EXPIRING_AT_ONCE);
  }

  Rig(int format, int expiringAtOnce) {
    clusterFormat = format;
    Environment environment =
        new Environment(this, timers, new SplittableRandom(1), null, null, null)
            .withWorkers(workers)
            .withFaults((effect, cause) -> faults.contain(effect, cause))
            .withAlerts(new ToReceiver())
            .withZones(name -> zones.find(name));
    service =
        new RangeService(
            environment,
            this,
            this,
            (to, message) -> {
              beforeSending.run();
              mail.add(new SentMessage(to, message));
            },
            position -> routes.apply(position),
            () -> clusterFormat,
            () -> clusterId);
    service.start(this, _ -> aboutToLead, expiringAtOnce);
    new Range(
        Bounds.ALL, service.machines().empty(Bounds.ALL), service.machines().empty(Bounds.ALL));
  }

  static Rig withLimit(long size, int ways) {
    return withLimit(size, ways, 9);
  }

  static Rig withLimit(long size, int ways, int clusterFormat) {
    Rig rig = new Rig(clusterFormat);
    rig.put("tokens", size);
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    return rig;
  }

  static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }

  Answer put(String name, long size) {
    return ask(
        new Request.PutLimit(SHOP, name, LimitSpec.of(name, PeriodKind.MONTH), size, null, 0));
  }

  Answer charge(String key, long amount) {
    return ask(Request.Decide.charge(SHOP, key, tokens(amount)));
  }

  Answer reserve(String key, long amount, long ttlMs) {
    return ask(Request.Decide.reserve(SHOP, key, tokens(amount), ttlMs));
  }

  LimitUsage usage() {
    return ((Answer.Usage) ask(new Request.ReadUsage(SHOP, null))).limits().getLast();
  }

  /** That range's part of the newest budget of tokens. */
  RangeMachine.Balance balance(int range) {
    return ((RangeMachine) ranges.get(range).machine)
        .balances().stream()
            .filter(balance -> balance.ledger().startsWith("tokens"))
            .toList()
            .getLast();
  }

  /** A fresh key that falls in the range with that index. */
  String keyIn(int range) {
    while (!ranges.get(range).bounds.contains(Position.of(SHOP, "k" + ++keys))) {}
    return "k" + keys;
  }

  /** Starts an attempt; the list gets its answer. */
  List<Answer> send(Request request) {
    List<Answer> answers = new ArrayList<>();
    start(request, answers);
    service.flush();
    return answers;
  }

  /** As a router does, it sends a request on where it is told to. */
  void start(Request request, List<Answer> answers) {
    service.attempt(
        RangeAttempt.of(
            request,
            request.position(),
            deadlineNanos,
            answer -> {
              if (answer instanceof Answer.Onward onward) {
                hops.add(() -> start(((Request.Decide) request).sentOn(onward), answers));
              } else {
                answers.add(answer);
              }
            }));
  }

  /** No key is decided in the millisecond in which a limit has come or gone, so that one passes. */
  Answer ask(Request request) {
    Answer answer = await(send(request));
    if (request instanceof Request.LimitChange) {
      skippedMs++;
    }
    return answer;
  }

  Answer await(List<Answer> answers) {
    settle();
    for (int waited = 0; answers.isEmpty() && waited < 2_000; waited += 10) {
      pass(10);
    }
    assertThat(answers).hasSize(1);
    return answers.getFirst();
  }

  /** Logs a split of the first range into equal parts of the workspace. */
  void split(int ways) {
    Range parent = ranges.getFirst();
    Position home = Position.home(SHOP);
    long width = Long.divideUnsigned(parent.bounds.last().keyHigh(), ways);
    List<Bounds> children = new ArrayList<>();
    for (int i = 1; i < ways; i++) {
      Position last =
          i == ways - 1
              ? parent.bounds.last()
              : new Position(home.workspace(), (i + 1) * width, 0).previous();
      children.add(new Bounds(new Position(home.workspace(), i * width, 0), last));
    }
    parent.bounds = new Bounds(parent.bounds.first(), children.getFirst().first().previous());
    parent.log.add(
        () -> {
          List<StateMachine> machines = parent.machine.split(children);
          List<StateMachine> followers = parent.follower.split(children);
          for (int i = 0; i < children.size(); i++) {
            new Range(children.get(i), machines.get(i), followers.get(i));
          }
        });
  }

  /** The first range absorbs the second. Neither may have an entry on its way. */
  void merge() {
    Range left = ranges.getFirst();
    Range right = ranges.remove(1);
    assertThat(left.log).isEmpty();
    assertThat(right.log).isEmpty();
    assertThat(right.machine.mayLogSplit() && left.machine.mayAbsorb(right.machine)).isTrue();
    right.machine.follow();
    left.machine.follow();
    List<byte[]> image = imageOf(right.machine);
    left.machine.absorb(right.bounds, image.iterator());
    withoutZones(() -> left.follower.absorb(right.bounds, image.iterator()));
    left.bounds = new Bounds(left.bounds.first(), right.bounds.last());
    left.machine.lead(left);
  }

  /** Commits one entry of each range and delivers the mail; false if there was none. */
  boolean step() {
    while (!hops.isEmpty()) {
      hops.remove().run();
    }
    service.flush();
    boolean moved = workers.runAll() || !mail.isEmpty();
    for (Range range : List.copyOf(ranges)) {
      if (!range.frozen && !range.log.isEmpty()) {
        range.log.remove().run();
        moved = true;
      }
    }
    List<SentMessage> due = List.copyOf(mail);
    mail.clear();
    due.stream().filter(delivers).forEach(this::deliver);
    return moved || !hops.isEmpty();
  }

  void deliver(SentMessage message) {
    service.deliver(message.to(), message.message());
  }

  void settle() {
    for (int steps = 0; step(); steps++) {
      assertThat(steps).as("steps without coming to rest").isLessThan(10_000);
    }
  }

  void pass(long millis) {
    for (long left = millis; left > 0; left -= 10) {
      tick(Math.min(left, 10));
      settle();
    }
  }

  /** Time passes even while ranges keep asking each other, as it does on real links. */
  void passWithoutRest(long millis) {
    for (long left = millis; left > 0; left--) {
      tick(1);
      step();
    }
  }

  /** Runs the timers that come due, and takes no step. */
  void tick(long millis) {
    elapsedMs += millis;
    timers.runDue();
  }

  /** Moves the time of day without running a timer. */
  void skipTo(long epochMs) {
    noteSurpluses();
    skippedMs += epochMs - millis();
    service.flush();
  }

  /** Followers match their leaders, and no budget was made or lost. */
  void assertSound() {
    for (Range range : ranges) {
      assertThat(imageOf(range.follower)).containsExactlyElementsOf(imageOf(range.machine));
    }
    noteSurpluses();
    assertThat(surpluses).allSatisfy((_, surplus) -> assertThat(surplus).isZero());
  }

  /** Ranges forget old periods apart, so one that may be forgotten keeps its last whole sum. */
  private void noteSurpluses() {
    Map<String, TreeMap<Long, Long>> byLedger = new HashMap<>();
    for (Range range : ranges) {
      for (RangeMachine.Balance b : ((RangeMachine) range.machine).balances()) {
        byLedger
            .computeIfAbsent(b.workspace() + "/" + b.ledger(), _ -> new TreeMap<>())
            .merge(
                b.periodStartMs(),
                b.free()
                    + b.held()
                    + b.used()
                    + b.claimsPaid()
                    + b.sent()
                    - b.received()
                    - b.minted(),
                Long::sum);
      }
    }
    byLedger.forEach(
        (ledger, sums) -> {
          int newer = 0;
          for (Map.Entry<Long, Long> sum : sums.descendingMap().entrySet()) {
            String budget = ledger + "@" + sum.getKey();
            if (newer++ < Periods.READABLE || !surpluses.containsKey(budget)) {
              surpluses.put(budget, sum.getValue());
            }
          }
        });
  }

  private void withoutZones(Runnable action) {
    Zones leaders = zones;
    zones = _ -> null;
    action.run();
    zones = leaders;
  }

  static List<byte[]> imageOf(StateMachine machine) {
    List<byte[]> pieces = new ArrayList<>();
    machine.freeze().encode(pieces::add);
    return pieces;
  }

  long storedAtMs(String key) {
    return requireNonNull(stored.get(Position.of(SHOP, key))).endedAtMs();
  }

  void forget(String key) {
    stored.remove(Position.of(SHOP, key));
  }

  void forget(Position position) {
    stored.remove(position);
  }

  long usedBytes() {
    return ranges.stream().mapToLong(range -> range.machine.heapBytes()).sum();
  }

  void fillWithSmallWorkspacesHolds() {
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MONTH);
    List<String> names = LongStream.range(0, budgetBytes >> 15).mapToObj(i -> "small" + i).toList();
    names.forEach(name -> ask(new Request.PutLimit(name, "tokens", spec, 1_000, null, 0)));
    for (int key = 0; key < 100; key++) {
      for (String name : names) {
        ask(Request.Decide.reserve(name, "%0200d".formatted(key), tokens(1), 86_400_000));
      }
    }
    assertThat(usedBytes()).isGreaterThan(budgetBytes * 6 / 5);
  }

  long reservedBytes() {
    return ranges.stream().mapToLong(range -> range.machine.reservedBytes()).sum();
  }

  @Override
  public long freeBytes(long group, double share) {
    return unreservedBytes(group, share) + (unreservedBytes(group, 1) < 0 ? reservedBytes() : 0);
  }

  @Override
  public boolean isOverbooked() {
    return overbooking.follow(usedBytes(), reservedBytes(), budgetBytes);
  }

  @Override
  public long unreservedBytes(long group, double share) {
    return admitsNothing && share <= 1.25
        ? 0
        : (long) (share * budgetBytes) - usedBytes() - reservedBytes();
  }

  @Override
  public long reservedBytes(long group, Position position, long inRange) {
    return inRange + inOtherSlices(group, position, StateMachine::reservedBytes);
  }

  @Override
  public long workspaceBytes(long group, Position position, long inRange) {
    return inRange + inOtherSlices(group, position, StateMachine::heapBytes);
  }

  private long inOtherSlices(long group, Position position, ToLongFunction<StateMachine> bytes) {
    return ranges.stream()
        .filter(range -> range.id != group && Bounds.ofWorkspace(position).covers(range.bounds))
        .mapToLong(range -> bytes.applyAsLong(range.machine))
        .sum();
  }

  @Override
  public long spareBytes() {
    return admitsNothing ? 0 : budgetBytes - 3 * (usedBytes() + reservedBytes());
  }

  @Override
  public Spread spread(long group, Position position) {
    List<Range> own =
        ranges.stream()
            .filter(range -> Bounds.ofWorkspace(position).overlaps(range.bounds))
            .toList();
    long copies = own.stream().mapToLong(range -> range.machine.copyBytes(position)).sum();
    PartyRows rows =
        own.stream().map(it -> it.machine.rowsOf(position)).reduce(PartyRows.NONE, PartyRows::plus);
    return new Spread(own.size(), own.size(), copies, freeBytes(group, 1), rows);
  }

  @Override
  public long nanos() {
    return elapsedMs * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis();
  }

  @Override
  public boolean isKnown() {
    return timeAgreed;
  }

  @Override
  public long millis() {
    return START_MS + skippedMs + elapsedMs;
  }

  @Override
  public void put(Position position, long endedAtMs, byte[] payload, int payloadLength) {
    stored.put(position, new Stored(endedAtMs, Arrays.copyOf(payload, payloadLength)));
  }

  @Override
  public void probeFiles(Position[] positions, int count, long[] results) {}

  @Override
  public void prefetch(Position[] positions, int count) {}

  @Override
  public void find(Position position, long ruledOut, Lookup lookup) {
    Stored record = stored.get(position);
    Runnable answer = record == null ? lookup::absent : () -> lookup.found(record);
    if (slowDisk) {
      diskReads.add(answer);
    } else {
      answer.run();
    }
  }

  @Override
  public boolean isAbsent(Position position, long ruledOut) {
    return !slowDisk && !stored.containsKey(position);
  }

  /** Pages are read at once. */
  @Override
  public RecordPages pages() {
    return (query, done, _) -> {
      List<RecordPages.Found> found =
          new TreeMap<>(stored)
              .entrySet().stream()
                  .map(
                      it ->
                          new RecordPages.Found(
                              it.getKey(), it.getValue().endedAtMs(), it.getValue().payload()))
                  .filter(
                      it ->
                          query.bounds().contains(it.position())
                              && it.payload()[0] == query.firstByte())
                  .filter(
                      it -> it.endedAtMs() >= query.fromMs() && it.endedAtMs() <= query.throughMs())
                  .limit(query.maxRecords())
                  .toList();
      boolean isFull = found.size() == query.maxRecords();
      done.accept(
          new RecordPages.Page(found, isFull ? found.getLast().position() : query.bounds().last()));
    };
  }

  @Override
  public long remembersSinceMs(long nowMs) {
    return nowMs - Math.max(retentionMs, Rules.MAX_TTL_MS);
  }

  @Override
  public long retentionMs() {
    return retentionMs;
  }

  @Override
  public long forgottenThroughMs(long nowMs) {
    return forgottenThroughMs;
  }

  @Override
  public boolean hasRoom() {
    return true;
  }
}
