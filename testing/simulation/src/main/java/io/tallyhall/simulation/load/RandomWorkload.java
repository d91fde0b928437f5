package io.tallyhall.simulation.load;

import static io.tallyhall.simulation.world.World.MICRO;
import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A seeded mix of every call, with resends, hedges and settlements racing each other. */
public final class RandomWorkload {
  private static final int FLOOD_KEYS = 2_500;
  private static final int HOLDS_FOR_THE_REST = 24;
  private static final int MOST_WORKSPACES = 8;
  private static final long PROBE_TTL_MS = 600_000;

  private final World world;
  private final SeededRandom random;
  private final Callers callers;
  private final Itemising itemising;
  private final List<Workspace> workspaces = new ArrayList<>();

  /** Signed up in this round. They are audited with it, and used in the next. */
  private final List<Workspace> newcomers = new ArrayList<>();

  private final List<Key> keys = new ArrayList<>();
  private final double reserveShare;
  private final double recordShare;
  private final double streamShare;
  private final double changeShare;
  private final double grantShare;
  private int settledKeys;
  private int keysMade;
  private boolean running;

  public RandomWorkload(World world, SimulatedCluster cluster, History history) {
    this.world = world;
    this.random = world.newRandom();
    this.callers = new Callers(world, cluster, history);
    for (int i = random.pickInt(1, 1, 2, 2, 3, 6); i > 0; i--) {
      workspaces.add(
          new Workspace("w" + random.between(100, 999) + "-" + i, world, callers, false));
    }
    reserveShare = random.pickInt(0, 30, 60, 90) / 100.0;
    recordShare = random.pickInt(0, 10, 50) / 100.0;
    changeShare = random.pickInt(0, 1, 5) / 100.0;
    grantShare = random.pickInt(0, 1, 5) / 100.0;
    streamShare = random.pickInt(0, 20, 70) / 100.0;
    itemising = new Itemising(world, callers, history.lineItems());
  }

  public List<String> workspaces() {
    return workspaces.stream().map(workspace -> workspace.name).toList();
  }

  public void putMissingLimits() {
    workspaces.addAll(newcomers);
    newcomers.clear();
    workspaces.forEach(Workspace::putMissingLimits);
    workspaces.forEach(workspace -> itemising.drawFor(workspace.name));
  }

  public void readTheFeed() {
    itemising.catchUp();
  }

  /** Once nothing more will be billed. */
  public void readAllLineItems() {
    itemising.catchUp();
    itemising.readHistories();
  }

  /** Makes about that many new keys, in bursts, spread over the duration. */
  public void start(int newKeys, long durationNanos) {
    running = true;
    workspaces.forEach(Workspace::forgetGrants);
    for (int left = newKeys; left > 0; ) {
      long burstAt = random.between(0, durationNanos);
      long spread = random.scaleBetween(100 * MICRO, 200 * MILLI);
      for (long i = random.scaleBetween(1, 40); i > 0; i--, left--) {
        later(burstAt + random.between(0, spread), this::arrive);
      }
    }
  }

  /** Holds that end in the same instant, more than a small sweep takes, and that nobody settles. */
  public void abandonHolds(long afterNanos) {
    later(
        afterNanos,
        () -> {
          Workspace workspace = workspaces.getFirst();
          long ttlMs = random.scaleBetween(100, 3_000);
          for (long left = random.scaleBetween(10, 200); left > 0; left--) {
            Request.Decide reserve =
                admission(workspace, Op.RESERVE, workspace.someAmounts(), ttlMs);
            keys.add(new Key(callers, random, reserve, Amounts.NONE));
            keys.getLast().admit();
          }
        });
  }

  /**
   * Opens a hold in each workspace that has room, for nobody to settle.
   *
   * @return how many have been allowed
   */
  public LongSupplier leaveHolds(long ttlMs) {
    long[] allowed = {0};
    for (Workspace workspace : workspaces) {
      callers.askUntilDecided(
          admission(workspace, Op.RESERVE, workspace.someAmounts(), ttlMs),
          answer -> allowed[0] += answer.status() == Status.ALLOWED ? 1 : 0);
    }
    return () -> allowed[0];
  }

  /** It gets no random load, but its keys are settled with the rest. */
  public ScarceWorkspace addScarceWorkspace(String name) {
    itemising.drawFor(name);
    return new ScarceWorkspace(name, world, callers, keys::add);
  }

  /** Enough requests in a few milliseconds to fill batches and queues, and to be refused. */
  public void flood(long afterNanos) {
    for (int i = 0; i < FLOOD_KEYS; i++) {
      later(afterNanos + random.between(0, MILLI), () -> newKey(workspaces.getFirst()));
    }
  }

