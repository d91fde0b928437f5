package io.tallyhall.bench.run;

import io.tallyhall.audit.Audit;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.bench.caller.GrpcCaller;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.load.LoadSettings;
import io.tallyhall.bench.plan.Part;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.report.NodeUsage;
import io.tallyhall.bench.report.PartResult;
import io.tallyhall.bench.report.ThreadShares;
import io.tallyhall.bench.workload.Client;
import io.tallyhall.bench.workload.Event;
import io.tallyhall.bench.workload.Group;
import io.tallyhall.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One process's part in one run of a workload. */
public final class Run {
  /** Runs beside the workload's own events, for as long as the load lasts. */
  public interface Script {
    Script NONE = (_, _, _) -> {};

    void run(RunPlan plan, Generator generator, EventLog eventLog)
        throws IOException, InterruptedException;
  }

  /** Hourly periods must begin before set-up, yet outlast the run; parts agree on this lead. */
  static final Duration LONGEST_SET_UP = Duration.ofMinutes(20);

  private static final long LEAD_MS = 300;
  private static final long CLOCK_MARGIN_MS = 5_000;
  private static final long TICK_NANOS = 50_000;

  /** Over all shared workspaces and parts. A tick takes about 20 bytes of a part file. */
  private static final long MAX_SHARED_TICKS = 1_000_000;

  /** The second that the API allows for freeing an expired hold, and half as much for clocks. */
  private static final long EXPIRY_SLACK_NANOS = 1_500_000_000;

  /** The share of a core that a lane should need, so that it keeps up with a burst. */
  private static final double MOST_BUSY_LANE = 0.3;

  private static final Duration EVENTS_TIMEOUT = Duration.ofMinutes(3);

  private final Workload workload;
  private final RunOptions options;
  private final TargetCluster cluster;
  private final PrintStream out;
  private final Part part;
  private final AuditSettings auditSettings;
  private ClusterClock clock = ClusterClock.own();
  private @Nullable SharedTime sharedTime;

  public Run(Workload workload, RunOptions options, TargetCluster cluster, PrintStream out) {
    this.workload = workload;
    this.options = options;
    this.cluster = cluster;
    this.out = out;
    part = Part.parse(options.part);
    List<Client.Protocol> protocols =
        workload.groups().stream().map(it -> it.client().protocolUsed()).toList();
    if (protocols.contains(Client.Protocol.GRPC) && cluster.grpcAddresses().isEmpty()) {
      throw new IllegalArgumentException(
          "the grpc protocol needs the cluster.json of nodes that were started with --grpc");
    }
    if (options.libraryResends && protocols.stream().anyMatch(it -> it != Client.Protocol.JAVA)) {
      throw new IllegalArgumentException(
          "--library-resends needs the java protocol in every group");
    }
    auditSettings =
        new AuditSettings(
            !options.libraryResends && protocols.stream().noneMatch(Client.Protocol::isHttp),
            EXPIRY_SLACK_NANOS,
            TICK_NANOS,
            Math.round(options.clockErrorMs * 1e6),
            AuditSettings.NEVER);
  }

  /** Where limits are anchored to time zero and set-up overruns it, all starts again, later. */
  public PartResult perform(Script script) throws IOException, InterruptedException {
    HeapRoom.prepare(peakRate(), workload.durationS());
    if (workload.before() != null && part.first()) {
      runBefore(workload.before());
    }
    if (options.rehearsalS > 0) {
      rehearse();
    }
    boolean given = options.startAt != 0;
    long allowanceMs = 3_000 + workload.groups().stream().mapToLong(this::setUpMs).sum();
    while (true) {
      long beganMs = System.currentTimeMillis();
      long zeroMs = given ? options.startAt * 1_000 : beganMs + allowanceMs;
      long periodsBeginMs =
          (given ? zeroMs - LONGEST_SET_UP.toMillis() : beganMs) - CLOCK_MARGIN_MS;
      String name = "b" + Long.toString(zeroMs, Character.MAX_RADIX);
      RunPlan plan =
          new RunPlan(
              workload,
              options.scale,
              part,
              name,
              periodsBeginMs,
              zeroMs,
              new Audit(auditSettings));
      try (Generator generator = generator(plan)) {
        SetUp setUp = new SetUp(plan, cluster, generator, out);
        setUp.run();
        sharedTime = part.of() == 1 ? null : new SharedTime(cluster, options.clockErrorMs);
        clock = sharedTime == null ? ClusterClock.own() : sharedTime.clock;
        if (sharedTime != null) {
          out.printf(
              Locale.ROOT,
              "keeping %s's time, known within %.1f ms%n",
              sharedTime.keeper.name,
              clock.errorMs());
        }
        long lateMs = clock.nowMs() - zeroMs;
        // The others' clocks may be ahead of ours.
        setUp.noteHistory(
            given && lateMs > -options.clockErrorMs ? lateMs * 1_000_000 : -AuditSettings.NEVER);
        long earliestMs = clock.nowMs() + LEAD_MS;
        if (!given && !RunPlan.needsFixedZero(workload)) {
          return load(plan, generator, earliestMs, script);
        } else if (given && lateMs >= workload.durationS() * 1_000) {
          throw new IOException("set-up ended after the whole run that began at --start-at");
        } else if (given || earliestMs <= zeroMs) {
          return load(plan, generator, zeroMs, script);
        }
        allowanceMs = (earliestMs - beganMs) * 3 / 2;
        out.println("set-up overran the start that its periods were anchored to; setting up again");
      }
    }
  }

