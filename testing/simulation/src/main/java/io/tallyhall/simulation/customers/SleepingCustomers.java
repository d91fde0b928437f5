package io.tallyhall.simulation.customers;

import static io.tallyhall.simulation.customers.SleepingCustomer.EVENTS_MS;
import static io.tallyhall.simulation.world.World.MILLI;

import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A few of {@link SleepingCustomer}, which share one outage. */
public final class SleepingCustomers {
  private static final int COUNT = 4;

  public final Inquiry callers;
  private final SeededRandom random;
  private final List<SleepingCustomer> customers;

  public SleepingCustomers(World world, SimulatedCluster cluster) {
    random = world.newRandom();
    callers = new Inquiry(world, cluster);
    String prefix = "sleeper" + random.between(0, 999) + "-";
    customers =
        IntStream.range(0, COUNT)
            .mapToObj(i -> new SleepingCustomer(prefix + i, world, random, callers))
            .toList();
  }

  /** Returns those to split. */
  public List<String> prepare(Consumer<String> await) {
    customers.forEach(SleepingCustomer::putPlans);
    await.accept("putting the sleepers on plans");
    return random.some(customers.stream().map(customer -> customer.name).toList(), 0.7);
  }

  /** Returns for how many nanoseconds the outage should last. */
  public long fallAsleep(Consumer<String> await) {
    customers.forEach(SleepingCustomer::fallAsleep);
    await.accept("beginning the sleepers' streams");
    return random.between(EVENTS_MS, 2 * EVENTS_MS) * MILLI;
  }

  public void audit(Consumer<String> await) {
    customers.forEach(SleepingCustomer::check);
    await.accept("reading the sleepers' bills");
  }
}
