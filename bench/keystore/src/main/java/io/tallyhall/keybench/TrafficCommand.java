package io.tallyhall.keybench;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.client.Decision;
import io.tallyhall.client.TallyhallClient;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** An open loop, whose waits run from each call's intended start. */
@Command(
    name = "traffic",
    description =
        "Charge new keys in a history's workspaces and resend its old ones, until stopped. Prints a line of JSON each second.")
final class TrafficCommand implements Runnable {
  private static final int RAMP_SECONDS = 10;
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long NAP_NANOS = 500_000;

  @Parameters(index = "0", paramLabel = "SEEDS", description = "Binary addresses, with commas.")
  String seeds = "";

  @Parameters(index = "1", paramLabel = "HISTORY", description = History.SYNTAX)
  String described = "";

  @Option(names = "--new", description = "New keys a second, after a ramp of 10 s.")
  double newRate;

  @Option(names = "--old", description = "Resends a second, likewise.")
  double oldRate;

  @Option(names = "--open", description = "Calls beyond so many open ones count as undecided.")
  int mostOpen = 300_000;

  private final SplittableRandom random = new SplittableRandom();
  private final String run = Long.toHexString(random.nextLong()) + "-";
  private final AtomicLong open = new AtomicLong();
  private final AtomicLong wrong = new AtomicLong();
  private final AtomicLong undecided = new AtomicLong();
  private final Set<String> kindsOfWrong = ConcurrentHashMap.newKeySet();
  private final AtomicLong voided = new AtomicLong();
  private final AtomicLong replayed = new AtomicLong();
  private final Recorder newWaits = new Recorder(3);
  private final Recorder oldWaits = new Recorder(3);
  private long serial;

  @Override
  public void run() {
    History history = History.parse(described);
    try (TallyhallClient client = TallyhallClient.connect(seeds.split(","))) {
      long began = System.nanoTime();
      for (int second = 0; !System.out.checkError(); second++) {
        double ramp = Math.pow(Math.min(1, (second + 1.0) / RAMP_SECONDS), 2);
        sendForASecond(client, history, began + second * SECOND_NANOS, ramp);
        System.out.printf(
            Locale.ROOT,
            "{\"at\":%.1f,\"new\":%s,\"old\":%s,\"wrong\":%d,\"undecided\":%d,\"voided\":%d,\"replayed\":%d}%n",
            System.currentTimeMillis() / 1e3,
            json(newWaits),
            json(oldWaits),
            wrong.get(),
            undecided.get(),
            voided.get(),
            replayed.get());
      }
    }
  }

  private void sendForASecond(TallyhallClient client, History history, long began, double ramp) {
    double newDue = newRate > 0 ? 0 : Double.POSITIVE_INFINITY;
    double oldDue = oldRate > 0 ? 0 : Double.POSITIVE_INFINITY;
    for (long passed = 0; passed < SECOND_NANOS; LockSupport.parkNanos(NAP_NANOS)) {
      passed = Math.min(SECOND_NANOS, System.nanoTime() - began);
      for (; newDue < passed; newDue += SECOND_NANOS / (ramp * newRate)) {
        send(client, history, false, began + (long) newDue);
      }
      for (; oldDue < passed; oldDue += SECOND_NANOS / (ramp * oldRate)) {
        send(client, history, true, began + (long) oldDue);
      }
    }
  }

  private void send(TallyhallClient client, History history, boolean old, long dueNanos) {
    if (open.get() >= mostOpen) {
      undecided.incrementAndGet();
      return;
    }
    open.incrementAndGet();
    long number =
        old ? random.nextLong(history.count() / History.REAL_EVERY) * History.REAL_EVERY : serial++;
    String key = old ? History.key(number) : run + number;
    var charge = Request.Decide.charge(history.workspace(number), key, History.AMOUNTS);
    var _ =
        client
            .decideAsync(old ? charge.firstSentAt(history.timeMs(number)) : charge)
            .whenComplete(
                (decision, error) -> {
                  open.decrementAndGet();
                  (old ? oldWaits : newWaits)
                      .recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1_000);
                  if (error != null || decision.answer() instanceof Answer.Retry) {
                    undecided.incrementAndGet();
                  } else if (!old && decision.status() == Status.VOIDED) {
                    confirmVoided(client, charge);
                  } else if (!(decision.answer() instanceof Answer.Allowed allowed)
                      || (old && allowed.decidedAtMs() != history.timeMs(number))) {
                    countWrong(old ? "an old key" : "a new key", decision);
                  } else if (old) {
                    replayed.incrementAndGet();
                  }
                });
  }

  /** The client closes the key of a call that has timed out. That is right if it stays closed. */
  private void confirmVoided(TallyhallClient client, Request.Decide charge) {
    undecided.incrementAndGet();
    voided.incrementAndGet();
    var _ =
        client
            .decideAsync(charge)
            .thenAccept(
                again -> {
                  if (again.status() != Status.VOIDED
                      && !(again.answer() instanceof Answer.Retry)) {
                    countWrong("a voided key", again);
                  }
                });
  }

  private void countWrong(String kindOfKey, Decision decision) {
    wrong.incrementAndGet();
    if (kindsOfWrong.add(kindOfKey + decision.status())) {
      System.err.println("A wrong answer for " + kindOfKey + ": " + decision);
    }
  }

  private static String json(Recorder waits) {
    Histogram micros = waits.getIntervalHistogram();
    return String.format(
        Locale.ROOT,
        "{\"calls\":%d,\"p50_ms\":%.2f,\"p99_ms\":%.2f}",
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3);
  }
}