  private void runBefore(List<Event> steps) throws IOException, InterruptedException {
    RunPlan plan =
        new RunPlan(workload, options.scale, part, "before", 0, 0, new Audit(auditSettings));
    try (Generator generator = generator(plan)) {
      if (!new EventRunner(plan, cluster, generator, new EventLog(generator, out))
          .runSteps(steps)) {
        throw new IOException("a step of before failed");
      }
    }
  }

  private void runSteps(EventRunner runner, Generator generator)
      throws IOException, InterruptedException {
    generator.sleepUntil(0);
    if (workload.steps() != null
        && runner.runSteps(workload.steps())
        && generator.now() / 1e9 > workload.durationS()) {
      throw new IOException("the load ended before the steps");
    }
  }

  /** Neither timed nor audited. */
  private void rehearse() throws IOException, InterruptedException {
    out.println("rehearsing for " + options.rehearsalS + " s");
    long nowMs = System.currentTimeMillis();
    String name = "r" + Long.toString(nowMs, Character.MAX_RADIX) + "-" + part.number();
    RunPlan plan =
        new RunPlan(
            workload.rehearsal(options.rehearsalS),
            options.scale / part.of(),
            Part.WHOLE,
            name,
            nowMs - CLOCK_MARGIN_MS,
            nowMs,
            new Audit(auditSettings));
    try (Generator generator = generator(plan)) {
      new SetUp(plan, cluster, generator, out).run();
      generator.start(System.nanoTime(), System.currentTimeMillis());
      generator.sleepUntil(options.rehearsalS);
    }
  }

  private Generator generator(RunPlan plan) {
    return new Generator(
        plan,
        new LoadSettings(
            cluster.clientSettings(),
            cluster.servers.stream().map(it -> it.http.getAuthority()).toList(),
            new GrpcCaller.Nodes(cluster.grpcAddresses(), cluster.ca()),
            lanes(),
            options.libraryResends,
            options.shareConnections));
  }