  public void stop() {
    running = false;
  }

  /** Follows every key and grant since the last call to its outcome. */
  public void settleKeys() {
    keys.subList(settledKeys, keys.size()).forEach(Key::settle);
    workspaces.forEach(Workspace::settleGrants);
    settledKeys = keys.size();
  }

  /**
   * Closes new keys in every workspace, which takes a log entry but no census.
   *
   * @return the positions of those still undecided
   */
  public Supplier<List<Position>> voidNewKeys(int each) {
    List<Position> undecided = new ArrayList<>();
    for (Workspace workspace : workspaces) {
      for (int i = 0; i < each; i++) {
        Request.Decide charge = admission(workspace, Op.CHARGE, workspace.someAmounts(), 0);
        undecided.add(charge.position());
        callers.askUntilDecided(charge.asFinishOnly(), _ -> undecided.remove(charge.position()));
      }
    }
    return () -> List.copyOf(undecided);
  }

  /**
   * Makes every other kind of call in every workspace, each until it is decided.
   *
   * @return how many are still to be decided
   */
  public LongSupplier makeEveryCall() {
    long[] left = {0};
    for (Workspace workspace : workspaces) {
      Request.Decide reserve =
          admission(workspace, Op.RESERVE, workspace.someAmounts(), PROBE_TTL_MS);
      Key key = new Key(callers, random, reserve, commitOf(reserve.amounts()));
      keys.add(key);
      List<Request> reads =
          List.of(new Request.ReadUsage(workspace.name, null), workspace.someCheck());
      left[0] += reads.size() + Key.STEPS_OF_A_HOLD;
      reads.forEach(read -> callers.askUntilDecided(read, _ -> left[0]--));
      key.reserveExtendAndCommit(() -> left[0]--);
      workspace.changeALimit();
    }
    return () -> left[0] + workspaces.stream().filter(Workspace::isChanging).count();
  }

  public void askForEveryKey() {
    keys.forEach(Key::askUntilAnswered);
  }

  /** Reads every period from an instant until now. */
  public void auditSince(long epochMs) {
    for (Workspace workspace : workspaces) {
      for (long at = world.epochMillis() - 1_000; at > epochMs - 60_000; at -= 60_000) {
        workspace.audit(at);
      }
    }
  }

  public void spendTheRest() {
    for (Workspace workspace : workspaces) {
      workspace.spendTheRest(
          (amounts, done) ->
              callers.askUntilDecided(
                  admission(workspace, workspace.firstParty(), Op.CHARGE, amounts, 0), done));
    }
  }

  /** Asks as much as {@link #spendTheRest}, but in a hold that it releases for later load. */
  public void borrowTheRest() {
    for (Workspace workspace : workspaces) {
      workspace.spendTheRest(
          (amounts, done) -> {
            Request.Decide reserve =
                admission(workspace, workspace.firstParty(), Op.RESERVE, amounts, Rules.MAX_TTL_MS);
            Key key = new Key(callers, random, reserve, Amounts.NONE);
            callers.askUntilDecided(reserve, done.andThen(_ -> key.releaseAndLookUp()));
          });
    }
  }

  /**
   * Reserves all that remains of each workspace, in many holds that nobody settles.
   *
   * @return checks and charges half of that, which fits only once most of them are swept
   */
  public Runnable holdTheRest(long ttlMs) {
    List<Request.Decide> afterwards = new ArrayList<>();
    for (Workspace workspace : workspaces) {
      workspace.spendTheRest(
          (rest, _) -> {
            for (int i = 0; i < HOLDS_FOR_THE_REST; i++) {
              Amounts piece = divided(rest, HOLDS_FOR_THE_REST);
              callers.askUntilDecided(
                  admission(workspace, workspace.firstParty(), Op.RESERVE, piece, ttlMs), _ -> {});
            }
            afterwards.add(
                Request.Decide.check(workspace.name, divided(rest, 2)).by(workspace.firstParty()));
            afterwards.add(
                admission(workspace, workspace.firstParty(), Op.CHARGE, divided(rest, 2), 0));
          });
    }
    return () -> afterwards.forEach(request -> callers.askUntilDecided(request, _ -> {}));
  }

  public boolean isIdle() {
    return callers.areIdle();
  }

  /** Whether every node that is still running has answered all that reached it. */
  public boolean nothingIsUnanswered() {
    return callers.nothingIsUnanswered();
  }

