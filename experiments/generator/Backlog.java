import io.tallyhall.api.*;
import io.tallyhall.node.admission.*;
import io.tallyhall.routing.*;
import java.util.*;

/**
 * hot-split's 200 callers, each a real Router, and nodes of a fixed capacity behind the real
 * limiter, in virtual time. Arguments: calls a second that a node serves; its stall at second 2, in
 * ms; when two thirds of the range leave, in ms.
 */
public class Backlog implements Scheduler {
  static final long MS = 1_000_000, ONE_WAY = 4 * MS;

  /** As in retry-storm: the stall is a move, and callers retry together every half second. */
  static final boolean STORM = Boolean.getBoolean("storm");

  /** The load is doubled instead of the node stalled. */
  static final boolean SURGE = Boolean.getBoolean("surge");

  static final long TIMEOUT_MS = STORM ? 200 : 100;
  static final int CALLERS = 200, SECONDS = 12;

  record Task(long at, long order, Runnable run) {}

  final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::order));
  final SplittableRandom random = new SplittableRandom(1);
  final Router[] routers = new Router[CALLERS];
  final Map<String, Node> nodes = new TreeMap<>();
  final List<List<Long>> waits = new ArrayList<>();
  final Map<String, Integer> counts = new TreeMap<>();
  long lastSlowAt, now, order, keys, capacity, stallMs, splitMs;

  public long nanos() {
    return now;
  }

  public long wallMillis() {
    return 1_000_000 + now / MS;
  }

  public void after(long delay, Runnable task) {
    tasks.add(new Task(now + delay, order++, task));
  }

  public static void main(String[] args) {
    for (String arg : args) {
      Backlog model = new Backlog();
      long[] n = Arrays.stream(arg.split(",")).mapToLong(Long::parseLong).toArray();
      model.capacity = n[0];
      model.stallMs = n[1];
      model.splitMs = n[2];
      System.out.println(arg + ": " + model.run());
    }
  }

  boolean isStalled() {
    return now >= 2000 * MS && now < (2000 + stallMs) * MS;
  }

  String run() {
    List<String> names = List.of("a", "b", "c");
    names.forEach(name -> nodes.put(name, new Node(name)));
    for (int c = 0; c < CALLERS; c++) {
      int me = c;
      routers[c] =
          new Router(
              (to, id, timeoutMs, request, at) ->
                  after(ONE_WAY, () -> nodes.get(to).read(me, id, timeoutMs, request, at)),
              this,
              random,
              names,
              1 << 20);
      routers[c].learn(new Route(1, Bounds.ALL, 1, 1, "a", names));
    }
    for (int s = 0; s < SECONDS; s++) waits.add(new ArrayList<>());
    after(
        splitMs * MS + ONE_WAY,
        () -> {
          for (Router router : routers)
            router.answered(
                "a", 0, new Answer.Routes(List.of(child(0), child(1), child(2), child(3))));
        });
    for (long ms = 0; ms < (SECONDS + 15) * 1000L; ms++) {
      while (!tasks.isEmpty() && tasks.peek().at <= ms * MS) {
        Task task = tasks.remove();
        now = task.at;
        task.run.run();
      }
      now = ms * MS;
      for (int i = 0; ms < SECONDS * 1000L && i < (SURGE && isStalled() ? 236 : 118); i++)
        new Call(i % 118 < 80 ? 0 : i % 118 < 112 ? 1 : 2).start();
      nodes.values().forEach(Node::serve);
    }
    long p50 = 0, p99 = 0;
    for (List<Long> second : waits.subList(1, SECONDS - 1)) {
      Collections.sort(second);
      p50 = Math.max(p50, second.get(second.size() / 2) / MS);
      p99 = Math.max(p99, second.get(second.size() * 99 / 100) / MS);
    }
    long drainedMs = Math.max(0, lastSlowAt / MS - 2000 - stallMs);
    return "worst p50 %d, p99 %d, drained %d ms after%s"
        .formatted(p50, p99, drainedMs, Boolean.getBoolean("counts") ? " " + counts : "");
  }

  static final long W = Position.home("quillbyte").workspace();

  static Route child(long i) {
    return new Route(
        2 + i,
        new Bounds(new Position(W, i << 62, 0), new Position(W, ((i + 1) << 62) - 1, -1)),
        2,
        1,
        "abcb".substring((int) i, (int) i + 1),
        List.of("a", "b", "c"));
  }

  /** Kinds: a charge, a commit, a blind resend. */
  class Call {
    final int kind, caller = random.nextInt(CALLERS);
    final long startAt = now;
    final Position position = new Position(W, random.nextLong(), random.nextLong());
    final Request request;
    boolean ended;
    int retries;

    Call(int kind) {
      this.kind = kind;
      long firstSent =
          wallMillis()
              - (kind == 0 ? 0 : kind == 1 ? random.nextInt(500, 4000) : random.nextInt(20_000));
      request =
          new Request.Decide(
              kind == 1 ? Op.COMMIT : Op.CHARGE,
              "quillbyte",
              "k" + keys++,
              Amounts.of("t", 1),
              0,
              false,
              firstSent);
    }

    void start() {
      if (random.nextInt(10) == 0 && !STORM)
        after(
            10 * MS,
            () -> {
              if (!ended) send((caller + 1) % CALLERS, false);
            });
      send(caller, true);
    }

    void send(int from, boolean primary) {
      boolean[] over = {false};
      after(
          TIMEOUT_MS * MS,
          () -> {
            if (!over[0]) {
              over[0] = true;
              if (primary) retry(0);
            }
          });
      routers[from].attempt(
          request,
          position,
          TIMEOUT_MS,
          answer -> {
            counts.merge(
                answer instanceof Answer.Retry r
                    ? r.message().substring(0, 4)
                        + (r.message().length() > 9 ? r.message().substring(4, 10) : "")
                    : ended ? "twice" : over[0] ? "too late" : "ok",
                1,
                Integer::sum);
            if (over[0] || ended) return;
            over[0] = true;
            if (!(answer instanceof Answer.Retry refusal)) end();
            else if (primary) retry(refusal.retryAfterMs());
          });
    }

    void retry(long hintMs) {
      if (ended) return;
      after(
          STORM
              ? 500 * MS - now % (500 * MS)
              : (long)
                  (MS
                      * Math.max(
                          hintMs,
                          random.nextDouble() * Math.min(1000, Math.scalb(10.0, retries++)))),
          () -> {
            if (!ended && now - startAt > 15_000 * MS) end();
            else if (!ended) send(caller, true);
          });
    }

    void end() {
      ended = true;
      if (now - startAt > 250 * MS) lastSlowAt = now;
      if (kind == 0) waits.get((int) (startAt / 1000 / MS)).add(now - startAt);
    }
  }

  class Node {
    record Admitted(int caller, long id, long deadline, Position position) {}

    final String name;
    final ConcurrencyLimiter limiter =
        new ConcurrencyLimiter(0, ConcurrencyLimiter.MOST_ROOM, () -> 0);
    final FlowController.Connection[] flows = new FlowController.Connection[CALLERS];
    final ArrayDeque<Admitted> queue = new ArrayDeque<>();

    Node(String name) {
      this.name = name;
      Arrays.setAll(flows, _ -> limiter.flow().open());
    }

    void read(int caller, long id, long timeoutMs, Request request, Position position) {
      limiter.adapt(now);
      flows[caller].frameRead();
      flows[caller].requestRead(timeoutMs);
      if (request instanceof Request.FindRoutes) answer(caller, id, new Answer.Routes(List.of()));
      else if (!limiter.admits(1, 1, timeoutMs, request.settles()))
        answer(caller, id, limiter.refusal(now));
      else {
        limiter.enter(1, 1);
        queue.add(new Admitted(caller, id, now + timeoutMs * MS, position));
      }
    }

    void serve() {
      if (name.equals("a") && isStalled() && !STORM && !SURGE) return;
      for (long left = capacity / 1000; left > 0 && !queue.isEmpty(); ) {
        Admitted next = queue.remove();
        Route route = now < splitMs * MS ? null : child(next.position.keyHigh() >>> 62);
        Answer answer =
            STORM && isStalled()
                ? new Answer.Retry(Status.MOVING, "moving", 2, null)
                : route != null && !route.leader().equals(name)
                    ? new Answer.Retry(Status.MOVING, "moving", 0, route)
                    : now > next.deadline
                        ? new Answer.Retry(Status.BUSY, "late", 2, null)
                        : new Answer.Allowed(1, null, false);
        left -= answer instanceof Answer.Retry ? 0 : 1;
        limiter.leave(1, 1, answer);
        answer(next.caller, next.id, answer);
      }
    }

    void answer(int caller, long id, Answer answer) {
      FlowControl flow = flows[caller].update();
      after(
          ONE_WAY,
          () -> {
            if (flow != null)
              routers[caller].resizeWindow(
                  name, Math.min(Integer.getInteger("cap", 1 << 20), flow.window()));
            routers[caller].answered(name, id, answer);
          });
    }
  }
}
