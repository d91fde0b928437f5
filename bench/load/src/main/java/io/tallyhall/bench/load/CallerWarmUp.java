package io.tallyhall.bench.load;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.bench.caller.Caller;
import io.tallyhall.bench.caller.JavaCaller;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.routing.Router;
import io.tallyhall.transport.LoopClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Gets a lane's callers to where long-running ones would be.
 *
 * <p>At a split each caller is redirected, learns routes and opens connections. Real callers do
 * that side by side, but here dozens take turns on one thread, so code that was not yet compiled
 * would add their sum to every wait. Throwaway callers with wrong routes exercise it first. The
 * real callers get no connection that their own traffic would not have opened.
 */
final class CallerWarmUp {
  private static final int LOOKUPS_PER_CALLER = 32;
  private static final int THROWAWAYS_PER_CALLER = 8;
  private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long TIMEOUT_MS = 10_000;

  private static final String SPLIT_WORKSPACE = "nobody";
  private static final int SPLIT_BITS = 5;

  private final Lane lane;
  private final long stopAt;

  CallerWarmUp(Lane lane) {
    this.lane = lane;
    stopAt = lane.now() + MOST_NANOS;
  }

  CompletableFuture<Void> run() {
    return runThrowaways(THROWAWAYS_PER_CALLER * lane.callers.size())
        .thenCompose(
            _ ->
                all(
                    lane.groups.values().stream()
                        .flatMap(
                            load ->
                                load.callers.stream()
                                    .map(caller -> learnRoutes(caller, load.plan)))));
  }

  private CompletableFuture<Void> runThrowaways(int count) {
    if (count == 0 || lane.now() > stopAt) {
      return CompletableFuture.completedFuture(null);
    }
    LoopClient caller = lane.newClient();
    List<String> nodes = lane.settings.client().seeds();
    String node = nodes.get(count % nodes.size());
    caller.router().learn(new Route(1, Bounds.ALL, -2, 0, node, List.of()));
    caller.router().answered(node, Router.ANNOUNCEMENT, madeUpSplit(node));
    Caller throwaway = new JavaCaller(caller, true);
    return all(IntStream.range(0, LOOKUPS_PER_CALLER)
            .mapToObj(
                i ->
                    lookUp(
                        throwaway, i % 2 == 0 ? SPLIT_WORKSPACE : "nobody " + count + " " + i, i)))
        .thenComposeAsync(
            _ -> {
              caller.close();
              return runThrowaways(count - 1);
            },
            lane.loop);
  }

  /** Older than any real route. */
  private static Answer.Routes madeUpSplit(String leader) {
    long workspace = Position.home(SPLIT_WORKSPACE).workspace();
    long span = 1L << (Long.SIZE - SPLIT_BITS);
    return new Answer.Routes(
        LongStream.range(0, 1 << SPLIT_BITS)
            .mapToObj(
                i -> {
                  Position first = new Position(workspace, i * span, 0);
                  Position last = new Position(workspace, (i + 1) * span - 1, -1);
                  return new Route(2 + i, new Bounds(first, last), -1, 0, leader, List.of(leader));
                })
            .toList());
  }

  /** One at a time, so that an HTTP caller opens one connection. */
  private CompletableFuture<?> learnRoutes(Caller caller, GroupPlan group) {
    CompletableFuture<?> last = CompletableFuture.completedFuture(null);
    for (int i = 0; i < LOOKUPS_PER_CALLER; i++) {
      int number = i;
      String workspace = group.tenants.get(i % group.tenants.size()).workspace();
      last = last.thenComposeAsync(_ -> lookUp(caller, workspace, number), lane.loop);
    }
    return last;
  }

  private static CompletableFuture<Answer> lookUp(Caller caller, String workspace, int number) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    Request lookup = Request.Decide.lookup(workspace, "hello " + number);
    caller.attempt(lookup, lookup.position(), TIMEOUT_MS, answer::complete);
    return answer;
  }

  private static CompletableFuture<Void> all(Stream<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
