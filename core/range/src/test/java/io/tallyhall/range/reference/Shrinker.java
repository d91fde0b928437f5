package io.tallyhall.range.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Shortens a failing history until no step can be left out or made plainer. */
public final class Shrinker {
  private final Predicate<List<Step>> fails;
  private List<Step> steps;

  private Shrinker(List<Step> steps, Predicate<List<Step>> fails) {
    this.steps = steps;
    this.fails = fails;
  }

  public static List<Step> shrink(List<Step> history, Predicate<List<Step>> fails) {
    Shrinker shrinker = new Shrinker(history, fails);
    List<Step> before;
    do {
      before = shrinker.steps;
      shrinker.tryEachStep();
    } while (!shrinker.steps.equals(before));
    return before;
  }

  /** The first step makes the workspace, and so stays. */
  private void tryEachStep() {
    for (int length = steps.size() / 2; length > 0; length /= 2) {
      for (int from = steps.size() - length; from > 0; from -= length) {
        tryInPlaceOf(from, length, List.of());
      }
    }
    for (int i = 0; i < steps.size(); i++) {
      for (Step plainer : plainerSteps(steps.get(i)).toList()) {
        if (!plainer.equals(steps.get(i)) && tryInPlaceOf(i, 1, List.of(plainer))) {
          break;
        }
      }
    }
  }

  private boolean tryInPlaceOf(int from, int length, List<Step> others) {
    List<Step> tried = new ArrayList<>(steps);
    tried.subList(from, from + length).clear();
    tried.addAll(from, others);
    boolean stillFails = fails.test(tried);
    if (stillFails) {
      steps = tried;
    }
    return stillFails;
  }

  private static Stream<Step> plainerSteps(Step step) {
    return switch (step) {
      case Step.Wait it -> Stream.of(new Step.Wait(it.untilMs(), Step.Health.UP));
      case Step.Report it -> Stream.of(new Step.Report(it.key(), it.total(), 0, it.isFinal()));
      case Step.Put it -> plainerTerms(it.terms()).map(terms -> new Step.Put(terms, it.replace()));
      case Step.Change(List<Terms> plan, Long anchorMs, Long fromMs) when plan != null ->
          Stream.concat(
              Stream.of(new Step.Change(plan, null, fromMs), new Step.Change(plan, anchorMs, null)),
              plainerPlans(plan).map(other -> new Step.Change(other, anchorMs, fromMs)));
      default -> Stream.of();
    };
  }

  private static Stream<List<Terms>> plainerPlans(List<Terms> plan) {
    List<List<Terms>> plans = new ArrayList<>();
    for (Terms terms : plan) {
      plans.add(plan.stream().filter(it -> !it.equals(terms)).toList());
      plainerTerms(terms)
          .forEach(
              plainer ->
                  plans.add(plan.stream().map(it -> it.equals(terms) ? plainer : it).toList()));
    }
    return plans.stream().filter(it -> !it.isEmpty());
  }

  private static Stream<Terms> plainerTerms(Terms it) {
    return Stream.of(
        new Terms(
            it.name(), it.size(), it.hours(), false, it.rollover(), it.perSubject(), it.alerting()),
        it.with(new Alerting(it.alerting().at(), 0)),
        it.with(new Alerting(List.of(), it.alerting().below())),
        new Terms(it.name(), it.size(), it.hours(), it.soft(), 0, it.perSubject(), it.alerting()));
  }
}
