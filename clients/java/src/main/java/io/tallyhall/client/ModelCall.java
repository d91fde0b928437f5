package io.tallyhall.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.api.Amounts;
import java.util.Map;

/**
 * One call of a model within a scope, which may have several, also at once. Its exact usage comes
 * last or not at all. It counts {@code input_tokens}, {@code output_tokens}, and {@code
 * cached_tokens} if the scope has that meter.
 */
public final class ModelCall {
  private static final String INPUT = "input_tokens";
  private static final String CACHED = "cached_tokens";
  private static final String OUTPUT = "output_tokens";
  private static final int BYTES_PER_TOKEN = 4;

  private final Reservation hold;
  private long bytes;
  private Amounts exact = Amounts.NONE;
  private Amounts estimated = Amounts.NONE;

  /** Make it once the model has taken the call. */
  public ModelCall(Reservation hold, String prompt) {
    this.hold = hold;
    estimate(INPUT, tokensIn(prompt.getBytes(UTF_8).length));
  }

  /** Estimates a piece of the reply. Throws {@link RefusedException} if the work must stop. */
  public void heard(String output) {
    long before = tokensIn(bytes);
    bytes += output.getBytes(UTF_8).length;
    estimate(OUTPUT, tokensIn(bytes) - before);
  }

  /** The call's exact totals replace its estimates. The input includes what was cached. */
  public void used(long input, long cached, long output) {
    synchronized (hold) {
      Amounts totals = hold.totals();
      Amounts pending = hold.estimated().beyond(totals);
      long apart = totals.has(CACHED) ? Math.min(cached, input) : 0;
      Amounts usage = Amounts.of(Map.of(INPUT, input - apart, OUTPUT, output)).atLeast(exact);
      usage = apart > 0 ? usage.atLeast(Amounts.of(CACHED, apart)) : usage;
      Amounts sums = usage.map((kind, n) -> totals.get(kind) + n - exact.get(kind));
      Amounts others = sums.map((kind, n) -> Math.max(0, pending.get(kind) - estimated.get(kind)));
      exact = usage;
      estimated = Amounts.NONE;
      hold.set(sums);
      if (!others.isZero()) {
        hold.estimate(sums.map((kind, n) -> n + others.get(kind)));
      }
    }
  }

  private void estimate(String kind, long more) {
    synchronized (hold) {
      estimated = estimated.atLeast(Amounts.of(kind, estimated.get(kind) + more));
      hold.estimate(Amounts.of(kind, hold.estimated().get(kind) + more));
    }
  }

  private static long tokensIn(long textBytes) {
    return (textBytes + BYTES_PER_TOKEN - 1) / BYTES_PER_TOKEN;
  }
}