  public String describe() {
    return callers.describe();
  }

  private void arrive() {
    Workspace workspace = random.chance(0.5) ? workspaces.getFirst() : random.pick(workspaces);
    newKey(workspace);
    maybe(changeShare, workspace::changeALimit);
    maybe(changeShare / 2, this::signUp);
    maybe(grantShare, workspace::grant);
    maybe(0.12, workspace::read);
    maybe(0.02, workspace::browse);
    itemising.sometimesRead();
    maybe(0.06, () -> callers.call(workspace.someCheck(), _ -> {}));
    maybe(0.3, () -> random.pick(keys).askAgain());
  }

  private void signUp() {
    int count = workspaces.size() + newcomers.size();
    if (count < MOST_WORKSPACES) {
      newcomers.add(new Workspace("late-" + count, world, callers, true));
      newcomers.getLast().putMissingLimits();
    }
  }

  private void newKey(Workspace workspace) {
    boolean reserves = random.chance(reserveShare);
    Amounts amounts = workspace.someAmounts();
    // An open hold of 0 would keep its period from being final, with nothing to show for it.
    boolean outlivesRound = random.chance(0.05) && !amounts.toMap().containsValue(0L);
    long ttlMs = outlivesRound ? Rules.MAX_TTL_MS / 2 : random.scaleBetween(5, 10_000);
    Request.Decide admission =
        reserves
            ? admission(workspace, Op.RESERVE, amounts, ttlMs)
                .ownedBy(random.chance(0.3) ? "first" : "")
            : admission(workspace, random.chance(recordShare) ? Op.RECORD : Op.CHARGE, amounts, 0);
    Key key = new Key(callers, random, admission, commitOf(amounts));
    boolean streams = reserves && random.chance(streamShare);
    if (streams) {
      key.stream();
    } else if (reserves && random.chance(recordShare / 5)) {
      later(random.scaleBetween(MILLI, 3 * SECOND), () -> recordTheRest(workspace, admission));
    }
    keys.add(key);
    key.admit();
    while (random.chance(streams ? 0.8 : reserves ? 0.65 : 0.3)) {
      boolean racesExpiry = reserves && ttlMs < 10_000 && random.chance(0.2);
      later(
          racesExpiry
              ? ttlMs * MILLI + random.between(-3 * MILLI, 3 * MILLI)
              : random.scaleBetween(20 * MICRO, 3 * SECOND),
          key::followUp);
    }
  }

  /** As a client's scope does, for work that goes on after its hold. */
  private void recordTheRest(Workspace workspace, Request.Decide reserve) {
    Request.Decide record =
        Request.Decide.record(workspace.name, RecordKey.of(reserve.key()), workspace.someAmounts())
            .by(reserve.party())
            .firstSentAt(world.epochMillis());
    keys.add(new Key(callers, random, record, Amounts.NONE));
    keys.getLast().admit();
  }

  private Request.Decide admission(Workspace workspace, Op op, Amounts amounts, long ttlMs) {
    return admission(workspace, workspace.someParty(), op, amounts, ttlMs);
  }

  private Request.Decide admission(
      Workspace workspace, Party party, Op op, Amounts amounts, long ttlMs) {
    String key = SubjectKey.of(random.chance(0.5) ? party : Party.NONE, "k" + ++keysMade);
    return new Request.Decide(
            op,
            workspace.name,
            key,
            op == Op.CHARGE ? workspace.chargeable(amounts) : amounts,
            ttlMs,
            false,
            world.epochMillis())
        .by(party)
        .labelled(itemising.someLabels());
  }

  /** The whole hold, or on each meter anything from nothing to three times as much. */
  private Amounts commitOf(Amounts held) {
    Map<String, Long> amounts = held.toMap();
    amounts.replaceAll(
        (_, amount) -> random.between(0, random.chance(0.5) ? amount : 3 * amount + 1));
    return random.chance(0.2) ? Amounts.NONE : Amounts.of(amounts);
  }

  private static Amounts divided(Amounts whole, int parts) {
    Map<String, Long> amounts = whole.toMap();
    amounts.replaceAll((_, amount) -> amount / parts);
    return Amounts.of(amounts);
  }

  private void maybe(double probability, Runnable action) {
    if (random.chance(probability)) {
      action.run();
    }
  }

  /** Dropped if this round of load has been stopped by then. */
  private void later(long delayNanos, Runnable action) {
    int round = settledKeys;
    world.after(
        delayNanos,
        () -> {
          if (running && round == settledKeys) {
            action.run();
          }
        });
  }
}
