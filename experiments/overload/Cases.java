package io.tallyhall.node.admission;

import static io.tallyhall.node.admission.VirtualTime.MS;

import io.tallyhall.node.admission.FixedCapacityNode.Trouble;
import io.tallyhall.node.admission.RetryingCallers.Retry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Prints the table in journal/credits-for-callers.md. Compile it beside OverloadTest's classes,
 * with the room in FixedCapacityNode divided by SCALE and its thread's CPU time multiplied by it. */
public final class Cases {
  final VirtualTime time = new VirtualTime();
  final FixedCapacityNode node = new FixedCapacityNode(time, 200);
  RetryingCallers callers;
  static final int SCALE = Integer.getInteger("scale", 4);
  boolean scaled = true;
  int nowMs;
  int endMs;
  long calls;

  public static void main(String[] args) {
    Map<String, Consumer<Cases>> all = new LinkedHashMap<>();
    all.put("stall 100 ms, capacity 160", c -> c.hiccup(160, Trouble.STALLED, 100));
    all.put("frozen 200 ms, capacity 160", c -> c.hiccup(160, Trouble.FROZEN, 200));
    all.put("frozen 200 ms, capacity 200", c -> c.hiccup(200, Trouble.FROZEN, 200));
    all.put("stall 300 ms, capacity 200", c -> c.hiccup(200, Trouble.STALLED, 300));
    all.put("frozen 1 s, capacity 200", c -> c.hiccup(200, Trouble.FROZEN, 1000));
    all.put("half the capacity for 1 s", c -> c.slow(100, 12, 2, 1000));
    all.put("commits of 40 ms, 10 each way, 2 s", c -> c.slow(200, 40, 10, 2000));
    all.put("commits of 55 ms, 10 each way, 2 s", c -> c.slow(200, 55, 10, 2000));
    all.put("capacity 120, commits of 40 ms, 2 s", c -> c.slow(120, 40, 8, 2000));
    all.put("capacity 120, 20 ms each way, 2 s", c -> c.slow(120, 20, 20, 2000));
    all.put("commits of 80 ms, 10 each way, 2 s", c -> c.slow(200, 80, 10, 2000));
    all.put("commits of 160 ms, 10 each way, 1 s", c -> c.slow(200, 160, 10, 1000));
    all.put("robbed callers, capacity 120 for 1 s", c -> {
      c.open(100, Retry.BACKOFF, 160); c.node.robbedCallersNanos = 20 * MS; c.run(2000, 135); c.node.decisionsPerMs = 120.0 / SCALE;
      c.run(1000, 135); c.node.decisionsPerMs = 160.0 / SCALE; c.endMs = c.nowMs; c.run(3000, 135); });
    all.put("robbed callers, frozen 200 ms", c -> { c.node.robbedCallersNanos = 20 * MS; c.hiccup(160, Trouble.FROZEN, 200); });
    all.put("storm at 250", c -> c.storm(250));
    all.put("storm at 400", c -> c.storm(400));
    all.put("capacity 60 to 20, load 31", c -> {
      c.open(100, Retry.BACKOFF, 60); c.run(2000, 31); c.node.decisionsPerMs = 20.0 / SCALE; c.run(4000, 31); c.endMs = c.nowMs; c.run(8000, 15); });
    all.put("outage of 5 s, a fifth to spare", c -> {
      c.scaled = false; c.open(250, Retry.BACKOFF, 1.25); c.callers.reserves = false; c.run(2000, 1); c.with(Trouble.MOVING, 5000, 1); c.run(16000, 1); });
    all.keySet().removeIf(name -> !name.contains(System.getProperty("only", "")));
    all.entrySet().parallelStream().map(e -> {
      Cases c = new Cases();
      e.getValue().accept(c);
      c.run(3000, 0);
      return "%-38s worst p99 %6d  p50 %5d  late until %6d  busy %7d  node refused %7d  extra reads %7d  undecided %d".formatted(
          e.getKey(), c.callers.worstSecondMs(0.99), c.callers.worstSecondMs(0.5), c.callers.lastLateMs() - c.endMs, c.callers.refusals,
          c.node.refusedAtTheEdge + c.node.refusedInside, c.node.callsRead - c.calls, c.callers.undecided());
    }).forEachOrdered(System.out::println);
  }

  void open(long timeoutMs, Retry retry, double capacity) {
    callers = new RetryingCallers(time, node, scaled ? 200 / SCALE : 200, timeoutMs, retry);
    callers.reserves = true;
    node.isInACrew = Boolean.getBoolean("crew");
    callers.way = RetryingCallers.Way.valueOf(System.getProperty("way", "SINGLE_ATTEMPT"));
    node.callersAreOutdated = callers.way == RetryingCallers.Way.FORMER_JAVA_CHARGE;
    node.decisionsPerMs = capacity / (scaled ? SCALE : 1);
  }

  void hiccup(int capacity, Trouble trouble, int millis) {
    open(100, Retry.BACKOFF, capacity);
    run(2000, 135);
    with(trouble, millis, 135);
    run(3000, 135);
  }

  void slow(int capacity, int commitMs, int oneWayMs, int millis) {
    open(100, Retry.BACKOFF, 200);
    run(2000, 135);
    node.decisionsPerMs = capacity / (double) SCALE;
    node.commitNanos = commitMs * MS;
    node.oneWayNanos = oneWayMs * MS;
    with(Trouble.NONE, millis, 135);
    node.decisionsPerMs = 200 / SCALE;
    node.commitNanos = 12 * MS;
    node.oneWayNanos = 2 * MS;
    run(2000, 135);
  }

  void storm(int capacity) {
    open(200, Retry.ON_THE_BEAT, capacity);
    run(2000, 100);
    with(Trouble.MOVING, 3000, 100);
    run(6000, 100);
  }

  void with(Trouble trouble, int millis, int rate) {
    node.trouble = trouble;
    run(millis, rate);
    node.trouble = Trouble.NONE;
    endMs = nowMs;
  }

  void run(int millis, int rate) {
    for (int end = nowMs + millis; nowMs < end; nowMs++) {
      time.runUntil(nowMs * MS);
      int count = scaled ? (rate * (nowMs + 1)) / SCALE - (rate * nowMs) / SCALE : rate;
      callers.start(count);
      calls += count;
      node.workForAMillisecond();
    }
  }
}
