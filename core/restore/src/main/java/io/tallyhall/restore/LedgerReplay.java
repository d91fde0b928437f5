package io.tallyhall.restore;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.SoleLedger;
import io.tallyhall.ledger.budget.Pool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes a workspace's logged calls and changes again on a ledger, once and in the likeliest order.
 * {@link Exactness} says whether another order could have ended otherwise.
 */
final class LedgerReplay {
  private record Open(Call call, Position key, int number) {}

  final SoleLedger ledger;

  /**
   * The holds of the images that no line ends and that have ended, and whether before their time.
   */
  final IdentityHashMap<Object, Boolean> endedHolds = new IdentityHashMap<>();

  /** How many grants it took back that the backup still had. */
  int takeBacks;

  private final MergedBudgets budgets;
  private final Doubts doubts;
  private final Queue<Call> coming = new ArrayDeque<>();
  private final NavigableSet<Open> open =
      new TreeSet<>(
          Comparator.comparingLong((Open it) -> it.call.endMs()).thenComparingInt(Open::number));
  private final Map<MergedBudget, Map<Object, Long>> fits = new HashMap<>();
  private int numbers;

  LedgerReplay(String workspace, MergedBudgets budgets, long endMs, Doubts doubts) {
    this.budgets = budgets;
    this.doubts = doubts;
    List<Event> events = budgets.events().all();
    long lastMs = events.stream().mapToLong(it -> it.atMs).reduce(endMs, Math::max);
    List<Call> earlier = new ArrayList<>();
    budgets.periods().all().stream()
        .flatMap(budget -> budget.works().stream().map(work -> Call.of(budget, work, lastMs)))
        .sorted(Comparator.comparingLong(call -> call.work().timeMs()))
        .forEach(call -> (call.work().timeMs() <= budgets.startMs() ? earlier : coming).add(call));
    var start = new MergedAccount(workspace, budgets, earlier, this::noteFit);
    ledger =
        new SoleLedger(
            start.account,
            budgets.formats().at(budgets.startMs()),
            budgets.startMs(),
            budgets.periods()::periodToOpen);
    for (Call call : start.holds) {
      keep(call, ledger.nameHold(call.budget().limit, call.work().timeMs(), call.size()));
    }

    for (Event event : events) {
      // Within one millisecond, changes come before work and refunds after it.
      runThrough(event.kind == Event.Kind.REFUNDS ? event.atMs : event.atMs - 1);
      ledger.advanceTo(event.atMs);
      check(event, event.action.makeOn(ledger));
    }
    runThrough(lastMs);
    // A hold that has ended on one limit has ended on all.
    open.stream()
        .filter(it -> endedHolds.containsKey(it.call.work().source()))
        .toList()
        .forEach(this::end);
    budgets.periods().readable().forEach(this::checkRoom);
    // The new cluster's zone rules may differ from those by which subjects' rows are counted.
    budgets.periods().readable().forEach(it -> ledger.open(it.limit, it.period.middleMs()));
  }

  /** How much of that line's or hold's {@code amount} fitted the period. */
  long fitOf(Object source, MergedBudget budget, long amount) {
    return budget.keepsWork()
        ? fits.getOrDefault(budget, Map.of()).getOrDefault(source, amount)
        : amount;
  }

  private void runThrough(long timeMs) {
    while (!coming.isEmpty() && coming.element().work().timeMs() <= timeMs) {
      advanceTo(coming.element().work().timeMs());
      admit(coming.remove());
    }
    advanceTo(timeMs);
  }

  private void advanceTo(long timeMs) {
    while (!open.isEmpty() && open.getFirst().call.endMs() <= timeMs) {
      ledger.advanceTo(open.getFirst().call.endMs());
      end(open.getFirst());
    }
    ledger.advanceTo(timeMs);
  }

  private void admit(Call call) {
    int limit = call.budget().limit;
    long timeMs = call.work().timeMs();
    if (!call.holds() || !ledger.admits(limit, timeMs)) {
      noteFit(call, ledger.record(limit, timeMs, call.amount()));
      return;
    }
    long size =
        call.budget().isSoft() ? call.size() : Math.min(ledger.free(limit, timeMs), call.size());
    if (call.work().kind() == Work.Kind.OPEN_HOLD
        && (size < call.size() || ledger.keyMs(limit, timeMs) != timeMs)) {
      // The restored hold would give back what it does not have.
      noteFit(call.endingAtOnce(), ledger.record(limit, timeMs, call.amount()));
    } else {
      keep(call.holding(size), ledger.hold(limit, timeMs, size));
    }
  }

  private void keep(Call call, Position key) {
    open.add(new Open(call, key, numbers++));
  }

  private void end(Open hold) {
    open.remove(hold);
    noteFit(hold.call, ledger.commit(hold.key, hold.call.amount()));
    ledger.advanceTo(0);
  }

  private void noteFit(Call call, long amount) {
    Work work = call.work();
    fits.computeIfAbsent(call.budget(), _ -> new IdentityHashMap<>())
        .merge(work.source(), Math.max(amount, call.fitted()), Long::sum);
    if (work.kind() == Work.Kind.OPEN_HOLD) {
      endedHolds.merge(work.source(), call.endMs() < work.endsFromMs(), Boolean::logicalOr);
    }
  }

  private void check(Event event, @Nullable Answer answer) {
    if (answer instanceof Answer.TakenBack taken && !taken.replayed()) {
      takeBacks++;
    } else if (answer instanceof Answer.Granted granted && granted.replayed()) {
      doubt(event, "another key for " + event.place + ", since an earlier grant has that one");
    } else if (answer instanceof Answer.Refused refused) {
      if (refused.status() != Status.NOT_FOUND) {
        doubts.leaveOut(event.place, refused.message());
      } else if (event.kind == Event.Kind.TAKES_BACK) {
        doubts.leaveOut(event.place, "the limit had no grant under this key; add its line");
      } else {
        doubts.leaveOut(event.place, "the grant met no limit; give its true time");
      }
    }
  }

  private void doubt(Event event, String missing) {
    doubts.add(event.name, event.fromMs, Doubts.FROM_THEN_ON, missing);
  }

  /** Work that the old cluster allowed had room, so a log that leaves it none lacks something. */
  private void checkRoom(MergedBudget budget) {
    long timeMs = budget.period.middleMs();
    // A period that was over, and that no line touches, is the backup's word.
    if ((budget.works().isEmpty() && budget.period.endMs() <= budgets.startMs())
        || !ledger.account().hasPeriod(budget.limit, timeMs)) {
      return;
    }
    long mustFit =
        budget.works().stream()
            .mapToLong(Work::fitted)
            .reduce(budget.counters().used(), MergedBudget::sum);
    Pool pool = ledger.account().peek(budget.limit, timeMs).pool();
    boolean hadRoom =
        budget.imagedUsed() <= budgets.poolAtTheStart(budget).cap()
            || budgets.events().cuts(budget);
    if (mustFit > Math.max(pool.capOncePaid(), hadRoom ? budget.standingIn(ledger).used() : 0)) {
      String missing = "a raise, grant or hold that gave room to the allowed work";
      doubts.add(budget.limit, budget.period, missing);
      if (ledger.account().wallets().haveCredit(budget.name)
          || budgets.homes().hasCredit(budget.name)) {
        // Credit carries the fault from an earlier period, and into later ones.
        doubts.add(budget.name, budgets.startMs(), Doubts.FROM_THEN_ON, missing);
      }
    }
  }
}
