package io.tallyhall.simulation.customers;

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
import java.util.List;
import java.util.function.Predicate;

/**
 * A workspace whose trial credit expires while it is spent, beside credit that lasts. Each answer's
 * {@code decided_at} says which of the two it could have.
 */
final class TrialCustomer {
  private static final String METER = PriceList.METER;
  private static final long SIZE = 100;

  /** More than all its charges, so that every range is given some ahead. */
  private static final long TRIAL = 1_000_000;

  private record Charge(long decidedAtMs, long amount) {}

  final String name;
  private final World world;
  private final SeededRandom random;
  private final Inquiry callers;
  private final long lasting;
  private final List<Charge> allowed = new ArrayList<>();
  private final List<Charge> denied = new ArrayList<>();
  private long expiresAtMs;
  private int keys;

  TrialCustomer(String name, World world, SeededRandom random, Inquiry callers) {
    this.name = name;
    this.world = world;
    this.random = random;
    this.callers = callers;
    lasting = random.scaleBetween(1, 2_000);
  }

  void putLimit() {
    var spec = LimitSpec.of(METER, PeriodKind.LIFETIME);
    callers.ask(
        new Request.PutLimit(name, METER, spec, SIZE, null, random.random().nextLong()),
        _ ->
            callers.ask(new Request.Grant(name, METER, "lasting", lasting, Answer.NEVER), _ -> {}));
  }

  /** A fault may delay the grant beyond its own expiry, and it is then refused. */
  void grantTrial(long lastsMs, Runnable then) {
    long untilMs = world.epochMillis() + lastsMs;
    callers.ask(
        new Request.Grant(name, METER, "trial", TRIAL, untilMs),
        answer -> {
          expiresAtMs = answer instanceof Answer.Granted ? untilMs : 0;
          then.run();
        });
  }

  void charge() {
    long amount = random.scaleBetween(1, 100);
    callers.askUndated(
        Request.Decide.charge(name, "k" + ++keys, Amounts.of(METER, amount)),
        answer -> {
          if (answer instanceof Answer.Denied denial) {
            denied.add(new Charge(denial.decidedAtMs(), amount));
          } else {
            allowed.add(new Charge(((Answer.Allowed) answer).decidedAtMs(), amount));
          }
        });
  }

  /** Once every call has its answer. */
  void check() {
    long before = spent(charge -> charge.decidedAtMs < expiresAtMs);
    long after = spent(charge -> charge.decidedAtMs >= expiresAtMs);
    long room = Math.max(0, SIZE - before) + lasting - after;
    if (before > SIZE && after > 0) {
      world.reached("credit expired while it was spent");
    }
    require(
        room >= 0,
        "%d were allowed before its trial ended at %d, and %d after, with %d of other credit: %s"
            .formatted(before, expiresAtMs, after, lasting, allowed));
    for (Charge denial : denied) {
      require(
          denial.decidedAtMs >= expiresAtMs && denial.amount > room,
          "%s was denied beside %d of room, and a trial until %d"
              .formatted(denial, room, expiresAtMs));
    }
    callers.ask(
        new Request.ListGrants(name, METER),
        answer ->
            require(
                ((Answer.Balances) answer)
                        .grants().stream()
                            .filter(it -> it.key().equals("lasting"))
                            .mapToLong(Answer.Balance::left)
                            .sum()
                    == Math.min(room, lasting),
                "%d of its lasting credit must be left, but it reads %s"
                    .formatted(Math.min(room, lasting), answer)));
  }

  private long spent(Predicate<Charge> counted) {
    return allowed.stream().filter(counted).mapToLong(Charge::amount).sum();
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new Violation("credit", name + ": " + problem);
    }
  }
}
