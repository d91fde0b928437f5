import io.tallyhall.api.*;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.*;
import io.tallyhall.platform.*;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.server.runtime.*;
import io.tallyhall.wire.*;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;

/**
 * Times each stage of a call on a cluster of one, with no sockets: a second thread decodes frames
 * and encodes answers, and the two take turns. A turn is a simulated millisecond of hot-split's
 * mix. Each build gets a class loader, and the builds alternate turn by turn, so they meet the same
 * noise and find the caches cold. The first third warms up. Prints ns/bytes a call.
 *
 * <p>Arguments: an empty folder, calls a turn, calls a frame, turns, then each build's class path.
 */
public final class CallHarness implements Clock, Workers, IntConsumer {
  enum Stage { DECODE, PROBE, ENCODE, START, TURN, DONE, LOG, READ, FLUSH, MERGE }

  static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  /** Calls that an I/O thread probes at once. It hands over at least 32. */
  static final int ROUND = Integer.getInteger("round", 8);

  static final int HANDED = Math.max(ROUND, 32);

  /** MiB that other work pushes through the decision thread's caches between turns. */
  static final long[] EVICTED = new long[Integer.getInteger("evict", 0) << 17];

  /** The percentage of reserves, whether calls are resent, and how many subjects have a limit each. */
  static final int RESERVES = Integer.getInteger("reserves", 40);
  static final boolean RESENDS = !Boolean.getBoolean("noResends");
  static final int SUBJECTS = Integer.getInteger("subjects", 0);

  /** More than one have Zipf popularity, with an exponent of 0.8. */
  static final int WORKSPACES = Integer.getInteger("workspaces", 1);

  /** As in an overload: the percentage of holds that are polled, and the turns that a sync takes. */
  static final int POLLS = Integer.getInteger("polls", 0);
  static final int SYNC_TURNS = Integer.getInteger("syncTurns", 0);

  static final int SLICES = Integer.getInteger("slices", 1);

  static final String SHOP = "quillbyte-1a2b3c4d";
  static final long START_MS = 1_800_000_000_000L;

  final long[] cpu = new long[Stage.values().length];
  final long[] bytes = new long[cpu.length];
  final Queue<Runnable> jobs = new ArrayDeque<>();
  final Queue<Runnable> callbacks = new ArrayDeque<>();
  final SplittableRandom random = new SplittableRandom(1);
  final List<List<Request>> later = new ArrayList<>();
  final FrameWriter requests = new FrameWriter();
  final FrameWriter replies = new FrameWriter();
  final List<Attempt> decoded = new ArrayList<>();
  final List<Attempt> answered = new ArrayList<>();
  final List<Answer> answers = new ArrayList<>();
  final long[] statuses = new long[Status.values().length];
  final int perTurn;
  final int perFrame;
  final int turns;
  final Executor io;
  RangeAttempt[] batch;
  Node node;
  final TreeMap<Position, Long> ranges = new TreeMap<>();
  long syncEndsNanos;
  Runnable synced;
  long nanos;
  long calls;
  long readJobs;

  final class Attempt extends RangeAttempt {
    final long id;

    Attempt(long id, Request request) {
      super(request, request.position(), nanos + 100_000_000);
      this.id = id;
    }

    @Override
    protected void deliver(Answer answer) {
      answered.add(this);
      answers.add(answer);
    }
  }

  final Frames.RequestHandler handler =
      new Frames.RequestHandler() {
        public void request(long id, long timeoutMs, Request request) {
          decoded.add(new Attempt(id, request));
        }

        public void invalid(long id, Answer answer) {
          throw new AssertionError(answer);
        }
      };

