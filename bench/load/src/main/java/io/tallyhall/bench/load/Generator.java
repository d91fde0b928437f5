package io.tallyhall.bench.load;

import static java.util.Objects.requireNonNull;

import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.plan.Tenant;
import io.tallyhall.bench.stats.GroupStats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All the lanes of one process, as seen from outside them. */
public final class Generator implements AutoCloseable {
  public static final int MAX_LANES = 256;

  /** A call costs a lane 5 to 8 us, so a busier caller is made into several. */
  private static final int MOST_CALLS_PER_S_PER_CALLER = 100_000;

  private static final double MOST_UNEVEN = 1.25;
  private static final int UNMEASURED_UNDER_WAY = 16_384;

  /** Makes one workspace's unmeasured calls, on the thread of the lane that will send them. */
  public interface TenantCalls {
    Stream<UnmeasuredCall> of(Lane lane, GroupPlan group, Tenant tenant);
  }

  private final RunPlan plan;
  private final List<Lane> lanes = new ArrayList<>();
  private boolean closed;
  private volatile long zeroNanos = System.nanoTime();

  public Generator(RunPlan plan, LoadSettings settings) {
    this.plan = plan;
    for (int i = 0; i < settings.lanes(); i++) {
      lanes.add(new Lane(i, LaneThread.start("lane-" + i), plan, settings));
    }
    int[] laneCounts = shareOutLanes(settings.client().seeds().size());
    int nextLane = 0;
    for (int g = 0; g < laneCounts.length; g++) {
      GroupPlan group = plan.groups.get(g);
      for (int i = 0; i < laneCounts[g]; i++) {
        int callers = Math.max(callers(group), laneCounts[g]);
        int own = (callers + i) / laneCounts[g];
        lanes.get(nextLane++ % lanes.size()).add(group, own, (double) own / callers);
      }
    }
  }

  /**
   * Groups get lanes of their own, so that one's storm delays no other. Where there are too few
   * lanes to do that evenly, every group uses all.
   */
  private int[] shareOutLanes(int nodes) {
    double[] loads =
        plan.groups.stream()
            .mapToDouble(it -> it.group.generatorCores(plan.scale, plan.part.of(), nodes))
            .toArray();
    int[] counts = new int[plan.groups.size()];
    Arrays.fill(counts, 1);
    for (int spare = lanes.size() - counts.length; spare > 0; spare--) {
      IntStream.range(0, counts.length)
          .filter(g -> counts[g] < mostLanes(plan.groups.get(g)))
          .boxed()
          .max(Comparator.comparingDouble(g -> loads[g] / counts[g]))
          .ifPresent(g -> counts[g]++);
    }
    double fair = Arrays.stream(loads).sum() / lanes.size();
    if (IntStream.range(0, counts.length)
        .anyMatch(g -> loads[g] / counts[g] > MOST_UNEVEN * fair)) {
      Arrays.setAll(counts, g -> Math.clamp(mostLanes(plan.groups.get(g)), 1, lanes.size()));
    }
    return counts;
  }

  /** A hedge needs another caller on the same lane, since a key's audit has one thread. */
  private int mostLanes(GroupPlan group) {
    int byCallers = callers(group) / (group.group.client().hedge() == null ? 1 : 2);
    double peak = group.group.rate().peak() * plan.scale / plan.part.of();
    return Math.max(
        byCallers,
        (int) Math.ceil(peak * group.group.callsPerArrival() / MOST_CALLS_PER_S_PER_CALLER));
  }

  private int callers(GroupPlan group) {
    return (int) Math.ceilDiv(plan.scaled(group.group.client().callerCount()), plan.part.of());
  }

  public int laneCount() {
    return lanes.size();
  }

  /** How many sets of connections the callers have. */
  public int clients() {
    return lanes.stream().mapToInt(lane -> lane.callers.size()).sum();
  }

  /** Runs each lane's unmeasured calls, which it makes on its own thread, and waits for all. */
  public void run(Function<Lane, Iterator<UnmeasuredCall>> calls) {
    int window = UNMEASURED_UNDER_WAY / lanes.size();
    onLanes(
            lane -> {
              UnmeasuredCalls runner = new UnmeasuredCalls(lane, calls.apply(lane), window);
              runner.fill();
              return runner.done;
            })
        .forEach(Generator::await);
  }

  /**
   * Runs the unmeasured calls of each workspace that this process sends to, spread over the lanes.
   */
  public void runForTenants(TenantCalls calls) {
    run(lane -> plan.groups.stream().flatMap(group -> callsOn(lane, group, calls)).iterator());
  }

  private Stream<UnmeasuredCall> callsOn(Lane lane, GroupPlan group, TenantCalls calls) {
    List<Tenant> ours = group.ours();
    return IntStream.iterate(lane.index, i -> i < ours.size(), i -> i + lanes.size())
        .mapToObj(ours::get)
        .flatMap(tenant -> calls.of(lane, group, tenant));
  }

  /** Has every caller learn routes and open connections, as one that was already running would. */
  public void connect() {
    onLanes(lane -> new CallerWarmUp(lane).run()).forEach(Generator::await);
  }

  /** Starts arrivals at that {@link System#nanoTime}, which is {@code zeroMs} since 1970. */
  public void start(long nanoTime, long zeroMs) {
    zeroNanos = nanoTime;
    var _ =
        onLanes(
            lane -> {
              lane.start(zeroNanos, zeroMs);
              return lane;
            });
  }

  public long now() {
    return System.nanoTime() - zeroNanos;
  }

  public void sleepUntil(double timeS) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(Lane.nanos(timeS * 1_000) - now());
  }

  /** Whether arrivals are over and every call and hold has ended. */
  public boolean isDrained() {
    return !onLanes(Lane::isDrained).contains(false);
  }

  /** How a group stands shortly after one of its seconds. */
  public SecondSample sample(String group, int second) {
    return onLanes(lane -> Optional.ofNullable(lane.groups.get(group)).map(it -> it.sample(second)))
        .stream()
        .flatMap(Optional::stream)
        .reduce(SecondSample::plus)
        .orElseThrow();
  }

  /** Call after {@link #close}. */
  public Map<String, GroupStats> stats() {
    Map<String, GroupStats> sums = new LinkedHashMap<>();
    plan.groups.forEach(group -> sums.put(group.group.name(), new GroupStats()));
    for (Lane lane : lanes) {
      lane.groups.forEach((name, load) -> requireNonNull(sums.get(name)).add(load.finalStats()));
    }
    return sums;
  }

  /** Asks every lane something on its own thread. */
  public <T> List<T> onLanes(Function<Lane, T> question) {
    return lanes.stream().map(lane -> lane.thread.ask(() -> question.apply(lane))).toList().stream()
        .map(Generator::await)
        .toList();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      lanes.forEach(Lane::close);
    }
  }

  private static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
