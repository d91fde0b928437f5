package io.tallyhall.simulation.customers;

import static io.tallyhall.simulation.customers.PriceList.METER;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A workspace that is charged while several callers change it. The versions in their answers give
 * the order of its states, and each charge must agree with one that it can have met.
 */
final class Customer {
  /** A call, between two of the world's stamps. */
  private record Call<T>(long start, long end, T result) {}

  private record Charge(long amount, Answer answer) {}

  final String name;

  private final World world;
  private final SeededRandom random;
  private final Inquiry callers;
  private final PriceList plans;

  private final boolean movesItsAnchor;
  private final boolean leavesAndReturns;

  private final List<Call<WorkspaceView>> views = new ArrayList<>();

  /** Those from changes. A read may show a change before every range obeys it. */
  private final List<Call<WorkspaceView>> acknowledged = new ArrayList<>();

  private final List<Call<Charge>> charges = new ArrayList<>();
  private int keys;

  Customer(String name, World world, SeededRandom random, Inquiry callers, PriceList plans) {
    this.name = name;
    this.world = world;
    this.random = random;
    this.callers = callers;
    this.plans = plans;
    double kind = random.random().nextDouble();
    movesItsAnchor = kind < 0.7;
    leavesAndReturns = kind >= 0.4;
  }

  void charge() {
    charge(random.scaleBetween(1, 100));
  }

  void change() {
    WorkspaceEdit edit = WorkspaceEdit.NONE;
    if (random.chance(0.25)) {
      put(edit.suspending(random.chance(0.4)), null);
    } else if (leavesAndReturns && random.chance(0.2)) {
      ask(WorkspaceChange.delete(name, random.chance(0.5), random.random().nextLong()));
    } else {
      edit = edit.onPlan(random.pick(PriceList.NAMES));
      if (movesItsAnchor && random.chance(0.7)) {
        Instant anchor = Instant.parse("2029-12-0%dT00:00:00Z".formatted(random.between(1, 4)));
        edit = edit.anchoredAt(new WorkspaceEdit.Anchor(anchor.toEpochMilli(), "UTC"));
      }
      put(
          edit,
          random.chance(0.2) ? Long.valueOf(world.epochMillis() + random.between(0, 1_500)) : null);
    }
  }

  void read() {
    ask(new ReadWorkspace(name, true));
    callers.ask(
        new Request.ListLimits(name),
        answer -> {
          if (answer instanceof Answer.Limits(List<Answer.Limit> limits) && !limits.isEmpty()) {
            require(
                plans.hasAPlanOf(
                        limits.stream()
                            .collect(Collectors.toMap(Answer.Limit::name, Answer.Limit::size)))
                    && limits.stream().map(limit -> limit.spec().anchorMs()).distinct().count()
                        == 1,
                "it is on a mixture of plans: " + limits);
          }
        });
  }

  /** Leaves it active, with no change that waits. */
  void comeToRest() {
    put(WorkspaceEdit.NONE.onPlan("large").suspending(false), 0L);
  }

  /** At rest, each charge is billed once, and exactly the rest of the plan's size is left. */
  void readUsage() {
    long spent = spent(_ -> true);
    long size = plans.sizesFrom("large", requireNonNull(plans.acknowledged().get("large"))).sum();
    callers.ask(
        new Request.ReadUsage(name, null, true),
        answer -> {
          List<LimitUsage> rows =
              ((Answer.Usage) answer)
                  .limits().stream().filter(row -> row.meter().equals(METER)).toList();
          long left =
              rows.stream().filter(row -> !row.deleted()).mapToLong(LimitUsage::remaining).sum();
          require(
              rows.stream().mapToLong(LimitUsage::used).sum() == spent
                  && left == Math.max(0, size - spent),
              "%d of %d were allowed, but it reads %s".formatted(spent, size, rows));
        });
  }

  /** Once every call has its answer. */
  void check() {
    for (Call<WorkspaceView> one : views) {
      for (Call<WorkspaceView> other : views) {
        if (one.result.version() == other.result.version()
            ? !one.result.equals(other.result)
            : one.end < other.start && one.result.version() > other.result.version()) {
          require(false, "its versions are out of order: " + one + " and " + other);
        }
      }
    }
    charges.forEach(this::check);
  }

