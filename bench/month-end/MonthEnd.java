import com.sun.net.httpserver.HttpServer;
import io.tallyhall.api.Amounts;
import io.tallyhall.client.TallyhallClient;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times charges while the month of many workspaces ends. Each has seven monthly limits on three
 * meters. One of them has alerts, one rollover, and one credit. Every charge names all meters, and
 * every workspace is as likely as any other.
 */
final class MonthEnd {
  private static final int SECONDS_BEFORE = 20;
  private static final int SECONDS_AFTER = 20;
  private static final int SETTERS = 48;
  private static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final String PLAN =
      """
      {"limits": {
        "tokens": {"limit": 1000000000, "alert_at": [80, 100], %1$s},
        "rolling": {"limit": 1000000, "meter": "tokens", "rollover": 5000000, %1$s},
        "prepaid": {"limit": 1000000, "meter": "tokens", %1$s},
        "requests": {"limit": 1000000, %1$s},
        "trial": {"limit": 2000000, "meter": "requests", %1$s},
        "cents": {"limit": 1000000, %1$s},
        "budget": {"limit": 2000000, "meter": "cents", %1$s}}}
      """;

  private MonthEnd() {}

  /** The arguments are the first node's port, the workspaces, the rate, and the month's end in Unix seconds. */
  static void main(String[] arguments) throws Exception {
    int port = Integer.parseInt(arguments[0]);
    int workspaces = Integer.parseInt(arguments[1]);
    int rate = Integer.parseInt(arguments[2]);
    Instant end = Instant.ofEpochSecond(Long.parseLong(arguments[3]));
    AtomicInteger alerts = new AtomicInteger();
    AtomicLong lastAlertMs = new AtomicLong();
    HttpServer webhook = HttpServer.create(new InetSocketAddress("127.0.0.1", port + 99), 1_000);
    webhook.createContext(
        "/",
        post -> {
          try (post) {
            post.getRequestBody().readAllBytes();
            alerts.incrementAndGet();
            lastAlertMs.set(System.currentTimeMillis());
            post.sendResponseHeaders(204, -1);
          }
        });
    webhook.start();
    try (var client = TallyhallClient.connect("127.0.0.1:" + (port + 3))) {
      call(port, "PUT", "admin/webhook", "{\"url\": \"http://127.0.0.1:" + (port + 99) + "/\"}");
      call(port, "PUT", "plans/p", PLAN.formatted("\"period\": \"month\", \"anchor\": \"" + end + "\""));
      signUp(port, workspaces);
      long spareMs = end.minusSeconds(SECONDS_BEFORE).toEpochMilli() - System.currentTimeMillis();
      if (spareMs < 0) {
        throw new IllegalStateException("the sign-ups took too long; raise LEAD");
      }
      print(charge(client, workspaces, rate, end), rate);
      System.out.printf(
          "%d alerts of %d, the last %.1f s after the end%n",
          alerts.get(), workspaces, (lastAlertMs.get() - end.toEpochMilli()) / 1e3);
    } finally {
      webhook.stop(0);
    }
  }

  private static void signUp(int port, int workspaces) {
    List<CompletableFuture<Void>> setters = new ArrayList<>();
    AtomicInteger next = new AtomicInteger();
    Runnable setter =
        () -> {
          for (int i; (i = next.getAndIncrement()) < workspaces; ) {
            call(port + i % 3, "PUT", "workspaces/w" + i, "{\"plan\": \"p\"}");
            call(
                port + i % 3,
                "POST",
                "workspaces/w" + i + "/limits/prepaid/grants",
                "{\"key\": \"g\", \"amount\": 50000, \"expires_at\": \"never\"}");
          }
        };
    for (int i = 0; i < SETTERS; i++) {
      setters.add(CompletableFuture.runAsync(setter, Thread::startVirtualThread));
    }
    setters.forEach(CompletableFuture::join);
  }

  /** From now on. Returns the waits around the end in milliseconds, each from its intended start. */
  private static double[] charge(TallyhallClient client, int workspaces, int rate, Instant end) {
    Amounts amounts = Amounts.of(Map.of("cents", 2L, "requests", 1L, "tokens", 14L));
    long leadMs = end.minusSeconds(SECONDS_BEFORE).toEpochMilli() - System.currentTimeMillis();
    long zero = System.nanoTime() + leadMs * 1_000_000;
    double[] waits = new double[rate * (SECONDS_BEFORE + SECONDS_AFTER)];
    List<CompletableFuture<?>> timed = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    for (int i = (int) (-leadMs * rate / 1_000); i < waits.length; i++) {
      long due = zero + i * 1_000_000_000L / rate;
      LockSupport.parkNanos(due - System.nanoTime());
      var decision = client.chargeAsync("w" + random.nextInt(workspaces), amounts);
      int number = i;
      if (number >= 0) {
        timed.add(
            decision.thenAccept(
                it -> waits[number] = it.allowed() ? (System.nanoTime() - due) / 1e6 : 1e9));
      }
    }
    timed.forEach(CompletableFuture::join);
    return waits;
  }

  private static void print(double[] waits, int rate) {
    double[] p99 = new double[waits.length / rate];
    for (int second = 0; second < p99.length; second++) {
      Arrays.sort(waits, second * rate, (second + 1) * rate);
      p99[second] = waits[second * rate + rate * 99 / 100];
    }
    System.out.println("p99 before: " + show(p99, 0, SECONDS_BEFORE));
    System.out.println("p99 after: " + show(p99, SECONDS_BEFORE, p99.length));
    System.out.printf(
        "usual p99 %.1f ms; worst after the end %.1f ms%n",
        Arrays.stream(p99, 0, SECONDS_BEFORE).sorted().toArray()[SECONDS_BEFORE / 2],
        Arrays.stream(p99, SECONDS_BEFORE, p99.length).max().orElseThrow());
  }

  private static String show(double[] values, int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "%.1f".formatted(values[i])).collect(Collectors.joining(" "));
  }

  /** Each of these calls may be repeated. */
  private static void call(int port, String method, String path, String body) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/" + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<String> answer;
    do {
      answer = HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    } while (answer.statusCode() > 502);
    if (answer.statusCode() != 200) {
      throw new IllegalStateException(path + ": " + answer.body());
    }
  }
}
