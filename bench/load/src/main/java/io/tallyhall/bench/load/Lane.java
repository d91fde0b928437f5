package io.tallyhall.bench.load;

import io.netty.channel.EventLoop;
import io.tallyhall.audit.HistoryRecorder;
import io.tallyhall.bench.caller.BatchingCaller;
import io.tallyhall.bench.caller.Caller;
import io.tallyhall.bench.caller.ClientsNodeChoice;
import io.tallyhall.bench.caller.GrpcCaller;
import io.tallyhall.bench.caller.HttpCaller;
import io.tallyhall.bench.caller.JavaCaller;
import io.tallyhall.bench.caller.NodeChoice;
import io.tallyhall.bench.caller.UnpacedCaller;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.workload.Client;
import io.tallyhall.bench.workload.Event;
import io.tallyhall.bench.workload.RateCurve;
import io.tallyhall.transport.LoopClient;
import io.tallyhall.transport.socket.BestTransport;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One event loop of the generator. Apart from {@link #close}, it is used only on that loop. */
public final class Lane {
  /** Key numbers start above any history's, and each lane of each part has a span of its own. */
  private static final int KEY_NUMBER_BITS = 40;

  /** A call waits half a beat to leave and half to be read, which counts in its wait. */
  private static final long BUSY_BEAT_NANOS = 250_000;

  private static final long QUIET_BEAT_NANOS = 75_000;

  /** From this rate on, the longer beat gathers a few calls for each wake-up. */
  private static final double BUSY_ARRIVALS_PER_S = 4_000;

  public final int index;
  public final HistoryRecorder recorder;

  final LaneThread thread;
  final EventLoop loop;
  final LoadSettings settings;
  final LoopClient unmeasuredClient;
  final TimerWheel timers = new TimerWheel();
  final RandomGenerator jitter;
  final Map<String, GroupLoad> groups = new LinkedHashMap<>();
  final Set<Caller> callers = new LinkedHashSet<>();

  final long warmupNanos;
  final long endNanos;

  /** Calls under way, and holds that are yet to be settled. */
  long unfinished;

  private final RunPlan plan;
  private final Map<Client.Protocol, Caller> sharedCallers = new EnumMap<>(Client.Protocol.class);
  private final SplittableRandom seeds;
  private final List<Arrivals> arrivals = new ArrayList<>();
  private double peakArrivalsPerS;
  private long zeroNanos = System.nanoTime();
  private long zeroMs;
  private long lastKeyNumber;

  Lane(int index, LaneThread thread, RunPlan plan, LoadSettings settings) {
    this.index = index;
    this.thread = thread;
    this.loop = thread.loop();
    this.plan = plan;
    this.settings = settings;
    long stream = (long) plan.part.number() * Generator.MAX_LANES + index;
    lastKeyNumber = stream << KEY_NUMBER_BITS;
    seeds =
        new SplittableRandom(new SplittableRandom(plan.workload.seed()).nextLong() + stream)
            .split();
    jitter = seeds.split();
    recorder = plan.audit.newRecorder();
    unmeasuredClient = newClient();
    warmupNanos = nanos(plan.workload.warmupS() * 1_000);
    endNanos = nanos(plan.workload.durationS() * 1_000);
  }

  static long nanos(double millis) {
    return Math.round(Math.min(millis * 1e6, 1e17));
  }

  public long now() {
    return System.nanoTime() - zeroNanos;
  }

  /** How many attempts the library has repeated, over all the unmeasured calls. */
  public long unmeasuredResends() {
    return unmeasuredClient.resender().resends();
  }

  /** Takes on {@code callerCount} of a group's callers, who send that fraction of its traffic. */
  void add(GroupPlan group, int callerCount, double fraction) {
    Client.Protocol protocol = group.group.client().protocolUsed();
    List<Caller> own =
        settings.shareConnections()
            ? List.of(sharedCallers.computeIfAbsent(protocol, this::addCaller))
            : Stream.generate(() -> addCaller(protocol)).limit(callerCount).toList();
    GroupLoad load = new GroupLoad(this, group, own, seeds.split());
    groups.put(group.group.name(), load);
    double share = plan.scale * fraction;
    double endS = plan.workload.durationS();
    Double tickMs = group.group.tickMs();
    Integer inFlight = group.group.client().inFlight();
    if (inFlight == null) {
      peakArrivalsPerS += group.group.rate().peak() * share / plan.part.of();
      List<Event.RateChange> changes = plan.workload.events(Event.RateChange.class, group.group);
      arrivals.add(
          new Arrivals(
              group.group.rate(),
              timeS -> load.multipleAt(timeS, share * group.share(timeS), changes),
              tickMs == null ? 1 : nanos(tickMs),
              endS,
              seeds.split(),
              load::arrive));
    } else {
      load.loopClosedAt(Math.max(1, Math.round(inFlight * fraction / plan.part.of())));
    }
    for (Event.Replay replay : plan.workload.events(Event.Replay.class, group.group)) {
      RateCurve burst = RateCurve.burst(replay.atS(), replay.atS() + replay.forS(), replay.rate());
      arrivals.add(
          new Arrivals(
              burst, _ -> share * group.historyShare(), 1, endS, seeds.split(), load::replay));
    }
  }

  void start(long nanos, long epochMs) {
    zeroNanos = nanos;
    zeroMs = epochMs;
    long now = now();
    arrivals.forEach(stream -> stream.skipTo(now));
    long beatNanos = peakArrivalsPerS < BUSY_ARRIVALS_PER_S ? QUIET_BEAT_NANOS : BUSY_BEAT_NANOS;
    thread.takeTurns(this::turn, arrivals.isEmpty() ? LaneThread.WHEN_WOKEN : beatNanos);
  }

  /** From another thread, which it keeps until the lane's own has ended. */
  void close() {
    loop.execute(
        () -> {
          thread.takeTurns(() -> {}, LaneThread.WHEN_WOKEN);
          callers.forEach(Caller::close);
          unmeasuredClient.close();
        });
    thread.stop();
  }

  boolean isDrained() {
    return now() > endNanos + nanos(2)
        && unfinished == 0
        && arrivals.stream().allMatch(Arrivals::isOver);
  }

  long epochMs(long nanos) {
    return zeroMs + nanos / 1_000_000;
  }

  long nextKeyNumber() {
    return ++lastKeyNumber;
  }

  private void turn() {
    long now = now();
    for (Arrivals stream : arrivals) {
      stream.startDue(now);
    }
    timers.fireDue(now);
    for (GroupLoad load : groups.values()) {
      load.refill();
    }
  }

  private Caller addCaller(Client.Protocol protocol) {
    Caller caller =
        switch (protocol) {
          case JAVA -> new JavaCaller(newClient(), settings.libraryResends());
          case UNPACED -> new UnpacedCaller(loop, settings.client());
          case HTTP -> newHttpCaller();
          case HTTP_BATCH ->
              new BatchingCaller(
                  loop,
                  newHttpCaller(new ClientsNodeChoice(settings.httpNodes(), jitter))
                      .asPatientAsTheClients());
          case GATE -> newHttpCaller().throughTheGate();
          case GRPC ->
              new GrpcCaller(
                  loop,
                  settings.grpcNodes(),
                  settings.client().token(),
                  nextCallerNumber(),
                  newHttpCaller());
        };
    callers.add(caller);
    return caller;
  }

  private HttpCaller newHttpCaller() {
    return newHttpCaller(NodeChoice.inTurn(settings.httpNodes(), nextCallerNumber()));
  }

  private HttpCaller newHttpCaller(NodeChoice nodes) {
    return new HttpCaller(loop, settings.client(), nodes);
  }

  private int nextCallerNumber() {
    return plan.part.number() + index + callers.size();
  }

  LoopClient newClient() {
    return new LoopClient(loop, BestTransport.CHANNEL_TYPE, settings.client());
  }
}
