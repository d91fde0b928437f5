package io.tallyhall.simulation.watch;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.audit.limits.AuditedPeriod;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.range.RangeMachine.Balance;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.simulation.history.LoggedPeriods;
import io.tallyhall.simulation.world.FaultPoint;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Sees every step that any replica of any range applies. The first replica to take a step defines
 * it, and the others must agree. Those first steps together form one consistent state of the whole
 * cluster, in which budget must be conserved.
 */
public final class ReplicaWatch {
  /** A range's committed past: a digest for each step, and its budget after the last. */
  private static final class Lineage {
    final List<Integer> digests = new ArrayList<>();
    List<Balance> balances = List.of();
    List<Bounds> fenced = List.of();
    long openHolds;
    boolean absorbed;
  }

  /** A growth at home takes two steps: it is tried alone, and then as a claim. */
  private static final int FEWEST_CALLS = 2;

  /** A change follows the commands that prepare it. */
  private static final int FEWEST_CHANGES = 4;

  final World world;
  private final LoggedPeriods periods;
  private final Map<String, Lineage> lineages = new HashMap<>();
  private final Conservation conservation = new Conservation();
  private boolean used;
  private boolean hasSmallAllowances;

  public ReplicaWatch(World world, LoggedPeriods periods) {
    this.world = world;
    this.periods = periods;
  }

  /** Range machines that report here, for one process of a machine. */
  public StateMachine.Factory watch(Machine host, StateMachine.Factory ranges) {
    return new StateMachine.Factory() {
      @Override
      public StateMachine empty(Bounds bounds) {
        return new WatchedRange(
            ReplicaWatch.this, host, ranges.empty(bounds), bounds.toString(), 0);
      }

      @Override
      public StateMachine restore(Bounds bounds, Iterator<byte[]> pieces) {
        world.reached("range restored from an image");
        ByteReader label = new ByteReader(pieces.next());
        return new WatchedRange(
            ReplicaWatch.this,
            host,
            ranges.restore(bounds, pieces),
            label.string(),
            (int) label.varint());
      }

      @Override
      public StateMachine.Factory aside() {
        world.reached("last good state read");
        return watch(host, ranges.aside());
      }
    };
  }

  /** Before any node starts. Entries then put steps off, as they do for thousands of grants. */
  public void shrinkAllowances() {
    hasSmallAllowances = true;
  }

  void prepare(LedgerState ledger) {
    if (hasSmallAllowances) {
      ledger.callAllowance().fitOnly(FEWEST_CALLS);
      ledger.changeAllowance().fitOnly(FEWEST_CHANGES);
      ledger.reviewAllowance().fitOnly(FEWEST_CHANGES);
    }
  }

  /** After an entry. */
  void noteAllowances(LedgerState ledger) {
    if (ledger.callAllowance().isSpentByAny()) {
      world.reached("an entry's allowance of calls was spent");
    }
    if (ledger.changeAllowance().isSpentByAny()) {
      world.reached("an entry's allowance of changes was spent");
    }
  }

  /** Whether any range has been given a time. */
  public boolean hasSeenUse() {
    return used;
  }

  /** In all ranges, after their newest steps. */
  public long openHolds() {
    return lineages.values().stream().mapToLong(lineage -> lineage.openHolds).sum();
  }

  /** Whether that key's range, after its newest step, awaits the end of its workspace's recount. */
  public boolean isFenced(Position key) {
    return lineages.values().stream()
        .filter(lineage -> !lineage.absorbed)
        .flatMap(lineage -> lineage.fenced.stream())
        .anyMatch(bounds -> bounds.contains(key));
  }

  void noteFences(String name, LedgerState ledger) {
    lineage(name).fenced =
        ledger.accounts().fenced().stream()
            .map(account -> Bounds.ofWorkspace(account.first()).intersect(ledger.bounds()))
            .toList();
  }

  void noteTime(long timeMs) {
    used |= timeMs != 0;
  }

  /** Whether no replica has taken that step. */
  boolean isNew(String lineage, int step) {
    return step == lineage(lineage).digests.size();
  }

  /** Returns whether this replica is the first to take the step. */
  boolean stepped(Machine host, String lineage, int step, int digest) {
    if (host.isFromATrial()) {
      return false;
    }
    List<Integer> digests = lineage(lineage).digests;
    if (step == digests.size() && lineage(lineage).absorbed) {
      throw new Violation(
          "agreement", host.name() + " goes on with " + lineage + " after its merge");
    } else if (step == digests.size()) {
      return digests.add(digest);
    }
    if (digests.get(step) != digest) {
      throw new Violation(
          "agreement",
          "%s differs from another replica at step %d of %s".formatted(host.name(), step, lineage));
    }
    return false;
  }

  /** Takes a range's budget after its newest step. */
  void account(Machine host, String name, List<Balance> balances, long openHolds) {
    Lineage lineage = lineage(name);
    lineage.openHolds = openHolds;
    if (!balances.equals(lineage.balances)) {
      world.trace(() -> host.name() + " holds " + balances);
      balances.forEach(this::notePeriod);
      if (conservation.replace(lineage.balances, balances)) {
        host.reached(FaultPoint.BUDGET_TRANSFER);
      }
      long roundsBefore = lineage.balances.stream().mapToLong(Balance::round).sum();
      if (balances.stream().mapToLong(Balance::round).sum() > roundsBefore) {
        host.reached(FaultPoint.GATHER_OR_SCATTER);
      }
      if (claimsPaid(balances) != claimsPaid(lineage.balances)) {
        host.reached(FaultPoint.VERDICT);
      }
      lineage.balances = balances;
    }
  }

  /** Its neighbour has taken in its image, which was of that many steps. */
  void absorbed(Machine host, String name, int steps) {
    if (steps != lineage(name).digests.size()) {
      throw new Violation("agreement", host.name() + " merged an old state of " + name);
    }
    lineage(name).absorbed = true;
    account(host, name, List.of(), 0);
  }

  void checkConservation() {
    conservation.check();
  }

  private static long claimsPaid(List<Balance> balances) {
    return balances.stream().mapToLong(Balance::claimsPaid).sum();
  }

  private void notePeriod(Balance balance) {
    String limit = balance.ledger().substring(0, balance.ledger().indexOf('#'));
    periods.add(
        balance.workspace(),
        limit,
        balance.spec(),
        new AuditedPeriod(balance.periodStartMs(), balance.periodEndMs()));
  }

  private Lineage lineage(String name) {
    return lineages.computeIfAbsent(name, _ -> new Lineage());
  }
}
