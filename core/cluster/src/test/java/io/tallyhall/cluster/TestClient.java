package io.tallyhall.cluster;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.routing.Resender;
import io.tallyhall.routing.Router;
import io.tallyhall.routing.Scheduler;
import io.tallyhall.routing.Transport;
import java.util.List;
import java.util.function.Consumer;

/** The real router and resender, on the larger side of any partition of a {@link TestCluster}. */
final class TestClient implements Transport, Scheduler {
  static final long DEADLINE_MILLIS = 15_000;
  private static final int MAX_CALLS = 100_000;

  private final TestCluster world;
  private final Router router;
  private final Resender resender;

  TestClient(TestCluster world, List<String> seeds) {
    this.world = world;
    this.router = new Router(this, this, world.random.split(), seeds, MAX_CALLS);
    this.resender = new Resender(router, this, world.random.split(), MAX_CALLS);
  }

  /** Tells whether a new key reached its range's leader before the deadline. */
  void charge(String workspace, Consumer<Boolean> decided) {
    resender.send(
        Request.Decide.charge(workspace, "k" + world.random.nextLong(), Amounts.of("tokens", 1)),
        DEADLINE_MILLIS,
        answer -> decided.accept(answer.status() == Status.ALLOWED));
  }

  @Override
  public void send(String address, long id, long timeoutMs, Request request, Position position) {
    TestNode node = world.node(address.substring(0, address.indexOf(':')));
    Consumer<Answer> reply =
        answer -> after(world.latencyNanos, () -> router.answered(address, id, answer));
    after(
        world.latencyNanos,
        () -> {
          if (world.cutOff.contains(node) || node.unplugged) {
            return;
          }
          if (node.isUp()) {
            node.input(() -> node.attempt(request, position, reply));
          } else {
            router.unreachable(address, "refused");
          }
        });
  }

  @Override
  public long nanos() {
    return world.nanos();
  }

  @Override
  public long wallMillis() {
    return world.wallMillis();
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    world.at(world.nanos() + Math.max(0, delayNanos), task);
  }
}