  public static void main(String[] args) throws Exception {
    int turns = Integer.parseInt(args[3]);
    ExecutorService io = Executors.newSingleThreadExecutor(task -> new Thread(task, "io"));
    List<IntConsumer> builds = new ArrayList<>();
    for (String classPath : Arrays.copyOfRange(args, 4, args.length)) {
      List<URL> urls = new ArrayList<>();
      for (String entry : classPath.split(":")) urls.add(Path.of(entry).toUri().toURL());
      // Last, so that a build may bring a harness that was compiled for it.
      urls.add(CallHarness.class.getProtectionDomain().getCodeSource().getLocation());
      Class<?> harness = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()).loadClass("CallHarness");
      builds.add((IntConsumer) harness.getConstructors()[0].newInstance(
          Path.of(args[0], "" + builds.size()), Integer.parseInt(args[1]), Integer.parseInt(args[2]), turns, io));
    }
    for (int turn = 0; turn < turns; turn++) {
      for (IntConsumer build : builds) build.accept(turn);
    }
    builds.forEach(System.out::println);
    System.exit(0);
  }

  public CallHarness(Path folder, int perTurn, int perFrame, int turns, Executor io) throws IOException {
    this.perTurn = perTurn;
    this.perFrame = perFrame;
    this.turns = turns;
    this.io = io;
    node =
        Node.open(
            new NodeSettings("a", "a:1", "a:2", "a:3", "z", "h", List.of(), 1, 3, NodeSettings.MIN_RETENTION_MS, false),
            new Environment(this, new Timers(this), new Random(1), (_, _, _) -> {}, new FolderDisk(folder), this, new HugePages(), new JdkZones(),
                BootNote.Shelf.NONE, AlertReceiver.NONE, Faults.FATAL),
            Tuning.DEFAULTS);
    var put = new Request.PutLimit(SHOP, "tokens", LimitSpec.of("tokens", PeriodKind.MONTH), 1L << 52, null, 1);
    var each = new Request.PutLimit(SHOP, "each", LimitSpec.of("tokens", PeriodKind.MONTH).withPer(Per.SUBJECT), 1L << 40, null, 2);
    for (int i = 0; i < 3_000; i++) {
      if (i == 2_000) node.attempt(put, put.position(), Long.MAX_VALUE, _ -> {});
      if (i == 2_500 && SUBJECTS > 0) node.attempt(each, each.position(), Long.MAX_VALUE, _ -> {});
      turn();
    }
    if (SLICES > 1) node.admin(new AdminRequest.Split(SHOP, SLICES, true, 0), reply -> System.err.println(reply.getClass().getSimpleName()));
    for (int i = 0; SLICES > 1 && i < 20_000; i++) turn();
    for (int i = 0; i < 1_000; i++) {
      Position at = Position.of(SHOP, "k" + i);
      node.attempt(new Request.FindRoutes(at), at, Long.MAX_VALUE, found -> ((Answer.Routes) found).routes().forEach(route -> ranges.put(route.bounds().first(), route.range())));
      turn();
    }
    for (int i = 1; i < WORKSPACES; i++) {
      put = new Request.PutLimit("workspace-" + i, "tokens", put.spec(), 1L << 52, null, i + 2);
      node.attempt(put, put.position(), Long.MAX_VALUE, _ -> {});
      if (i % 100 == 0) turn();
    }
    for (int i = 0; i < turns + 20_001; i++) later.add(new ArrayList<>());
  }

  @Override
  public void accept(int turn) {
    if (turn == turns / 3) {
      Arrays.fill(cpu, 0);
      Arrays.fill(bytes, 0);
      calls = readJobs = 0;
    }
    CompletableFuture.runAsync(() -> edge(turn, perTurn, perFrame), io).join();
    for (int i = 0; i < EVICTED.length; i += 8) EVICTED[i]++;
    time(Stage.START, this::start);
    turn();
  }

  @Override
  public String toString() {
    String line = "io %d decision %d | ".formatted((cpu[0] + cpu[1] + cpu[2]) / calls, (cpu[3] + cpu[4] + cpu[5]) / calls);
    for (Stage stage : Stage.values()) {
      line += "%s %d/%d ".formatted(stage.name().toLowerCase(), cpu[stage.ordinal()] / calls, bytes[stage.ordinal()] / calls);
    }
    return line + "| ranges %d calls %d confirmed %d reads %d jobs %d retries %d".formatted(ranges.size(), calls, statuses[Status.OK.ordinal()], node.stats().records().reads(), readJobs,
        statuses[Status.BUSY.ordinal()] + statuses[Status.MOVING.ordinal()]);
  }

  void start() {
    for (int i = 0; i < batch.length; i += HANDED) {
      RangeAttempt[] round = Arrays.copyOfRange(batch, i, Math.min(batch.length, i + HANDED));
      RangeAttempt.prefetch(round);
      node.attempt(round);
    }
  }

  void edge(int turn, int perTurn, int perFrame) {
    time(Stage.ENCODE, this::encode);
    answers.forEach(answer -> statuses[answer.status().ordinal()]++);
    for (int i = 0; POLLS > 0 && i < answers.size(); i++) {
      if (answers.get(i) instanceof Answer.Allowed allowed && allowed.hold() != null && random.nextInt(100) < POLLS) {
        later.get(turn + 50).add(new Request.ConfirmHold(SHOP, answered.get(i).position(), ranges.floorEntry(answered.get(i).position()).getValue(), allowed.hold().expiresAtMs()));
      }
    }
    answered.clear();
    answers.clear();
    List<byte[]> frames = frames(turn, perTurn, perFrame);
    decoded.clear();
    time(Stage.DECODE, () -> frames.forEach(frame -> Frames.readRequests(frame, 0, frame.length, handler)));
    decoded.sort(Comparator.comparing(call -> !(call.request() instanceof Request.ConfirmHold)));
    batch = decoded.toArray(new RangeAttempt[0]);
    calls += batch.length;
    time(Stage.PROBE, () -> {
      for (int i = 0; i < batch.length; i += ROUND) node.prepare(Arrays.copyOfRange(batch, i, Math.min(batch.length, i + ROUND)));
    });
  }

  void encode() {
    for (int i = 0; i < answers.size(); i++) replies.answer(answered.get(i).id, answers.get(i));
    replies.drainTo((_, _, _) -> {});
  }

  List<byte[]> frames(int turn, int perTurn, int perFrame) {
    List<Request> due = later.set(turn, null);
    for (int i = 0; i < perTurn / 1.53; i++) {
      int number = (int) (WORKSPACES * Math.pow(random.nextDouble(), 5));
      String shop = number == 0 ? SHOP : "workspace-" + number;
      String key = new UUID(random.nextLong(), random.nextLong()).toString();
      Amounts amounts = Amounts.of("tokens", 200 + random.nextInt(4_000));
      boolean reserve = random.nextInt(100) < RESERVES;
      Request.Decide request =
          (reserve ? Request.Decide.reserve(shop, key, amounts, 20_000) : Request.Decide.charge(shop, key, amounts)).firstSentAt(wallMillis());
      if (SUBJECTS > 0) request = request.by(Party.of("user-" + random.nextInt(SUBJECTS)));
      due.add(request);
      if (reserve && random.nextInt(100) > 0) {
        later.get(turn + 20 + random.nextInt(5_000))
            .add(random.nextInt(25) == 0 ? Request.Decide.release(shop, key) : Request.Decide.commit(shop, key, Amounts.of("tokens", 150)));
      }
      // A hedge, which meets its original in flight or just decided.
      if (RESENDS && random.nextInt(100) < 6) (random.nextBoolean() ? due : later.get(turn + 2)).add(request);
      if (RESENDS && random.nextInt(100) < 7) later.get(turn + 1 + random.nextInt(random.nextInt(7) < 5 ? 20_000 : 2_000)).add(request);
    }
    Collections.shuffle(due, new Random(turn));
    List<byte[]> frames = new ArrayList<>();
    for (int i = 0; i < due.size(); i++) {
      requests.request(turn * 1_000L + i, 100, due.get(i));
      if (i % perFrame == perFrame - 1 || i == due.size() - 1) {
        requests.drainTo((array, offset, length) -> frames.add(Arrays.copyOfRange(array, offset + Frames.LENGTH_BYTES, offset + length)));
      }
    }
    return frames;
  }

  void turn() {
    nanos += 1_000_000;
    if (synced != null && nanos > syncEndsNanos) {
      callbacks.add(synced);
      synced = null;
    }
    time(Stage.DONE, () -> { for (int left = callbacks.size(); left > 0; left--) callbacks.remove().run(); });
    time(Stage.TURN, node::turn);
    while (!jobs.isEmpty()) jobs.remove().run();
  }

  void time(Stage stage, Runnable work) {
    long allocated = THREADS.getCurrentThreadAllocatedBytes();
    long began = THREADS.getCurrentThreadCpuTime();
    work.run();
    cpu[stage.ordinal()] += THREADS.getCurrentThreadCpuTime() - began;
    bytes[stage.ordinal()] += THREADS.getCurrentThreadAllocatedBytes() - allocated;
  }

  public long nanos() {
    return nanos;
  }

  public long wallMillis() {
    return START_MS + nanos / 1_000_000;
  }

  public <T> void submit(Lane lane, Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    readJobs += lane == Lane.READ ? 1 : 0;
    Stage stage = Arrays.stream(Stage.values()).filter(s -> s.name().equals(lane.name())).findAny().orElse(Stage.FLUSH);
    jobs.add(() -> time(stage, () -> {
      try {
        T result = job.run();
        if (lane == Lane.LOG) {
          synced = () -> done.accept(result);
          syncEndsNanos = nanos + SYNC_TURNS * 1_000_000L;
        } else {
          callbacks.add(() -> done.accept(result));
        }
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }));
  }
}
