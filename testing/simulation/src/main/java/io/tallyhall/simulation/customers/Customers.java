package io.tallyhall.simulation.customers;

import static io.tallyhall.simulation.world.World.MILLI;

import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Workspaces that get plans, change them, and are suspended and deleted, all while being charged.
 */
public final class Customers {
  private static final int COUNT = 3;

  private final World world;
  private final SeededRandom random;
  private final Inquiry callers;
  private final PriceList plans;
  private final List<Customer> customers;
  private final CreditCustomer prepaid;
  private final TrialCustomer trial;
  private final AlertCustomer alerted;
  private final SavingCustomer saver;
  private final StreamingCustomer streamer;
  private int unstarted;
  private boolean awaitsAlerts;

  public Customers(World world, SimulatedCluster cluster) {
    this.world = world;
    random = world.newRandom();
    callers = new Inquiry(world, cluster);
    plans = new PriceList(world, random, callers);
    prepaid = new CreditCustomer("prepaid" + random.between(0, 999), world, random, callers);
    trial = new TrialCustomer("trial" + random.between(0, 999), world, random, callers);
    alerted =
        new AlertCustomer(
            "alerted" + random.between(0, 999), world, random, callers, cluster.alerts);
    saver = new SavingCustomer("saver" + random.between(0, 999), world, random, callers);
    streamer = new StreamingCustomer("streamer" + random.between(0, 999), world, random, callers);
    customers =
        IntStream.range(0, COUNT)
            .mapToObj(
                i ->
                    new Customer(
                        "customer" + random.between(i * 1_000L, i * 1_000L + 999),
                        world,
                        random,
                        callers,
                        plans))
            .toList();
  }

  /** Those to split; some of them have no limit yet. */
  public List<String> prepare(Consumer<String> await) {
    PriceList.NAMES.forEach(name -> plans.put(name, () -> {}));
    await.accept("putting plans");
    random.some(customers, 0.5).forEach(Customer::charge);
    await.accept("giving the default plan");
    prepaid.putLimit(random.between(1_500, 4_000));
    trial.putLimit();
    saver.putLimit(random.between(1_500, 4_000));
    streamer.putLimit(random.between(1_500, 4_000));
    alerted.putLimits(random.between(2_500, 6_000));
    await.accept("granting credit");
    return random.some(
        Stream.concat(
                customers.stream().map(customer -> customer.name),
                Stream.of(prepaid.name, trial.name, saver.name, streamer.name, alerted.name))
            .toList(),
        0.7);
  }

  public void start(long durationNanos) {
    spread(random.between(0, 4), durationNanos, plans::editAndPerhapsApply);
    spread(random.between(10, 80), durationNanos, prepaid::charge);
    spread(random.between(1, 8), durationNanos, prepaid::grant);
    spread(random.between(1, 6), durationNanos, prepaid::takeBackOrHold);
    spread(random.between(5, 40), durationNanos, saver::charge);
    spread(random.between(0, 8), durationNanos, saver::hold);
    spread(random.between(0, 30), durationNanos, streamer::charge);
    spread(random.between(4, 16), durationNanos, streamer::stream);
    spread(random.between(0, 3), durationNanos, streamer::turnSoftOrHard);
    spread(random.between(0, 4), durationNanos, streamer::topUp);
    spread(random.between(10, 80), durationNanos, alerted::spend);
    spread(random.between(0, 4), durationNanos, alerted::grant);
    spread(random.between(0, 8), durationNanos, alerted::refund);
    trial.grantTrial(
        random.between(0, durationNanos / MILLI),
        () -> spread(random.between(20, 120), durationNanos, trial::charge));
    for (Customer customer : customers) {
      spread(random.between(10, 60), durationNanos, customer::charge);
      spread(random.between(2, 10), durationNanos, customer::read);
      spread(
          random.between(1, 8),
          durationNanos,
          () -> {
            customer.change();
            spread(random.between(0, 8), random.scaleBetween(MILLI, 300 * MILLI), customer::charge);
          });
    }
  }

  /** Once the faults are over. */
  public void audit(Consumer<String> await) {
    await.accept("ending the customers' calls");
    customers.forEach(Customer::read);
    await.accept("reading the customers");
    customers.forEach(Customer::comeToRest);
    await.accept("the customers' last change");
    customers.forEach(Customer::check);
    customers.forEach(Customer::readUsage);
    prepaid.check();
    trial.check();
    saver.check();
    streamer.check();
    alerted.read();
    await.accept("reading the customers' usage");
    awaitsAlerts = true;
    await.accept("receiving the alerts");
    alerted.check();
  }

  public boolean isIdle() {
    return unstarted == 0
        && callers.isIdle()
        && plans.isIdle()
        && prepaid.hasNoHolds()
        && saver.hasNoHolds()
        && streamer.hasNoHolds()
        && alerted.hasNoHolds()
        && (!awaitsAlerts || alerted.lackingAlerts().isEmpty());
  }

  public String describe() {
    return callers.describe()
        + (awaitsAlerts ? "\n  alerts are missing for " + alerted.lackingAlerts() : "");
  }

  private void spread(long times, long withinNanos, Runnable call) {
    for (long left = times; left > 0; left--) {
      unstarted++;
      world.after(
          random.between(0, withinNanos),
          () -> {
            unstarted--;
            call.run();
          });
    }
  }
}