  private void check(Call<Charge> charge) {
    long first =
        acknowledged.stream()
            .filter(view -> view.end < charge.start)
            .mapToLong(view -> view.result.version())
            .max()
            .orElse(0);
    long last =
        views.stream()
            .filter(view -> view.start > charge.end)
            .mapToLong(view -> view.result.version())
            .min()
            .orElse(Long.MAX_VALUE);
    List<WorkspaceView> met =
        views.stream()
            .filter(
                view ->
                    view.result.version() == first
                        || (view.result.version() > first && view.result.version() <= last))
            .map(Call::result)
            .toList();
    LongSummaryStatistics sizes =
        (first == 0 ? plans.allSizes() : met.stream().flatMapToLong(this::sizesAfter))
            .summaryStatistics();
    boolean mayBeActive =
        first == 0 || met.stream().anyMatch(view -> !view.suspended() && !view.deleted());
    long amount = charge.result.amount;
    boolean agrees =
        switch (charge.result.answer) {
          case Answer.Allowed _ ->
              mayBeActive && spent(other -> other.end < charge.start) + amount <= sizes.getMax();
          case Answer.Denied denied when denied.suspended() ->
              met.stream().anyMatch(WorkspaceView::suspended);
          case Answer.Denied _ ->
              mayBeActive && spent(other -> other.start < charge.end) + amount > sizes.getMin();
          case Answer.Refused _, Answer.Closed _ ->
              Set.of(Status.NO_LIMIT, Status.VOIDED).contains(charge.result.answer.status())
                  && leavesAndReturns
                  && met.stream().anyMatch(view -> view.plan() == null);
          default -> false;
        };
    require(agrees, "%s agrees with none of %s, whose sizes are %s".formatted(charge, met, sizes));
  }

  /**
   * Applies, the default plan and a change that waited make states that no caller need have seen.
   */
  private LongStream sizesAfter(WorkspaceView view) {
    if (view.plan() == null) {
      return plans.allSizes();
    }
    LongStream own = plans.sizesFrom(view.plan(), view.planVersion());
    WorkspaceView.Pending pending = view.pending();
    return pending == null
        ? own
        : LongStream.concat(
            own, plans.sizesFrom(requireNonNull(pending.edit().plan()), pending.planVersion()));
  }

  private long spent(Predicate<Call<Charge>> counted) {
    return charges.stream()
        .filter(counted)
        .map(Call::result)
        .filter(charge -> charge.answer instanceof Answer.Allowed)
        .mapToLong(Charge::amount)
        .sum();
  }

  private void charge(long amount) {
    long start = world.stamp();
    callers.askUndated(
        Request.Decide.charge(name, "k" + ++keys, Amounts.of(METER, amount)),
        answer -> charges.add(new Call<>(start, world.stamp(), new Charge(amount, answer))));
  }

  private void put(WorkspaceEdit edit, @Nullable Long fromMs) {
    ask(
        new WorkspaceChange(
            name,
            new WorkspaceChange.Put(edit, fromMs),
            ChangeTerms.of(random.random().nextLong())));
  }

  private void ask(Request request) {
    long start = world.stamp();
    boolean putsAPlan =
        request instanceof WorkspaceChange(_, WorkspaceChange.Put put, _)
            && put.edit().plan() != null
            && put.fromMs() == null;
    Map<String, Long> oldest = putsAPlan ? plans.acknowledged() : plans.applied();
    callers.ask(
        request,
        answer -> {
          if (answer instanceof WorkspaceView view) {
            views.add(new Call<>(start, world.stamp(), view));
            if (request instanceof WorkspaceChange) {
              acknowledged.add(views.getLast());
            }
            require(
                view.plan() == null || view.planVersion() >= oldest.getOrDefault(view.plan(), 0L),
                "%s has an older plan than %s".formatted(view, oldest));
          } else {
            require(
                answer.status() == Status.NOT_FOUND
                    && !(request instanceof WorkspaceChange(_, WorkspaceChange.Put _, _)),
                request + " got " + answer);
          }
        });
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new Violation("plans", name + ": " + problem);
    }
  }
}
