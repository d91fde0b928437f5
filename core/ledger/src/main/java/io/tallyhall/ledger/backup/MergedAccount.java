package io.tallyhall.ledger.backup;

import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.Pool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * One unsplit account as of home's last image. Budget moved between the holders' instants, so only
 * their usage and open holds are trusted, and what is free is worked out from those.
 */
final class MergedAccount {
  final Account account;

  /** The calls that are open then, each with what it holds. */
  final List<Call> holds = new ArrayList<>();

  private final Guess guess;
  private final ObjLongConsumer<Call> fitted;

  /**
   * @param earlier the calls that were admitted by then
   * @param fitted is told how much fitted of each that has ended
   */
  MergedAccount(
      String workspace,
      MergedBudgets budgets,
      List<Call> earlier,
      Guess guess,
      ObjLongConsumer<Call> fitted) {
    this.guess = guess;
    this.fitted = fitted;
    Position home = Position.home(workspace);
    account = new Account(workspace, home, HolderName.of(home, 0), false);
    account.adopt(budgets.limitsAtTheStart());
    account.settle(account.roomVersion());
    account.setAlerts(budgets.homes().alerts());
    Map<MergedBudget, List<Call>> byBudget =
        earlier.stream().collect(Collectors.groupingBy(Call::budget));
    for (MergedBudget budget : budgets.periods().all()) {
      if (budget.isImaged || byBudget.containsKey(budget)) {
        add(
            budget,
            budgets.poolAtTheStart(budget),
            byBudget.getOrDefault(budget, List.of()),
            budgets.startMs());
      }
    }
  }

  /** The room goes first to what surely had it. */
  private void add(MergedBudget budget, Pool imaged, List<Call> calls, long startMs) {
    BudgetCounters counted = budget.counters();
    long used = counted.used();
    long work = MergedBudget.sum(used, counted.overage());
    List<Call> open = new ArrayList<>();
    List<Call> done = new ArrayList<>();
    calls.forEach(call -> (call.holds() ? open : done).add(call));
    long surelyUsed =
        used + sumOf(done, it -> it.work().kind() == Work.Kind.UNDATED_USAGE ? it.fitted() : 0);
    long cap = Math.max(imaged.cap(), surelyUsed);
    used = Math.min(cap, used + sumOf(done, Call::fitted));
    long held = hold(open, budget.isSoft() ? Rules.MAX_AMOUNT : cap - used);
    long room = cap - used - (budget.isSoft() ? 0 : held);
    long unclaimed = room - counted.overage();
    for (Call call : done) {
      long more = Math.clamp(unclaimed, 0, call.amount() - call.fitted());
      unclaimed -= more;
      fitted.accept(call, budget.isSoft() ? call.amount() : call.fitted() + more);
      work = MergedBudget.sum(work, call.amount());
    }
    // Nothing may be free beside overage or a cut.
    long owed = imaged.owed() + cap - imaged.cap();
    long fallen = Math.min(room, owed);
    long paid = Math.min(room - fallen, work - used);
    account.restore(
        budget.limit,
        budget.period,
        new Pool(
            imaged.size(),
            cap - fallen,
            owed - fallen,
            0,
            true,
            imaged.grants(),
            imaged.adjustments()),
        new BudgetCounters(
            room - fallen - paid,
            used + paid,
            held,
            open.size(),
            work - used - paid,
            counted.refunded()),
        startMs);
  }

  /**
   * A hold may have been released after its image, and its budget spent before a later one.
   * Counting both would raise the limit, so such a hold ends at once. Returns what they all hold.
   */
  private long hold(List<Call> open, long room) {
    long left = room;
    long promised = sumOf(open, Call::leastSize);
    open.sort(
        Comparator.comparing((Call it) -> it.work().kind() != Work.Kind.OPEN_HOLD)
            .thenComparing(
                it ->
                    it.amount() == 0
                        && (guess.holds() == Guess.Holds.BRIEF || !it.work().isImagedHold())));
    for (Call call : open) {
      promised -= call.leastSize();
      long size = Math.min(left, Math.clamp(left - promised, call.leastSize(), call.size()));
      if (size < call.size() && call.work().kind() == Work.Kind.OPEN_HOLD) {
        holds.add(new Call(call.budget(), call.work(), call.amount(), 0, 0, call.start()));
      } else {
        holds.add(call.holding(size));
        left -= size;
      }
    }
    return room - left;
  }

  private static long sumOf(List<Call> calls, ToLongFunction<Call> part) {
    return calls.stream().mapToLong(part).reduce(0, MergedBudget::sum);
  }
}
