import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.bench.caller.BatchingCaller;
import io.tallyhall.bench.caller.Caller;
import io.tallyhall.bench.caller.ClientsNodeChoice;
import io.tallyhall.bench.caller.HttpCaller;
import io.tallyhall.bench.caller.JavaCaller;
import io.tallyhall.bench.caller.NodeChoice;
import io.tallyhall.client.ClientSettings;
import io.tallyhall.client.TallyhallClient;
import io.tallyhall.routing.AttemptListener;
import io.tallyhall.transport.LinkSettings;
import io.tallyhall.transport.LoopClient;
import io.tallyhall.transport.socket.BestTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Scanner;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The judge's programs for the kinds of caller that run in Java. Each line of input is an order:
 * the timeout, the calls in flight of a closed loop or 0, when a program gives up or 0, the seconds
 * to run, and pairs of a time and a rate. Each thread then prints every {@link Count} by tenth of a
 * second, as a line of JSON.
 */
public class Load {
  enum Count {
    offered,
    decided,
    within_100ms,
    wait_ms,
    confirmed,
    tries,
    unsent,
    refused,
    unknown,
    late_charge,
    late_reserve,
    late_commit,
    voided,
    gave_up,
    odd,
    moves,
    lag_ms,
    backlog,
    billed,
    doubt
  }

  /** No hold expires in its run, and those that a run leaves open do not fill the nodes. */
  static final int HOLD_BEYOND_MS = 2_000;

  static final Amounts ONE = Amounts.of("t", 1);
  static String kind;
  static List<String> urls, seeds;

