package io.tallyhall.server.http;

import io.tallyhall.server.faults.Partition;
import io.tallyhall.server.faults.Slowdown;
import io.tallyhall.server.runtime.SystemClock;
import io.tallyhall.server.security.Scope;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** Faults that a node inflicts on itself. They exist only on a node started for testing. */
public final class TestingEndpoints {
  public static final String PREFIX = "/v1/testing/";

  private static final long MAX_MS = TimeUnit.DAYS.toMillis(3_650);
  private static final long MAX_DELAY_MS = 10_000;
  private static final TextForms.Names<Partition.From> SIDES =
      new TextForms.Names<>(Partition.From.values());

  private TestingEndpoints() {}

  /** Before the first connection. */
  public static void addTo(HttpApi api, Partition partition, Slowdown slowdown, SystemClock clock) {
    add(
        api.routes,
        "partition",
        body -> body.only("from", "for_ms").choice("from", SIDES),
        partition::set,
        Partition.From.NONE);
    add(
        api.routes,
        "skew",
        body -> body.only("ms", "for_ms").whole("ms", -MAX_MS, MAX_MS),
        clock::skew,
        0L);
    add(api.routes, "slow", TestingEndpoints::slowdown, slowdown::set, Slowdown.Settings.NONE);
  }

  private static Slowdown.Settings slowdown(JsonFields body) {
    body.only("delay_ms", "loss_percent", "cpu_percent", "disk_ms", "for_ms");
    long cpuPercent = body.has("cpu_percent") ? body.whole("cpu_percent", 0, 100) : 100;
    return new Slowdown.Settings(
        body.has("delay_ms") ? body.whole("delay_ms", 0, MAX_DELAY_MS) : 0,
        body.has("loss_percent") ? body.whole("loss_percent", 0, 100) : 0,
        cpuPercent,
        body.has("disk_ms") ? body.whole("disk_ms", 0, MAX_DELAY_MS) : 0,
        cpuPercent == 0 ? body.whole("for_ms", 1, MAX_MS) : 0);
  }

  /** A fault ends after {@code for_ms}, unless a later call has replaced it. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private static <T> void add(
      Routes routes, String name, Function<JsonFields, T> parse, Consumer<T> set, T healthy) {
    AtomicLong calls = new AtomicLong();
    routes.add(
        "POST " + PREFIX + name,
        Routes.Guard.of(Scope.ADMIN),
        call -> {
          JsonFields body = call.body();
          T fault = parse.apply(body);
          long forMs = body.has("for_ms") ? body.whole("for_ms", 1, MAX_MS) : MAX_MS;
          long number = calls.incrementAndGet();
          set.accept(fault);
          Runnable heal =
              () -> {
                if (calls.get() == number) {
                  set.accept(healthy);
                }
              };
          call.thread().schedule(heal, forMs, TimeUnit.MILLISECONDS);
          call.reply(Responses.ok(Map.of()));
        });
  }
}
