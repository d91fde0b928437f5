package io.tallyhall.bench.load;

import io.tallyhall.api.*;
import io.tallyhall.audit.*;
import io.tallyhall.audit.history.*;
import io.tallyhall.bench.caller.*;
import io.tallyhall.bench.plan.*;
import io.tallyhall.bench.stats.*;
import io.tallyhall.bench.workload.*;
import io.tallyhall.client.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.TimeUnit;

/**
 * CPU of the generator for one-range.json with no sockets and no resends: arrivals a second, lanes,
 * the file.
 */
public class LaneCost {
  public static void main(String[] args) throws Exception {
    int rate = Integer.parseInt(args[0]);
    Workload workload =
        Workload.read(
                Path.of(args[2]),
                "groups.*.rate=" + rate,
                "groups.*.client.resends=[]",
                System.getProperty("set", "groups.*.count=1"),
                "groups.*.client.lost_replies=0",
                "groups.*.client.timeout_ms=9000",
                "groups.*.client.callers=" + args[1])
            .lasting(24, 8);
    var prepare =
        Class.forName("io.tallyhall.bench.run.HeapRoom")
            .getDeclaredMethod("prepare", double.class, double.class);
    prepare.setAccessible(true);
    prepare.invoke(null, rate, 30);
    long ms = System.currentTimeMillis();
    RunPlan plan =
        new RunPlan(
            workload,
            1,
            Part.WHOLE,
            "b",
            ms,
            ms,
            new Audit(new AuditSettings(true, 1_500_000_000, 50_000, 0, AuditSettings.NEVER)));
    GroupPlan group = plan.groups.getFirst();
    group.tenants.getFirst().audited.put("tokens", group.specs.getFirst(), 1L << 50, -9, -8);
    Generator generator =
        new Generator(
            plan,
            new LoadSettings(
                ClientSettings.of(List.of("n:1")),
                List.of(),
                Integer.parseInt(args[1]),
                false,
                false));
    generator.onLanes(
        lane -> {
          List<List<Runnable>> owed =
              new ArrayList<>(List.of(new ArrayList<>(), new ArrayList<>()));
          lane.loop.scheduleWithFixedDelay(
              () -> {
                owed.add(new ArrayList<>());
                owed.removeFirst().forEach(Runnable::run);
              },
              1,
              1,
              TimeUnit.MILLISECONDS);
          for (Caller caller : lane.callers) {
            LoopClient client = ((JavaCaller) caller).client();
            client.linkLocally(
                "n:1",
                (request, _, _, reply) -> owed.getLast().add(() -> reply.accept(answer(request))));
            client.router().learn(new Route(1, Bounds.ALL, 1, 1, "n:1", List.of("n:1")));
          }
          return 0;
        });
    generator.start(System.nanoTime(), ms);
    generator.sleepUntil(8);
    var threads =
        (com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
    long bytes = threads.getTotalThreadAllocatedBytes();
    Map<String, Long> before = cpu();
    generator.sleepUntil(24);
    bytes = threads.getTotalThreadAllocatedBytes() - bytes;
    Map<String, Long> after = cpu();
    double arrivals = 16.0 * rate;
    var worst =
        generator.onLanes(
            lane ->
                lane.groups.get("quillbyte").stats.afterWarmup(CallKind.DECISIONS, 8).stream()
                    .mapToDouble(it -> it.lag.percentileMs(99))
                    .max()
                    .orElse(0));
    System.out.printf(
        "an arrival: lanes %.0f ns, other %.0f ns, %.0f B; worst lag %s%n",
        (after.get("lane") - before.get("lane")) / arrivals,
        (after.get("other") - before.get("other")) / arrivals,
        bytes / arrivals,
        worst);
    System.exit(0);
  }

  static Answer answer(Request request) {
    if (!(request instanceof Request.Decide call)) return new Answer.Usage(List.of());
    return switch (call.op()) {
      case CHARGE -> new Answer.Allowed(call.firstSentAtMs(), null, false);
      case RESERVE ->
          new Answer.Allowed(
              call.firstSentAtMs(),
              new Answer.HoldView(HoldState.OPEN, call.firstSentAtMs() + call.ttlMs()),
              false);
      case COMMIT -> new Answer.Committed(call.amounts(), Amounts.NONE, false, null);
      default -> new Answer.Closed(Status.RELEASED, false);
    };
  }

  static Map<String, Long> cpu() throws Exception {
    Map<String, Long> sums = new HashMap<>();
    for (Path task : Files.list(Path.of("/proc/self/task")).toList()) {
      String name = Files.readString(task.resolve("comm"));
      sums.merge(
          name.startsWith("lane") || name.startsWith("pacer") ? "lane" : "other",
          Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]),
          Long::sum);
    }
    return sums;
  }
}
