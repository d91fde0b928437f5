package io.tallyhall.simulation.customers;

import static io.tallyhall.simulation.world.World.MILLI;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * One operator, who edits and applies two plans one after the other, and remembers each version.
 */
final class PriceList {
  static final String METER = "tokens";
  static final String DEFAULT = "small";
  static final List<String> NAMES = List.of(DEFAULT, "large");

  private final World world;
  private final SeededRandom random;
  private final Inquiry callers;

  /** All that have been sent; one that is still unanswered has version 0. */
  private final List<Plan> editions = new ArrayList<>();

  private final Map<String, Long> acknowledged = new HashMap<>();
  private final Map<String, Long> applyAsked = new HashMap<>();
  private final Map<String, Long> applied = new HashMap<>();
  private boolean busy;

  PriceList(World world, SeededRandom random, Inquiry callers) {
    this.world = world;
    this.random = random;
    this.callers = callers;
  }

  /** By plan, the newest version that its sender has heard of. */
  Map<String, Long> acknowledged() {
    return Map.copyOf(acknowledged);
  }

  /** By plan, the newest version whose apply has been seen to end. */
  Map<String, Long> applied() {
    return Map.copyOf(applied);
  }

  boolean isIdle() {
    return !busy;
  }

  /** The sizes that a workspace may have by now, which got that version of the plan. */
  LongStream sizesFrom(String name, long version) {
    long newest = Math.max(version, applyAsked.getOrDefault(name, 0L));
    return editions.stream()
        .filter(
            plan ->
                plan.name().equals(name) && plan.version() >= version && plan.version() <= newest)
        .mapToLong(PriceList::sizeOf);
  }

  LongStream allSizes() {
    return editions.stream().mapToLong(PriceList::sizeOf);
  }

  boolean hasAPlanOf(Map<String, Long> sizes) {
    return editions.stream()
        .anyMatch(
            plan ->
                plan.limits().stream()
                    .collect(Collectors.toMap(PlanLimit::name, PlanLimit::size))
                    .equals(sizes));
  }

  /** A year outlasts every run, so all of a customer's usage lies in one period. */
  void put(String name, Runnable then) {
    long size = random.between(200, name.equals(DEFAULT) ? 1_000 : 4_000);
    Plan plan =
        Plan.of(
            name,
            new PlanLimit(METER, LimitSpec.of(METER, PeriodKind.YEAR), size),
            new PlanLimit(
                name + editions.size() % 2, LimitSpec.of(name, PeriodKind.YEAR), editions.size()));
    int index = editions.size();
    editions.add(plan);
    callers.ask(
        PlanChange.put(plan, name.equals(DEFAULT), random.random().nextLong()),
        answer -> {
          Plan stored = plan.withVersion(((PlanView) answer).plan().version());
          editions.set(index, stored);
          acknowledged.put(name, stored.version());
          then.run();
        });
  }

  void editAndPerhapsApply() {
    if (!busy) {
      busy = true;
      String name = random.pick(NAMES);
      put(name, random.chance(0.7) ? () -> apply(name) : () -> busy = false);
    }
  }

  private void apply(String name) {
    long version = requireNonNull(acknowledged.get(name));
    applyAsked.put(name, version);
    callers.ask(
        PlanChange.apply(name, random.random().nextLong()), answer -> awaitEnd((PlanView) answer));
  }

  private void awaitEnd(PlanView view) {
    String name = view.plan().name();
    if (view.applying()) {
      world.after(
          50 * MILLI,
          () -> callers.ask(new ReadPlans(name), answer -> awaitEnd((PlanView) answer)));
      return;
    }
    world.reached(view.skipped() == 0 ? "plan applied" : "plan applied to all but some");
    if (view.skipped() == 0) {
      applied.put(name, view.plan().version());
    }
    busy = false;
  }

  private static long sizeOf(Plan plan) {
    return requireNonNull(plan.limit(METER)).size();
  }
}
