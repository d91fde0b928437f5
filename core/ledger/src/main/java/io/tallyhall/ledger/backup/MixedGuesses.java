package io.tallyhall.ledger.backup;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.SoleLedger;
import io.tallyhall.ledger.limits.Limit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Walks among the guesses that lie between the extremes, in which each hold has an end and a size
 * of its own. It stays near those that fit the logs. Its steps are the same in every run.
 */
final class MixedGuesses {
  private static final int STEPS_A_HOLD = 24;
  private static final int MOST_STEPS = 96;

  /** Over all the steps, so a workspace with many calls gets fewer. */
  private static final int MOST_CALLS = 20_000;

  private final SplittableRandom random = new SplittableRandom(0);
  private final MergedBudgets budgets;
  private final List<Held> holds = new ArrayList<>();

  /** In order, the instants of all that an end may have come before or after. */
  private final long[] instantsMs;

  private final List<Long> shownSizes;
  private final int steps;

  private record Held(MergedBudget budget, Work work, long endsFromMs) {}

  MixedGuesses(MergedBudgets budgets, Trial likeliest, long endMs) {
    shownSizes = likeliest.unloggedHolds;
    this.budgets = budgets;
    List<Long> instants = new ArrayList<>(likeliest.ledger.passedDueMs());
    budgets.events().all().forEach(event -> instants.add(event.atMs));
    for (MergedBudget budget : budgets.periods().all()) {
      long lastMs = lastTurnOf(budget.name, likeliest.ledger);
      boolean mayBeReleased = sharesWithAnEndedPeriod(budget, endMs);
      for (Work work : budget.works()) {
        instants.add(work.timeMs());
        long fromMs = mayBeReleased && work.amount() == 0 ? work.timeMs() : work.endsFromMs();
        if (fromMs < Math.min(lastMs, work.endsByMs())) {
          holds.add(new Held(budget, work, fromMs));
        }
      }
    }
    instantsMs = instants.stream().mapToLong(ms -> ms).sorted().distinct().toArray();
    // Each event adds a span to a wallet, and so to the cost of a call.
    long cost = (1L + instants.size()) * (1 + budgets.events().all().size() / 16);
    steps = (int) Math.min(Math.min(MOST_STEPS, STEPS_A_HOLD * holds.size()), MOST_CALLS / cost);
  }

  /** Holds that begin after the last of a name's events can all end in any order. */
  private long lastTurnOf(String name, SoleLedger likeliest) {
    return Stream.concat(
            likeliest.passedDueMs().stream(),
            budgets.events().all().stream().filter(it -> it.isAbout(name)).map(it -> it.atMs))
        .reduce(0L, Math::max);
  }

  /** If so it matters whether a hold was released, which a log with readings need not say. */
  private boolean sharesWithAnEndedPeriod(MergedBudget budget, long endMs) {
    return !budgets.limitSet().limit(budget.limit).live()
        && budgets.periods().all().stream()
            .anyMatch(
                it ->
                    sharesItsSize(budget, it.limit)
                        && it.period.endMs() <= endMs
                        && it.hasLoggedWork());
  }

  private boolean sharesItsSize(MergedBudget budget, int limit) {
    Limit other = budgets.limitSet().limit(limit);
    return limit != budget.limit
        && other.name().equals(budget.name)
        && other.spec().sharesItsSizeWith(budgets.limitSet().limit(budget.limit).spec());
  }

  /** {@code faults} tries a guess, and says how often it contradicts the logs. */
  void walk(ToLongFunction<Guess> faults) {
    var reached = new IdentityHashMap<Work, Guess.OfHold>();
    long fewest = Long.MAX_VALUE;
    for (int step = 0; step < steps; step++) {
      var next = new IdentityHashMap<Work, Guess.OfHold>(reached);
      int surely = random.nextInt(holds.size());
      int odds = random.nextBoolean() ? 2 : holds.size();
      for (int i = 0; i < holds.size(); i++) {
        if (step == 0 || i == surely || random.nextInt(odds) == 0) {
          next.put(holds.get(i).work, draw(holds.get(i)));
        }
      }
      long found =
          faults.applyAsLong(new Guess(Guess.Changes.AS_LOGGED, Guess.Holds.LONG, false, next));
      if (found <= fewest) {
        fewest = found;
        reached = next;
      }
    }
  }

  private Guess.OfHold draw(Held hold) {
    Work work = hold.work;
    int first = Arrays.binarySearch(instantsMs, work.timeMs());
    // Early ends are the likelier, but some holds outlast everything.
    int later = instantsMs.length - first;
    int passed = random.nextInt(5) == 0 ? later - 1 : random.nextInt(1 + random.nextInt(later));
    long endMs = Math.clamp(instantsMs[first + passed] + 1, hold.endsFromMs, work.endsByMs());
    long most =
        (budgets.limitSet().limit(hold.budget.limit).size() + work.size()) >> random.nextInt(4);
    long size =
        switch (random.nextInt(shownSizes.isEmpty() ? 4 : 6)) {
          case 0 -> random.nextLong(work.size() + 1);
          case 1 -> work.size();
          case 2, 3 -> work.size() + 1 + random.nextLong(most + 1);
          default -> work.size() + shownSizes.get(random.nextInt(shownSizes.size()));
        };
    return new Guess.OfHold(endMs, Math.min(size, Rules.MAX_AMOUNT));
  }
}
