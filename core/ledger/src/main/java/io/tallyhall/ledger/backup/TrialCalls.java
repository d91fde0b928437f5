package io.tallyhall.ledger.backup;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.SoleLedger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;

/** Makes a trial's calls on its ledger, and ends their holds. */
final class TrialCalls {
  private record Open(Call call, Position key, int number) {}

  private final SoleLedger ledger;
  private final Schedule schedule;
  private final ObjLongConsumer<Call> fitted;
  private final NavigableSet<Open> byEnd =
      new TreeSet<>(
          Comparator.comparing((Open it) -> it.call.end()).thenComparingInt(Open::number));

  /** By name, the holds whose end would give room back, the largest first. */
  private final Map<String, NavigableSet<Open>> sparing = new HashMap<>();

  /**
   * Between two events the order of calls changes no total. So long holds and the work that may be
   * overage wait for the next event, and get the room that the other work has left.
   */
  private final NavigableSet<Open> waiting = new TreeSet<>(Comparator.comparingInt(Open::number));

  private long waitingUntilMs = Answer.NEVER;
  private final Map<MergedBudget, Long> mustFit = new LinkedHashMap<>();

  /** By name, the instants of work that is known to have fitted and found too low a limit. */
  final Map<String, NavigableSet<Long>> crowded = new HashMap<>();

  private int numbers;

  TrialCalls(SoleLedger ledger, Schedule schedule, ObjLongConsumer<Call> fitted) {
    this.ledger = ledger;
    this.schedule = schedule;
    this.fitted = fitted;
  }

  /** For a hold that the account counts already. */
  void resume(Call call) {
    keep(call, ledger.nameHold(call.budget().limit, call.work().timeMs(), call.size()));
  }

  void begin(Call call) {
    boolean isSure = call.fitted() == call.amount() && call.spare() <= 0;
    if (isSure || schedule.guess.holds().areBrief()) {
      admit(call, 0);
      return;
    }
    Open put = new Open(call, Position.MIN, numbers++);
    waiting.add(put);
    waitingUntilMs = Math.min(waitingUntilMs, call.budget().period.endMs());
    if (call.holds()) {
      byEnd.add(put);
    }
  }

  /** Ends the holds and applies the due events that come before that turn. */
  void advanceTo(Turn turn) {
    while (!byEnd.isEmpty() && !turn.isBefore(byEnd.getFirst().call.end())) {
      Call ending = byEnd.getFirst().call;
      passTo(ending.end().timeMs());
      if (ending.spare() < 0 && !ledger.admits(ending.budget().limit, ending.work().timeMs())) {
        // Its overrun competes with the work of a later period.
        admitWaiting();
      }
      if (!byEnd.isEmpty() && !turn.isBefore(byEnd.getFirst().call.end())) {
        end(byEnd.getFirst());
      }
    }
    passTo(turn.timeMs());
  }

  private void passTo(long timeMs) {
    if (!waiting.isEmpty() && Math.min(waitingUntilMs, ledger.dueAtMs()) <= timeMs) {
      admitWaiting();
    }
    ledger.advanceTo(timeMs);
  }

  /** Before an event. */
  void admitWaiting() {
    List<Call> calls = waiting.stream().map(Open::call).toList();
    waiting.forEach(byEnd::remove);
    waiting.clear();
    waitingUntilMs = Answer.NEVER;
    Map<MergedBudget, Long> promised = new HashMap<>();
    calls.forEach(call -> promised.merge(call.budget(), call.leastSize(), MergedBudget::sum));
    calls.stream()
        .sorted(
            Comparator.comparing((Call it) -> !it.holds())
                .thenComparingLong(it -> it.work().hasUnknownSize() ? Math.max(0, it.spare()) : 0))
        .forEach(call -> admit(call, promised.merge(call.budget(), -call.leastSize(), Long::sum)));
  }

  /** It leaves room for what is {@code promised} to other holds. */
  private void admit(Call call, long promised) {
    int limit = call.budget().limit;
    long timeMs = call.work().timeMs();
    if (!call.holds() || !ledger.admits(limit, timeMs)) {
      noteEnd(call, ledger.record(limit, timeMs, call.amount()));
      return;
    }
    makeRoom(call.budget(), () -> ledger.free(limit, timeMs) < call.leastSize());
    long free =
        call.budget().isSoft()
            ? Math.max(call.work().size(), ledger.standing(limit, timeMs).limit())
            : ledger.free(limit, timeMs);
    long size = Math.min(free, Math.clamp(free - promised, call.leastSize(), call.size()));
    if (call.work().kind() == Work.Kind.OPEN_HOLD
        && (size < call.size() || ledger.keyMs(limit, timeMs) != timeMs)) {
      // The restored hold would give back what it does not have.
      noteEnd(call.endingAtOnce(), ledger.record(limit, timeMs, call.amount()));
    } else if (size > 0 || call.amount() > 0 || call.work().isImagedHold()) {
      keep(call.holding(size), ledger.hold(limit, timeMs, size));
    }
  }

  /** For a hold that is in the ledger. */
  void keep(Call call, Position key) {
    Open hold = new Open(call, key, numbers++);
    byEnd.add(hold);
    if (call.spare() > 0 && call.work().kind() != Work.Kind.OPEN_HOLD) {
      sparingOf(call.budget()).add(hold);
    }
  }

  private void end(Open hold) {
    Call call = hold.call;
    byEnd.remove(hold);
    if (waiting.remove(hold)) {
      noteEnd(call, ledger.record(call.budget().limit, call.work().timeMs(), call.amount()));
      return;
    }
    sparingOf(call.budget()).remove(hold);
    long fits = ledger.commit(hold.key, call.amount());
    ledger.advanceTo(0);
    if (fits < call.fitted()) {
      schedule.noteUncovered(call.work(), call.fitted() - fits);
    }
    noteEnd(call, fits);
  }

  /** Ends every part of those holds of the images. */
  void endAllOf(Set<Object> sources) {
    byEnd.stream()
        .filter(it -> sources.contains(it.call.work().source()))
        .toList()
        .forEach(this::end);
  }

  private void noteEnd(Call call, long fits) {
    fitted.accept(call, fits);
    if (call.fitted() > 0) {
      MergedBudget budget = call.budget();
      long least = noteFitted(call);
      makeRoom(budget, () -> budget.standingIn(ledger).used() < least);
      if (budget.standingIn(ledger).limit() < least) {
        crowded.computeIfAbsent(budget.name, _ -> new TreeSet<>()).add(call.work().timeMs());
      }
    }
  }

  /** Returns all that is known to have fitted its period so far. */
  long noteFitted(Call call) {
    mustFit.putIfAbsent(call.budget(), call.budget().counters().used());
    return mustFit.merge(call.budget(), call.fitted(), MergedBudget::sum);
  }

  long mustFit(MergedBudget budget) {
    return mustFit.getOrDefault(budget, budget.counters().used());
  }

  /** The old cluster had the room, so holds that are in its way had ended. */
  void makeRoom(MergedBudget budget, BooleanSupplier lacksRoom) {
    NavigableSet<Open> holds = sparingOf(budget);
    while (!holds.isEmpty() && lacksRoom.getAsBoolean()) {
      end(holds.getFirst());
    }
  }

  private NavigableSet<Open> sparingOf(MergedBudget budget) {
    return sparing.computeIfAbsent(
        budget.name,
        _ ->
            new TreeSet<>(
                Comparator.comparingLong((Open it) -> -it.call.spare())
                    .thenComparingInt(Open::number)));
  }
}
