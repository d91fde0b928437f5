package io.tallyhall.simulation.customers;

import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A workspace whose period ends while it is granted credit and spends it. Either grants are taken
 * back or holds are opened, since only then can every unit be accounted for.
 */
final class CreditCustomer {
  private static final String METER = PriceList.METER;
  private static final long SIZE = 100;
  private static final long MINUTE_MS = 60_000;
  private static final long TTL_MS = 600_000;

  /** An amount that took effect between two of the world's stamps, in the period of that number. */
  private record Flow(long start, long end, long amount, long period) {}

  final String name;

  private final World world;
  private final SeededRandom random;
  private final Inquiry callers;
  private final boolean takesBack;
  private final List<String> grantKeys = new ArrayList<>();
  private final List<Flow> granted = new ArrayList<>();
  private final Map<String, Flow> takenBack = new HashMap<>();
  private final List<Flow> charged = new ArrayList<>();
  private final List<Flow> held = new ArrayList<>();
  private final List<Flow> denied = new ArrayList<>();
  private long anchorMs;
  private int keys;

  CreditCustomer(String name, World world, SeededRandom random, Inquiry callers) {
    this.name = name;
    this.world = world;
    this.random = random;
    this.callers = callers;
    takesBack = random.chance(0.5);
  }

  void putLimit(long endsInMs) {
    anchorMs = world.epochMillis() + endsInMs;
    var spec = new LimitSpec(METER, PeriodKind.MINUTE, "UTC", anchorMs);
    callers.ask(
        new Request.PutLimit(name, METER, spec, SIZE, null, random.random().nextLong()),
        _ -> grant());
  }

  void grant() {
    var grant = new Request.Grant(name, METER, "g" + ++keys, random.between(1, 500), Answer.NEVER);
    ask(
        grant,
        (start, answer) -> {
          granted.add(flow(start, ((Answer.Granted) answer).amount(), 0));
          grantKeys.add(grant.key());
        });
  }

  void charge() {
    long amount = random.scaleBetween(1, 200);
    admit(
        Request.Decide.charge(name, "k" + ++keys, Amounts.of(METER, amount)),
        (start, allowed) -> charged.add(flow(start, amount, allowed.decidedAtMs())));
  }

  void takeBackOrHold() {
    if (!takesBack) {
      hold(random.between(50, 400));
    } else if (!grantKeys.isEmpty()) {
      String key = random.pick(grantKeys);
      ask(
          new Request.TakeBack(name, METER, key),
          (start, answer) ->
              takenBack.merge(
                  key,
                  flow(start, ((Answer.TakenBack) answer).amount(), 0),
                  (one, other) -> {
                    require(
                        one.amount == other.amount,
                        "two answers took back " + one + " and " + other);
                    return one.start < other.start ? one : other;
                  }));
    }
  }

  boolean hasNoHolds() {
    return held.stream().allMatch(hold -> hold.end != Long.MAX_VALUE);
  }

  /** Once every call has its answer. */
  void check() {
    for (Flow denial : denied) {
      List<Flow> taken =
          Stream.concat(charged.stream(), held.stream().filter(hold -> hold.end > denial.start))
              .filter(flow -> flow.start < denial.end)
              .toList();
      long credit =
          sum(granted.stream().filter(grant -> grant.end < denial.start))
              - sum(takenBack.values().stream().filter(back -> back.start < denial.end));
      require(
          beyondTheSize(Stream.concat(taken.stream(), Stream.of(denial))) > credit,
          denial + " was denied beside " + credit + " of credit and " + taken);
    }
    long left =
        sum(granted.stream()) - sum(takenBack.values().stream()) - beyondTheSize(charged.stream());
    callers.ask(
        new Request.ListGrants(name, METER),
        answer ->
            require(
                ((Answer.Balances) answer).grants().stream().mapToLong(Answer.Balance::left).sum()
                    == left,
                "%d of credit must be left, but it reads %s".formatted(left, answer)));
  }

  private void hold(long amount) {
    String key = "h" + ++keys;
    admit(
        Request.Decide.reserve(name, key, Amounts.of(METER, amount), TTL_MS),
        (start, allowed) -> {
          int index = held.size();
          held.add(new Flow(start, Long.MAX_VALUE, amount, periodOf(allowed.decidedAtMs())));
          world.after(
              random.between(0, 2 * SECOND),
              () ->
                  ask(
                      Request.Decide.release(name, key),
                      (_, _) -> held.set(index, flow(start, amount, allowed.decidedAtMs()))));
        });
  }

  private void admit(Request.Decide request, BiConsumer<Long, Answer.Allowed> allowed) {
    ask(
        request,
        (start, answer) -> {
          if (answer instanceof Answer.Denied denial) {
            denied.add(flow(start, request.amounts().get(METER), denial.decidedAtMs()));
          } else {
            allowed.accept(start, (Answer.Allowed) answer);
          }
        });
  }

  private void ask(Request request, BiConsumer<Long, Answer> done) {
    long start = world.stamp();
    callers.askUndated(request, answer -> done.accept(start, answer));
  }

  private Flow flow(long start, long amount, long decidedAtMs) {
    return new Flow(start, world.stamp(), amount, periodOf(decidedAtMs));
  }

  private long periodOf(long timeMs) {
    return Math.floorDiv(timeMs - anchorMs, MINUTE_MS);
  }

  private static long beyondTheSize(Stream<Flow> flows) {
    return flows
        .collect(Collectors.groupingBy(Flow::period, Collectors.summingLong(Flow::amount)))
        .values()
        .stream()
        .mapToLong(used -> Math.max(0, used - SIZE))
        .sum();
  }

  private static long sum(Stream<Flow> flows) {
    return flows.mapToLong(Flow::amount).sum();
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new Violation("credit", name + ": " + problem);
    }
  }
}
