import io.tallyhall.api.*;
import io.tallyhall.routing.*;
import java.util.*;

/** Thread CPU of one attempt through a Router, with no sockets: callers, attempts in flight. */
public class RouterCost implements Scheduler {
  record Sent(Router router, String address, long id) {}

  record Task(long at, Runnable run) {}

  final ArrayDeque<Task> tasks = new ArrayDeque<>();
  final ArrayDeque<Sent> sent = new ArrayDeque<>();
  long now;

  public long nanos() {
    return now;
  }

  public long wallMillis() {
    return 1;
  }

  public void after(long delay, Runnable task) {
    if (delay == 25_000_000) tasks.add(new Task(now + delay, task));
  }

  public static void main(String[] args) {
    new RouterCost().run(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
  }

  void run(int callers, int inFlight) {
    var random = new SplittableRandom(1);
    List<String> nodes = new ArrayList<>();
    for (int i = 0; i < 8; i++) nodes.add("127.0.0.1:" + (7400 + i));
    long w = Position.home("quillbyte").workspace();
    Router[] routers = new Router[callers];
    for (int c = 0; c < callers; c++) {
      int me = c;
      routers[c] =
          new Router(
              (a, id, t, r, p) -> sent.add(new Sent(routers[me], a, id)),
              this,
              random,
              nodes,
              1 << 20);
      for (String node : nodes) routers[c].resizeWindow(node, 1 << 20);
      for (long r = 0; r < 32; r++)
        routers[c].learn(
            new Route(
                r,
                new Bounds(new Position(w, r << 59, 0), new Position(w, ((r + 1) << 59) - 1, -1)),
                1,
                1,
                new String(nodes.get((int) r % 8).toCharArray()),
                List.of()));
    }
    Request[] requests = new Request[256];
    for (int i = 0; i < 256; i++)
      requests[i] = Request.Decide.charge("quillbyte", "k" + i, Amounts.of("tokens", 1));
    Answer allowed = new Answer.Allowed(1, null, false);
    var cpu =
        (com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
    long[] ns = new long[7];
    long bytes = 0;
    for (int round = 0; round < ns.length; round++) {
      long start = cpu.getCurrentThreadCpuTime();
      bytes = cpu.getCurrentThreadAllocatedBytes();
      int n = 2_000_000;
      for (int i = 0; i < n; i++) {
        now += 10_000;
        routers[random.nextInt(callers)].attempt(
            requests[i & 255], new Position(w, random.nextLong(), random.nextLong()), 100, _ -> {});
        if (sent.size() > inFlight) {
          Sent s = sent.remove();
          s.router.answered(s.address, s.id, allowed);
        }
        while (!tasks.isEmpty() && tasks.peek().at <= now) tasks.remove().run.run();
      }
      ns[round] = (cpu.getCurrentThreadCpuTime() - start) / n;
      bytes = (cpu.getCurrentThreadAllocatedBytes() - bytes) / n;
    }
    Arrays.sort(ns);
    System.out.print(ns[3] + " ns " + bytes + " B;  ");
  }
}