  public static void main(String[] args) throws Exception {
    kind = args[0];
    int threads = Integer.parseInt(args[1]), callers = Integer.parseInt(args[2]);
    urls = List.of(args[3].split(","));
    seeds = List.of(args[4].split(","));
    List<EventLoop> loops = new ArrayList<>();
    for (int i = 0; i < threads; i++) {
      loops.add(
          new SingleThreadIoEventLoop(
              null, new DefaultThreadFactory("lane", true), BestTransport.POLLERS_OF_ALL_SOCKETS));
    }
    System.out.println("ready");
    for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
      double[] order =
          Arrays.stream(in.nextLine().split(" ")).mapToDouble(Double::parseDouble).toArray();
      List<Lane> lanes = new ArrayList<>();
      for (int i = 0; i < threads; i++)
        lanes.add(new Lane(loops.get(i), order, i, threads, callers));
      lanes.forEach(lane -> lane.loop.execute(lane::start));
      for (Lane lane : lanes) System.out.println(lane.result.get());
      for (Lane lane : lanes) lane.clients.forEach(TallyhallClient::close);
    }
    System.exit(0);
  }

  static class Lane {
    final EventLoop loop;
    final double[] order;
    final int timeoutMs, inFlight, giveUpMs, endMs, threads;
    final SplittableRandom random = new SplittableRandom();
    final String prefix = UUID.randomUUID().toString().substring(0, 24);
    final List<Caller> callers = new ArrayList<>();
    final List<TallyhallClient> clients = new ArrayList<>();
    final Queue<Runnable> heard = new ConcurrentLinkedQueue<>();
    final ArrayList<Runnable>[] timers;
    final long[][] counts;
    final CompletableFuture<String> result = new CompletableFuture<>();
    Future<?> ticker;
    long zero, keys, backlog, doubt;
    int fired, room;
    double nextArrival;
    boolean over;

    @SuppressWarnings("unchecked")
    Lane(EventLoop loop, double[] order, int index, int threads, int all) {
      this.loop = loop;
      this.order = order;
      this.threads = threads;
      timeoutMs = (int) order[0];
      inFlight = (int) order[1] / threads;
      giveUpMs = (int) order[2];
      endMs = (int) (order[3] * 1000);
      room = inFlight;
      timers = new ArrayList[endMs + 1];
      counts = new long[Count.values().length][endMs / 100];
      LinkSettings link = LinkSettings.of(seeds);
      for (int i = index; i < all; i += threads) {
        // Each node starts with a third of the HTTP callers, so that runs are alike.
        NodeChoice choice;
        do choice = new ClientsNodeChoice(urls, random);
        while (!choice.current().equals(urls.get(i % 3)));
        switch (kind) {
          case "java" ->
              callers.add(
                  new JavaCaller(new LoopClient(loop, BestTransport.CHANNEL_TYPE, link), false));
          case "http" -> callers.add(new HttpCaller(loop, link, NodeChoice.inTurn(urls, i)));
          case "http_hangup" ->
              callers.add(new HttpCaller(loop, link, NodeChoice.inTurn(urls, i)).hangingUp());
          case "http_nowait" ->
              callers.add(neverWaiting(new HttpCaller(loop, link, NodeChoice.inTurn(urls, i))));
          case "http_batch" ->
              callers.add(
                  new BatchingCaller(
                      loop, new HttpCaller(loop, link, counted(choice)).asPatientAsTheClients()));
          default ->
              clients.add(
                  new TallyhallClient(
                      ClientSettings.of(seeds).withTimeout(Duration.ofMillis(timeoutMs))));
        }
      }
    }

    /** A pool that refuses a call at once if its 256 connections are taken. */
    Caller neverWaiting(Caller pool) {
      Answer full = new Answer.Retry(Status.BUSY, "it was never sent", 0, null);
      return new Caller() {
        int taken;

        public void attempt(Request request, Position position, long ms, AttemptListener listener) {
          if (taken >= 256 && inFlight == 0) {
            listener.answered(full);
            return;
          }
          taken++;
          pool.attempt(
              request,
              position,
              ms,
              answer -> {
                taken--;
                listener.answered(answer);
              });
        }

        public void close() {
          pool.close();
        }
      };
    }

    NodeChoice counted(NodeChoice choice) {
      return new NodeChoice() {
        String last = choice.current();

        public String current() {
          if (!last.equals(choice.current())) {
            last = choice.current();
            add(Count.moves, 1);
          }
          return last;
        }

        public void fellSilent(String node, long at) {
          choice.fellSilent(node, at);
        }

        public boolean isSilent(String node, long at) {
          return choice.isSilent(node, at);
        }

        public void answered(String node, Answer answer, boolean isFull) {
          choice.answered(node, answer, isFull);
        }

        public void askedToLeave(String node) {
          choice.askedToLeave(node);
        }
      };
    }

    void start() {
      zero = System.nanoTime();
      ticker = loop.scheduleWithFixedDelay(this::tick, 0, 500, TimeUnit.MICROSECONDS);
    }

    int now() {
      return (int) ((System.nanoTime() - zero) / 1_000_000);
    }

    void add(Count count, long n) {
      if (!over) counts[count.ordinal()][Math.min(fired, endMs - 1) / 100] += n;
    }

    void at(int ms, Runnable task) {
      ms = Math.max(ms, fired + 1);
      if (ms < endMs) (timers[ms] == null ? timers[ms] = new ArrayList<>() : timers[ms]).add(task);
    }

    void tick() {
      for (Runnable task; (task = heard.poll()) != null; ) task.run();
      for (int now = now(); fired < Math.min(now, endMs); ) {
        add(Count.lag_ms, now - fired - 1);
        counts[Count.backlog.ordinal()][fired / 100] = backlog;
        if (timers[++fired] != null) timers[fired].forEach(Runnable::run);
        timers[fired] = null;
        double rate = 0;
        for (int i = 4; i < order.length && order[i] * 1000 <= fired; i += 2)
          rate = order[i + 1] / threads;
        for (;
            rate > 0 && nextArrival < fired;
            nextArrival += random.nextExponential() * 1000 / rate) arrive();
      }
      for (int n = room; n > 0; n--, room--) arrive();
      if (fired >= endMs) {
        add(Count.doubt, doubt);
        over = true;
        ticker.cancel(false);
        callers.forEach(Caller::close);
        StringJoiner json = new StringJoiner(",", "{", "}");
        for (Count c : Count.values())
          json.add("\"" + c + "\":" + Arrays.toString(counts[c.ordinal()]));
        result.complete(json.toString());
      }
    }

    void arrive() {
      add(Count.offered, 1);
      new Job(
          random.nextDouble() < 0.4 ? Op.RESERVE : Op.CHARGE,
          newKey(),
          random.nextInt(callers.size() + clients.size()));
    }

    String newKey() {
      return prefix + (100_000_000_000L + keys++);
    }

    class Job implements Runnable {
      final int born = now(), caller;
      Request.Decide request;
      Position position;
      Try unanswered;
      int pauses, open;
      boolean lost, counted, done;

      Job(Op op, String key, int caller) {
        this.caller = caller;
        backlog++;
        use(op, key);
        run();
      }

      void use(Op op, String key) {
        request =
            new Request.Decide(
                op,
                "hot",
                key,
                ONE,
                op == Op.RESERVE ? endMs + HOLD_BEYOND_MS : 0,
                false,
                clients.isEmpty() ? System.currentTimeMillis() : 0);
        position = clients.isEmpty() ? request.position() : null;
      }

      /** A charge or commit may have been billed unless every try was refused. */
      void noteDoubt(boolean is) {
        is &= request.op() != Op.RESERVE;
        doubt += (is ? 1 : 0) - (counted ? 1 : 0);
        counted = is;
      }

      public void run() {
        if (giveUpMs > 0 && now() - born >= giveUpMs) {
          add(Count.gave_up, 1);
          done = true;
          backlog--;
          return;
        }
        add(Count.tries, 1);
        if (unanswered != null
            && clients.isEmpty()
            && callers.get(caller).joinsResendsOf(request)) {
          unanswered.timedOut = false;
          at(now() + timeoutMs, unanswered);
          return;
        }
        Try it = unanswered = new Try();
        open++;
        noteDoubt(true);
        if (clients.isEmpty()) {
          at(now() + timeoutMs, it);
          callers.get(caller).attempt(request, position, timeoutMs, it);
        } else {
          clients
              .get(caller)
              .decideAsync(request)
              .thenAccept(d -> heard.add(() -> it.answered(d.answer())));
        }
      }

      void pause(long hintMs) {
        at(
            now()
                + (int)
                    Math.max(
                        hintMs, random.nextDouble() * Math.min(1000, 10 << Math.min(pauses++, 7))),
            this);
      }

      class Try implements AttemptListener, Runnable {
        boolean timedOut, ended;

        public void run() {
          if (!ended && !done) {
            timedOut = true;
            add(Count.unknown, 1);
            pause(0);
          }
        }

        public void answered(Answer answer) {
          if (over) return;
          ended = true;
          open--;
          if (unanswered == this) unanswered = null;
          Status status = answer.status();
          Op op = request.op();
          boolean refused = answer instanceof Answer.Retry && status != Status.UNKNOWN;
          lost = status != Status.VOIDED && (lost || !refused);
          if (!done) noteDoubt(lost || open > 0);
          if (refused) {
            String why = ((Answer.Retry) answer).message();
            add(
                why.contains(" sent") || why.contains("took no more")
                    ? Count.unsent
                    : Count.refused,
                1);
          }
          if (timedOut || done) {
            if (!(answer instanceof Answer.Retry))
              add(
                  op == Op.CHARGE
                      ? Count.late_charge
                      : op == Op.RESERVE ? Count.late_reserve : Count.late_commit,
                  1);
          } else if (answer instanceof Answer.Retry retry) {
            add(Count.unknown, refused ? 0 : 1);
            pause(kind.startsWith("http") && !kind.equals("http_batch") ? 0 : retry.retryAfterMs());
          } else if (status == Status.VOIDED) {
            add(Count.voided, 1);
            use(op, newKey());
            pause(0);
          } else {
            done = true;
            backlog--;
            noteDoubt(false);
            add(Count.odd, status == Status.ALLOWED || status == Status.COMMITTED ? 0 : 1);
            add(Count.billed, op == Op.RESERVE ? 0 : 1);
            if (op == Op.COMMIT) {
              add(Count.confirmed, 1);
              return;
            }
            add(Count.decided, 1);
            add(Count.wait_ms, now() - born);
            add(Count.within_100ms, now() - born <= 100 ? 1 : 0);
            room += inFlight > 0 ? 1 : 0;
            if (op == Op.RESERVE) at(now() + 200, () -> new Job(Op.COMMIT, request.key(), caller));
          }
        }
      }
    }
  }
}
