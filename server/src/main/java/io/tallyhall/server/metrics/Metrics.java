package io.tallyhall.server.metrics;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tallyhall.api.Op;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.load.SlowResource;
import io.tallyhall.platform.Disk;
import io.tallyhall.server.runtime.DecisionBridge;
import io.tallyhall.server.runtime.RunningNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A node's metrics. Any thread may count and scrape. */
public final class Metrics {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final double NANOS_PER_SECOND = 1e9;
  private static final int MOST_STOPS_NAMED = 100;
  private static final double[] SECONDS = {
    0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5
  };

  private final PrometheusRegistry registry = new PrometheusRegistry();

  private final List<AttemptCounts> attempts = new CopyOnWriteArrayList<>();
  private final Histogram waits =
      histogram(
          "attempt_seconds",
          "From arrival to answer, for one attempt in " + AttemptCounts.WAIT_SAMPLING);
  private final Histogram logWrites = histogram("log_write_seconds", "Writing and syncing the log");
  private final Counter httpResponses =
      Counter.builder()
          .name("tallyhall_http_responses_total")
          .help("HTTP responses")
          .labelNames("code")
          .withoutExemplars()
          .register(registry);
  private final CounterDataPoint httpSuccesses = httpResponses.labelValues("200");
  private final Counter gatewayCalls =
      Counter.builder()
          .name("tallyhall_gateway_calls_total")
          .help("Calls from proxies that this node answered")
          .labelNames("protocol", "status")
          .withoutExemplars()
          .register(registry);
  private final ThreadTimes threadTimes = new ThreadTimes(ThreadTimes.OWN_THREADS);
  private Map<String, ThreadTimes.Nanos> threads = Map.of();
  private RunningNode.@Nullable State state;

  public Metrics(Disk disk, long indexMemoryBytes) {
    CounterWithCallback.builder()
        .name("tallyhall_attempts_total")
        .help("Attempts that this node answered")
        .labelNames("call", "status")
        .callback(this::reportAttempts)
        .register(registry);
    addNodeGauges();
    addFaultGauges();
    addStateGauges();
    addProcessGauges();
    gauge("records", "Key records in sealed files", () -> state().stats().records().records());
    gauge("record_bytes", "The size of those files", () -> state().stats().records().diskBytes());
    counter(
        "tallyhall_record_reads_total",
        "Look-ups that read those files",
        () -> state().stats().records().reads());
    gauge(
        "index_memory_bytes",
        "Their filters and indexes",
        () -> state().stats().records().memoryBytes());
    gauge("index_memory_max_bytes", "Beyond this, new keys are refused", () -> indexMemoryBytes);
    gauge("disk_free_bytes", "Room left for the data folder", () -> freeBytes(disk));
  }

  /** For the use of one thread. */
  public DecisionBridge.Observer newAttemptCounts() {
    var counts = new AttemptCounts(nanos -> waits.observe(nanos / NANOS_PER_SECOND));
    attempts.add(counts);
    return counts;
  }

  public void countHttpResponse(int code) {
    (code == 200 ? httpSuccesses : httpResponses.labelValues(Integer.toString(code))).inc();
  }

  public Consumer<Status> gatewayCalls(String protocol) {
    CounterDataPoint allowed = gatewayCalls.labelValues(protocol, label(Status.ALLOWED));
    return status ->
        (status == Status.ALLOWED ? allowed : gatewayCalls.labelValues(protocol, label(status)))
            .inc();
  }

  public void timeLogWrite(long nanos) {
    logWrites.observe(nanos / NANOS_PER_SECOND);
  }

