import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.client.TallyhallClient;
import org.HdrHistogram.ConcurrentHistogram;

// What clients/bench/charge.mjs does, for the Java client. Arguments: SEED SECONDS CALLERS

final String workspace = UUID.randomUUID().toString();
final ConcurrentHistogram waits = new ConcurrentHistogram(3);
final LongAdder allowed = new LongAdder();
long start;
long end;

void main(String[] arguments) throws Exception {
  int seconds = Integer.parseInt(arguments[1]);
  int callers = Integer.parseInt(arguments[2]);
  try (var client = TallyhallClient.connect(arguments[0])) {
    client.putLimit(workspace, "tokens", LimitSpec.of("tokens", PeriodKind.LIFETIME), 1L << 49);
    start = System.nanoTime() + 2_000_000_000L;
    end = start + seconds * 1_000_000_000L;
    var done = Stream.generate(CompletableFuture<Void>::new).limit(callers).toList();
    done.forEach(it -> charge(client, it));
    long cpu = -cpuNanosAt(start) + cpuNanosAt(end);
    done.forEach(CompletableFuture::join);
    if (((Answer.Usage) client.send(new Request.ReadUsage(workspace, null))).limits().getFirst().used() != allowed.sum()) {
      throw new AssertionError("the usage differs from what was allowed");
    }
    System.out.printf(
        "Java, %d at once: %d decisions/s, p50 %.2f ms, p99 %.2f ms, %.1f us of CPU each%n",
        callers,
        waits.getTotalCount() / seconds,
        waits.getValueAtPercentile(50) / 1e6,
        waits.getValueAtPercentile(99) / 1e6,
        cpu / 1e3 / waits.getTotalCount());
  }
}

long cpuNanosAt(long time) throws InterruptedException {
  TimeUnit.NANOSECONDS.sleep(time - System.nanoTime());
  return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
}

void charge(TallyhallClient client, CompletableFuture<Void> done) {
  long began = System.nanoTime();
  client
      .chargeAsync(workspace, Amounts.of("tokens", 1))
      .thenAccept(
          decision -> {
            if (!decision.allowed()) {
              throw new AssertionError(decision);
            }
            allowed.increment();
            long now = System.nanoTime();
            if (now >= end) {
              done.complete(null);
              return;
            }
            if (now >= start) {
              waits.recordValue(now - began);
            }
            charge(client, done);
          })
      .exceptionally(
          failure -> {
            done.completeExceptionally(failure);
            return null;
          });
}