  private PartResult load(RunPlan plan, Generator generator, long zeroMs, Script script)
      throws InterruptedException {
    EventLog eventLog = new EventLog(generator, out);
    ProgressPrinter progress = new ProgressPrinter(plan, cluster, generator, out);
    plan.startsAt(zeroMs);
    generator.start(clock.nanoTimeOf(zeroMs), zeroMs);
    double lateS = generator.now() / 1e9;
    if (lateS > workload.warmupS()) {
      eventLog.skip("part %s sent nothing until %.1f s, after the warm-up".formatted(part, lateS));
    } else if (lateS > 0) {
      eventLog.note("part " + part + " joins late", () -> {});
    }
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    EventRunner runner = new EventRunner(plan, cluster, generator, eventLog);
    Future<?> events = threads.submit(() -> runner.runEvents(threads));
    Future<NodeUsage> usage =
        threads.submit(() -> part.first() ? usage(generator, threads) : NodeUsage.NONE);
    threads.execute(() -> attempt(eventLog, () -> script.run(plan, generator, eventLog)));
    if (part.first()) {
      threads.execute(() -> attempt(eventLog, progress::watchRanges));
      threads.execute(() -> attempt(eventLog, () -> runSteps(runner, generator)));
    }
    FeedFollower follower = new FeedFollower(plan, cluster.clientSettings(), generator);
    AlertListener alerts = new AlertListener();
    attempt(eventLog, () -> alerts.start(plan, cluster));
    progress.print();
    out.println("arrivals are over; waiting for retries, holds and events");
    while (!generator.isDrained() || !events.isDone()) {
      Thread.sleep(50);
    }
    threads.shutdown();
    if (!threads.awaitTermination(EVENTS_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      threads.shutdownNow();
    }
    threads.close();
    Reconciliation reconciliation = new Reconciliation(plan, generator);
    attempt(eventLog, reconciliation::settleKeys);
    Thread.sleep(part.of() == 1 ? 0 : (long) Math.ceil(3 * options.clockErrorMs));
    attempt(eventLog, reconciliation::readUsage);
    attempt(eventLog, follower::finish);
    attempt(eventLog, () -> alerts.finish(generator, out));
    attempt(eventLog, this::checkClock);
    generator.close();
    out.println("auditing");
    AuditSettings sharedSettings = auditSettings.withTick(sharedTickNanos(plan));
    Audit.AuditResult verdict = plan.audit.finish(workload.seconds(), sharedSettings);
    follower.judge(verdict.findings());
    eventLog.findings.forEach(
        it -> verdict.findings().report(it.promise(), it.workspace(), it.detail()));
    alerts.judge(verdict.findings());
    PartResult.Setting setting =
        new PartResult.Setting(
            workload.name(),
            options.changes,
            options.scale,
            workload.durationS(),
            workload.warmupS(),
            options.rehearsalS,
            zeroMs,
            part.of(),
            options.libraryResends,
            sharedSettings);
    return new PartResult(
        PartResult.FORMAT,
        setting,
        part.number(),
        sharedTime == null ? "" : sharedTime.keeper.name,
        cluster.servers.size(),
        generator.clients(),
        usage.state() == Future.State.SUCCESS ? usage.resultNow() : NodeUsage.NONE,
        generator.stats(),
        progress.spreads,
        follower.figures,
        eventLog.done,
        eventLog.skipped,
        verdict.findings(),
        verdict.shared());
  }

  /** Finer ticks than the clocks' error show little more, and make the part files large. */
  private long sharedTickNanos(RunPlan plan) {
    double bySize =
        workload.durationS() * 1e9 * plan.sharedWorkspaces() * part.of() / MAX_SHARED_TICKS;
    return Math.max(TICK_NANOS, Math.max(auditSettings.clockErrorNanos() / 4, (long) bySize));
  }

  /** A larger error could show breaches that are not there. */
  private void checkClock() throws IOException, InterruptedException {
    double errorMs = sharedTime == null ? 0 : sharedTime.errorMs();
    if (errorMs > options.clockErrorMs) {
      throw new IOException(
          "part %s knew the cluster's time only within %.0f ms; raise --clock-error-ms"
              .formatted(part, Math.ceil(errorMs)));
    }
  }

  private NodeUsage usage(Generator generator, ExecutorService threads)
      throws IOException, InterruptedException, ExecutionException {
    Future<Map<String, Map<String, ThreadShares>>> watched =
        threads.submit(new ThreadWatch(cluster, generator, workload.seconds())::watch);
    generator.sleepUntil(workload.warmupS());
    CpuReading before = CpuReading.of(cluster);
    generator.sleepUntil(workload.durationS());
    CpuReading.Used cpu = CpuReading.of(cluster).since(before);
    return new NodeUsage(cpu.seconds(), cpu.lacking(), cluster.memoryBytes(), watched.get());
  }

  private static void attempt(EventLog eventLog, EventLog.Action action) {
    try {
      action.run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      eventLog.skip(e.toString());
    }
  }

  private double peakRate() {
    return workload.groups().stream().mapToDouble(it -> it.rate().peak()).sum()
        * options.scale
        / part.of();
  }

  private int lanes() {
    if (options.threads > 0) {
      return options.threads;
    }
    double busyCores =
        workload.groups().stream()
            .mapToDouble(it -> it.generatorCores(options.scale, part.of(), cluster.servers.size()))
            .sum();
    int wanted = Math.max(workload.groups().size(), (int) Math.ceil(busyCores / MOST_BUSY_LANE));
    int cores = Runtime.getRuntime().availableProcessors();
    return Math.min(wanted, Math.clamp(Math.ceilDiv(cores, 2), 1, Generator.MAX_LANES));
  }

  private long setUpMs(Group group) {
    return group.count() * (group.limits().size() + 20L * group.shards()) / 10
        + (long) (group.history() * options.scale / 200);
  }
}
