package io.tallyhall.restore;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.budget.WholeAccount;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.wallet.Restatement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  private final WholeAccount whole;
  private final MergedBudgets budgets;
  private final ObjLongConsumer<Call> fitted;

  /**
   * @param earlier the calls that were admitted by then
   * @param fitted is told how much fitted of each that has ended
   */
  MergedAccount(
      String workspace, MergedBudgets budgets, List<Call> earlier, ObjLongConsumer<Call> fitted) {

    this.fitted = fitted;
    this.budgets = budgets;
    whole = new WholeAccount(workspace, budgets.limitsAtTheStart(), budgets.homes().withCredit());
    whole.keep(budgets.lags());
    Map<MergedBudget, List<Call>> byBudget =
        earlier.stream().collect(Collectors.groupingBy(Call::budget));
    for (MergedBudget budget : budgets.periods().all()) {
      List<Call> calls = byBudget.getOrDefault(budget, List.of());
      Restatement wallet = whole.walletOf(budget.limit, budget.period);
      if (wallet != null) {
        add(budget, budgets.poolAtTheStart(budget).size(), wallet, calls);
      } else if (budget.isImaged || !calls.isEmpty()) {
        add(budget, budgets.poolAtTheStart(budget), calls);
      }
    }
    account = whole.finish(budgets.startMs());
  }

  /** The room goes first to what surely had it. */
  private void add(MergedBudget budget, Pool imaged, List<Call> calls) {
    List<Call> done = calls.stream().filter(call -> !call.holds()).toList();
    long used = budget.counters().used();
    long surelyUsed =
        used + sumOf(done, it -> it.work().kind() == Work.Kind.UNDATED_USAGE ? it.fitted() : 0);
    // A recount makes overage of what does not fit.
    long cap = budgets.awaitsARecount() ? imaged.cap() : Math.max(imaged.cap(), surelyUsed);
    used = Math.min(cap, used + sumOf(done, Call::fitted));
    List<Call> open =
        hold(
            calls.stream().filter(Call::holds).toList(),
            budget.isSoft() ? Rules.MAX_AMOUNT : cap - used);
    long held = sumOf(open, Call::size);
    long room = cap - used - (budget.isSoft() ? 0 : held);
    long work = end(budget, done, room);
    // Nothing may be free beside overage or a cut.
    long owed = imaged.owed() + cap - imaged.cap();
    long fallen = Math.min(room, owed);
    long paid = Math.min(room - fallen, work - used);
    whole.add(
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
            budget.counters().refunded()));
  }

  private void add(MergedBudget budget, long size, Restatement wallet, List<Call> calls) {
    var period = new CounterKey(budget.limit, budget.period.endMs());
    List<Call> done = new ArrayList<>();
    List<Call> ofOpenSpan = new ArrayList<>();
    Map<Restatement.Closed, List<Call>> ofClosedSpans = new LinkedHashMap<>();
    for (Call call : calls) {
      Restatement.Closed span = wallet.closedSpanOf(period, call.work().timeMs());
      if (span == null) {
        (call.holds() ? ofOpenSpan : done).add(call);
      } else if (call.work().kind() == Work.Kind.AT_ONCE) {
        done.add(call);
      } else {
        ofClosedSpans.computeIfAbsent(span, _ -> new ArrayList<>()).add(call);
      }
    }
    List<Call> open = new ArrayList<>();
    ofClosedSpans.forEach(
        (span, some) -> open.addAll(hold(stillOpen(span, some, done), span.held())));
    long room = wallet.roomForHolds(period, budget.counters().used() + sumOf(done, Call::fitted));
    List<Call> newest = hold(ofOpenSpan, budget.isSoft() ? Rules.MAX_AMOUNT : room);
    open.addAll(newest);
    long work = end(budget, done, room - sumOf(newest, Call::size));
    Refunded refunded = budget.counters().refunded();
    wallet.restate(
        period,
        work,
        refunded.room(),
        open.stream().map(it -> new Restatement.Held(it.work().timeMs(), it.size())).toList());
    long held = sumOf(open, Call::size);
    whole.add(
        budget.limit,
        budget.period,
        new Pool(size, budget.isSoft() ? 0 : held, 0, 0, false, Map.of()),
        new BudgetCounters(0, 0, held, open.size(), work, refunded));
  }

  /** The wallet knows how many of a closed span's holds are open, but not which. */
  private List<Call> stillOpen(Restatement.Closed span, List<Call> calls, List<Call> done) {

    List<Work> likeliest =
        calls.stream()
            .map(Call::work)
            .filter(work -> work.hasUnknownSize() || work.size() <= span.held())
            .sorted(
                Comparator.comparingLong(this::msSinceItEnded)
                    .thenComparing(it -> it.kind() != Work.Kind.OPEN_HOLD)
                    .thenComparing(it -> !it.isImagedHold())
                    .thenComparingLong(it -> -it.timeMs()))
            .toList();
    Set<Work> open = new HashSet<>(nearestTo(span, likeliest));
    for (Call call : calls) {
      if (!open.contains(call.work())) {
        done.add(call.endingAtOnce());
      }
    }
    return calls.stream().filter(call -> open.contains(call.work())).toList();
  }

  /** As many as the span has open. Each other takes a place if that brings their sum nearer. */
  private List<Work> nearestTo(Restatement.Closed span, List<Work> likeliest) {
    List<Work> open = new ArrayList<>(likeliest.stream().limit(span.holds()).toList());
    long lacking = span.held() - open.stream().mapToLong(Work::size).sum();
    for (Work other : likeliest.subList(open.size(), likeliest.size())) {
      int place = -1;
      long least = lacking;
      for (int i = 0; i < open.size(); i++) {
        long then = lacking + open.get(i).size() - other.size();
        boolean stays =
            open.get(i).kind() == Work.Kind.OPEN_HOLD && !budgets.hasEnded(open.get(i).source());
        if (Math.abs(then) < Math.abs(least) && !stays) {
          place = i;
          least = then;
        }
      }
      if (place >= 0) {
        open.set(place, other);
        lacking = least;
      }
    }
    return open;
  }

  /** Returns all the period's work. {@code room} is what the sure part of it leaves. */
  private long end(MergedBudget budget, List<Call> done, long room) {
    BudgetCounters counted = budget.counters();
    long unclaimed = room - counted.overage();
    for (Call call : done) {
      long more = Math.clamp(unclaimed, 0, call.amount() - call.fitted());
      unclaimed -= more;
      fitted.accept(call, budget.isSoft() ? call.amount() : call.fitted() + more);
    }
    return counted.used() + MergedBudget.unpaidSum(counted.overage(), sumOf(done, Call::amount));
  }

  /**
   * A hold may have been released after its image, and its budget spent before a later one.
   * Counting both would raise the limit, so such a hold ends at once. Those that are known to have
   * ended go first.
   */
  private List<Call> hold(List<Call> wanted, long room) {
    List<Call> open = new ArrayList<>(wanted);
    open.sort(
        Comparator.comparingLong((Call it) -> msSinceItEnded(it.work()))
            .thenComparing(it -> it.work().kind() != Work.Kind.OPEN_HOLD)
            .thenComparing(it -> it.amount() == 0));
    long left = room;
    long promised = sumOf(open, Call::leastSize);
    for (int i = 0; i < open.size(); i++) {
      Call call = open.get(i);
      promised -= call.leastSize();
      long size = Math.min(left, Math.clamp(left - promised, call.leastSize(), call.size()));
      boolean hasEnded = size < call.size() && call.work().kind() == Work.Kind.OPEN_HOLD;
      open.set(i, hasEnded ? call.endingAtOnce() : call.holding(size));
      left -= open.get(i).size();
    }
    holds.addAll(open);
    return open;
  }

  /** 0 unless a hold of the images has expired by home's last one, or a later image lacks it. */
  private long msSinceItEnded(Work work) {
    long least = budgets.hasEnded(work.source()) ? 1 : 0;
    return work.kind() == Work.Kind.OPEN_HOLD
        ? Math.max(least, budgets.startMs() - work.endsByMs())
        : 0;
  }

  private static long sumOf(List<Call> calls, ToLongFunction<Call> part) {
    return calls.stream().mapToLong(part).reduce(0, MergedBudget::sum);
  }
}
