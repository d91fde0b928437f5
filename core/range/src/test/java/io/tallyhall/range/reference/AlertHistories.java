package io.tallyhall.range.reference;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Gives the limits of a random history alerts, which most PUTs keep and some change. */
public final class AlertHistories {
  private final SplittableRandom random;
  private final int belowTimes;
  private final Map<String, Alerting> last = new HashMap<>();

  private AlertHistories(long seed, int belowTimes) {
    this.belowTimes = belowTimes;
    random = new SplittableRandom(~seed);
  }

  /** Each {@code alert_below} is multiplied by {@code belowTimes}. */
  public static List<Step> of(long seed, Set<Ingredient> allowed, int belowTimes) {
    return Histories.of(seed, allowed).stream()
        .map(new AlertHistories(seed, belowTimes)::withAlerts)
        .toList();
  }

  private Step withAlerts(Step step) {
    return switch (step) {
      case Step.Put it -> new Step.Put(withAlerts(it.terms()), it.replace());
      case Step.Change(List<Terms> plan, Long anchorMs, Long fromMs) when plan != null ->
          new Step.Change(plan.stream().map(this::withAlerts).toList(), anchorMs, fromMs);
      default -> step;
    };
  }

  private Terms withAlerts(Terms terms) {
    if (!last.containsKey(terms.name()) || random.nextInt(4) == 0) {
      List<Integer> at = Stream.of(30, 80, 100, 150).filter(_ -> random.nextInt(3) > 0).toList();
      long below =
          terms.perSubject() ? 0 : List.of(0L, 50L, 200L, 400L).get(random.nextInt(4)) * belowTimes;
      last.put(terms.name(), new Alerting(at, below));
    }
    return terms.with(last.get(terms.name()));
  }
}
