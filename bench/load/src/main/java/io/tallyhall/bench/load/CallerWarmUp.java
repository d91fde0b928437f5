package io.tallyhall.bench.load;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.bench.caller.Caller;
import io.tallyhall.bench.caller.JavaCaller;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.client.LoopClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gets a lane's callers to where long-running ones would be.
 *
 * <p>At a split each caller is redirected, learns routes and opens connections. Real callers do
 * that side by side, but here dozens take turns on one thread, so code that was not yet compiled
 * would add their sum to every wait. Throwaway callers with a wrong route exercise it first. The
 * real callers get no connection that their own traffic would not have opened.
 */
final class CallerWarmUp {
  private static final int LOOKUPS_PER_CALLER = 32;
  private static final int THROWAWAYS_PER_CALLER = 8;
  private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long TIMEOUT_MS = 10_000;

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
    caller
        .router()
        .learn(new Route(1, Bounds.ALL, -1, 0, nodes.get(count % nodes.size()), List.of()));
    Caller throwaway = new JavaCaller(caller, true);
    return all(IntStream.range(0, LOOKUPS_PER_CALLER)
            .mapToObj(i -> lookUp(throwaway, "nobody " + count + " " + i, i)))
        .thenComposeAsync(
            _ -> {
              caller.close();
              return runThrowaways(count - 1);
            },
            lane.loop);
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
