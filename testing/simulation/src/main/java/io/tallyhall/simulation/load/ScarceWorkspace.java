package io.tallyhall.simulation.load;

import static io.tallyhall.simulation.world.World.MILLI;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.World;
import java.util.Map;
import java.util.function.Consumer;

/** A workspace with one limit that is mostly held, so that its ranges decide by claims. */
public final class ScarceWorkspace {
  private static final String METER = "tokens";
  private static final long LIMIT = 10_000;
  private static final long MOST = 9_000;
  private static final long SMALL_HOLD = 100;
  private static final long LONG_TTL_MS = 20_000;

  public final String name;
  private final World world;
  private final SeededRandom random;
  private final Callers callers;
  private final Consumer<Key> follow;
  private long periodEndMs;
  private int keysMade;

  /** {@code follow} sees each key to its outcome afterwards. */
  ScarceWorkspace(String name, World world, Callers callers, Consumer<Key> follow) {
    this.name = name;
    this.world = world;
    this.random = world.newRandom();
    this.callers = callers;
    this.follow = follow;
  }

  /** Its first period ends that much later. */
  public void putLimit(long endsInMs) {
    periodEndMs = world.epochMillis() + endsInMs;
    var spec = new LimitSpec(METER, PeriodKind.MINUTE, "UTC", periodEndMs);
    callers.askUntilDecided(
        new Request.PutLimit(name, METER, spec, LIMIT, null, random.random().nextLong()), _ -> {});
  }

  /** Once it is split, no range has that much, so home gathers the budget. */
  public void holdMost() {
    reserve(MOST, LONG_TTL_MS, Amounts.NONE);
  }

  /**
   * Takes the whole limit. The holds end one after the other, each just after a commit or report
   * that is a little more, and so fits only if an earlier hold has expired unused.
   */
  public void overrunHolds(long withinMs) {
    long holds = random.between(20, 80);
    admit(Op.CHARGE, LIMIT - holds * SMALL_HOLD, 0, Amounts.NONE);
    for (long left = holds; left > 0; left--) {
      long ttlMs = random.between(800, withinMs);
      Key key = reserve(SMALL_HOLD, ttlMs, tokens(SMALL_HOLD + 1));
      boolean streams = random.chance(0.3);
      if (streams) {
        key.stream();
      }
      world.after(
          (ttlMs - random.between(10, 100)) * MILLI, streams ? key::reportAllItsWork : key::commit);
    }
  }

  /** More is asked for than is left, and only expiries make room, so each denial turns on them. */
  public void abandonHolds(long withinMs) {
    long amount = (LIMIT - MOST) / random.between(1, 10);
    for (long left = random.between(40, 120); left > 0; left--) {
      long ttlMs = random.between(100, 2_000);
      Request check = Request.Decide.check(name, tokens(amount));
      world.after(
          random.between(0, withinMs * MILLI),
          random.chance(0.8)
              ? () -> reserve(amount, ttlMs, Amounts.NONE)
              : () -> callers.call(check, _ -> {}));
    }
  }

  /** Small holds that fit, and reads of the first period. */
  public void reserveAndRead(long withinMs) {
    for (long left = random.between(20, 60); left > 0; left--) {
      world.after(random.between(0, withinMs * MILLI), () -> reserve(1, LONG_TTL_MS, Amounts.NONE));
      world.after(random.between(0, withinMs * MILLI), () -> callers.call(read(), _ -> {}));
    }
  }

  /** Small charges that fit, and reads of the first period. */
  public void chargeAndRead(long withinMs) {
    for (long left = random.between(20, 60); left > 0; left--) {
      world.after(random.between(0, withinMs * MILLI), () -> admit(Op.CHARGE, 1, 0, Amounts.NONE));
      world.after(random.between(0, withinMs * MILLI), () -> callers.call(read(), _ -> {}));
    }
  }

  /** As {@link #holdMost}, but leaves no hold that would keep the period from being final. */
  public void spendMost() {
    admit(Op.CHARGE, MOST, 0, Amounts.NONE);
  }

  public void audit() {
    callers.askUntilDecided(read(), _ -> {});
  }

  private Request read() {
    return new Request.ReadUsage(
        name, world.epochMillis() < periodEndMs ? null : Long.valueOf(periodEndMs - 1), true);
  }

  private Key reserve(long amount, long ttlMs, Amounts commit) {
    return admit(Op.RESERVE, amount, ttlMs, commit);
  }

  private Key admit(Op op, long amount, long ttlMs, Amounts commit) {
    var admission =
        new Request.Decide(
            op, name, "k" + ++keysMade, tokens(amount), ttlMs, false, world.epochMillis());
    Key key = new Key(callers, random, admission, commit);
    follow.accept(key);
    callers.askUntilDecided(admission, _ -> {});
    return key;
  }

  private static Amounts tokens(long amount) {
    return Amounts.of(Map.of(METER, amount));
  }
}