  public void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name("tallyhall_" + name)
        .help(help)
        .callback(report -> report.call(value.getAsDouble()))
        .register(registry);
  }

  public synchronized byte[] scrape(RunningNode.State now) {
    state = now;
    threads = threadTimes.read();
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  private void addNodeGauges() {
    gauge("ready", "1 if this node has caught up", () -> state().ready() ? 1 : 0);
    gauge("lanes", "Decision threads, each with its own log", () -> state().lanes());
    gauge("replicas", "Replicas on this node", () -> state().stats().replicas());
    gauge("replicas_asleep", "Those that are idle", () -> state().stats().sleeping());
    gauge("price", "Time for the same work, over a usual machine's", () -> state().stats().price());
    gauge(
        "fullness",
        "Work at this node's price, which placement evens out",
        () -> state().stats().fullness());
    gauge("leaders", "Ranges that this node leads", () -> state().stats().leaders());
    gauge(
        "leaderless_replicas",
        "Replicas that know of no leader",
        () -> state().stats().leaderless());
    gauge(
        "recovering_replicas",
        "Replicas that may not vote yet",
        () -> state().stats().recovering());
    counter(
        "tallyhall_range_merges_total",
        "Cold ranges that this node has merged into their neighbours",
        () -> state().stats().merges());
    gauge("peers", "Nodes that this one talks to", () -> state().stats().peers());
    gauge(
        "clock_known",
        "1 if most peers agree on the time",
        () -> state().stats().clockKnown() ? 1 : 0);
    gauge(
        "clock_error_seconds",
        "How far this machine's clock is ahead of the agreed time",
        () -> state().stats().clockErrorMs() / 1e3);
    GaugeWithCallback.builder()
        .name("tallyhall_slow")
        .help("1 if this makes the node much slower than its peers")
        .labelNames("cause")
        .callback(
            report -> {
              for (SlowResource cause : SlowResource.values()) {
                report.call(cause == state().stats().slow() ? 1 : 0, cause.label());
              }
            })
        .register(registry);
    gauge(
        "waiting_requests",
        "Requests queued for the decision thread",
        () -> state().waitingRequests());
    counter(
        "tallyhall_decision_thread_busy_seconds_total",
        "CPU time of a decision thread, on average",
        () -> state().busyNanos() / NANOS_PER_SECOND);
  }

  private void addFaultGauges() {
    GaugeWithCallback.builder()
        .name("tallyhall_stopped_replica")
        .help("1 for each replica here that applies nothing more, since an entry has thrown")
        .labelNames("range", "workspace", "cause")
        .callback(
            report -> {
              // Two lanes have the same range while one replaces the other.
              state().stats().stopped().stream()
                  .map(stop -> List.of(Long.toString(stop.range()), stop.workspace(), stop.cause()))
                  .distinct()
                  .limit(MOST_STOPS_NAMED)
                  .forEach(labels -> report.call(1, labels.toArray(String[]::new)));
            })
        .register(registry);
    counter(
        "tallyhall_leader_faults_total",
        "Exceptions that have failed calls or put off work that was due",
        () -> state().stats().leaderFaults());
  }

  private void addStateGauges() {
    gauge(
        "state_bytes",
        "The heap that this node's replicas are estimated to take",
        () -> state().stats().state().usedBytes());
    gauge("state_max_bytes", "Their budget", () -> state().stats().state().budgetBytes());
    GaugeWithCallback.builder()
        .name("tallyhall_state_items")
        .help("What this node's replicas hold")
        .labelNames("kind")
        .callback(
            report ->
                state()
                    .stats()
                    .state()
                    .items()
                    .forEach((kind, count) -> report.call(count.doubleValue(), kind)))
        .register(registry);
    CounterWithCallback.builder()
        .name("tallyhall_state_refusals_total")
        .help("Attempts refused because a node had no memory for what they would add")
        .labelNames("kind")
        .callback(
            report ->
                state()
                    .stats()
                    .state()
                    .refusals()
                    .forEach((kind, count) -> report.call(count.doubleValue(), kind)))
        .register(registry);
  }

  private void addProcessGauges() {
    Runtime runtime = Runtime.getRuntime();
    gauge(
        "heap_used_bytes",
        "Heap in use, garbage included",
        () -> runtime.totalMemory() - runtime.freeMemory());
    gauge("machine_time_seconds", "This machine's clock", () -> System.currentTimeMillis() / 1e3);
    threadCounter("running", "Time that threads ran", ThreadTimes.Nanos::running);
    threadCounter("waiting", "Time that threads waited for a core", ThreadTimes.Nanos::waiting);
    gauge("heap_max_bytes", "The most that the heap may grow to", runtime::maxMemory);
    counter(
        "process_cpu_seconds_total",
        "CPU time of this process",
        () ->
            ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos()
                / NANOS_PER_SECOND);
    counter(
        "tallyhall_gc_seconds_total",
        "Time spent collecting garbage",
        () ->
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                    .sum()
                / 1e3);
  }

  private void threadCounter(String state, String help, ToLongFunction<ThreadTimes.Nanos> nanos) {
    CounterWithCallback.builder()
        .name("tallyhall_thread_" + state + "_seconds_total")
        .help(help)
        .labelNames("thread")
        .callback(
            report ->
                threads.forEach(
                    (kind, times) ->
                        report.call(nanos.applyAsLong(times) / NANOS_PER_SECOND, kind)))
        .register(registry);
  }

  private void reportAttempts(CounterWithCallback.Callback report) {
    for (Op op : Op.values()) {
      reportAttempts(op, report);
    }
    reportAttempts(null, report);
  }

  private void reportAttempts(@Nullable Op op, CounterWithCallback.Callback report) {
    for (Status status : Status.values()) {
      long count = attempts.stream().mapToLong(counts -> counts.get(op, status)).sum();
      if (count > 0) {
        report.call((double) count, op == null ? "other" : label(op), label(status));
      }
    }
  }

  public void counter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .callback(report -> report.call(value.getAsDouble()))
        .register(registry);
  }

  private Histogram histogram(String name, String help) {
    return Histogram.builder()
        .name("tallyhall_" + name)
        .help(help)
        .classicOnly()
        .classicUpperBounds(SECONDS)
        .withoutExemplars()
        .register(registry);
  }

  private RunningNode.State state() {
    return requireNonNull(state);
  }

  private static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static double freeBytes(Disk disk) {
    try {
      return (double) disk.freeBytes();
    } catch (IOException e) {
      return Double.NaN;
    }
  }
}
