package io.tallyhall.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Rules;
import java.util.regex.Pattern;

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

  /** A tokenizer cuts at each space beside a word, however a server cuts the text. */
  private static final Pattern WORD_GAP = Pattern.compile("(?U)(?<=\\S) | (?=\\S)");

  private final HoldKeeper keeper;
  private CallShare share = CallShare.NONE;
  private long input;
  private long cached;
  private long output;

  /** The text that no usage has counted yet. */
  private long bytes;

  /** The estimate of the prompt that was billed, as not cached, when the work was abandoned. */
  private long billedInput;

  private int adoptions;
  private long gaps;
  private long chunks;
  private boolean hasInput;
  private boolean inputIsFinal;
  private boolean outputIsCurrent;
  private boolean hasTextSinceUsage;

  /** Make it once the model has taken the call. */
  public ModelCall(Reservation hold, String prompt) {
    keeper = hold.keeper;
    input = tokensIn(prompt.getBytes(UTF_8).length);
    count(true);
  }

  /** Estimates a piece of the reply. Throws {@link RefusedException} if the work must stop. */
  public synchronized void heard(String text) {
    if (text.isEmpty()) {
      return;
    }
    bytes += text.getBytes(UTF_8).length;
    gaps += WORD_GAP.matcher(text).results().count();
    chunks++;
    hasTextSinceUsage = true;
    outputIsCurrent = false;
    count(true);
    keeper.checkNotStopped();
  }

  /**
   * The call's totals replace its estimates. The input includes what was cached. If no text was
   * {@link #heard}, the reply is whole, and this throws as that does.
   */
  public synchronized void used(long inputTokens, long cachedTokens, long outputTokens) {
    Rules.checkAmount(INPUT, inputTokens);
    Rules.checkAmount(CACHED, cachedTokens);
    Rules.checkAmount(OUTPUT, outputTokens);
    // A zero says nothing, nor does an output that stands still while text comes.
    if (outputTokens > 0 && outputTokens != output) {
      output = outputTokens;
      bytes = 0;
      outputIsCurrent = true;
    } else if (outputTokens > 0) {
      outputIsCurrent = !hasTextSinceUsage;
    }
    hasTextSinceUsage = false;
    cached = cachedTokens > 0 ? cachedTokens : cached;
    if (inputTokens > 0) {
      // Servers that give a usage in every chunk may name the cached part only in the last.
      inputIsFinal = !hasInput && outputTokens > 0 && chunks != 1;
      input = inputTokens;
      hasInput = true;
    }
    count(false);
    if (chunks == 0) {
      keeper.checkNotStopped();
    }
  }

  /** Whether a scope with these totals has a call's meters, and nothing on them yet. */
  static boolean isYetToCome(Amounts totals) {
    return totals.has(INPUT) && totals.has(OUTPUT) && totals.get(INPUT) + totals.get(OUTPUT) == 0;
  }

  private void count(boolean makesRoom) {
    int adoptionsBefore = adoptions;
    adoptions = keeper.tally.adoptions();
    if (adoptions != adoptionsBefore) {
      billedInput = Math.max(billedInput, share.estimated().get(INPUT));
    }
    long unbilled = Math.max(0, input - billedInput);
    boolean isApart = keeper.reserve.amounts().has(CACHED);
    long apart = isApart && hasInput ? Math.min(cached, unbilled) : 0;
    long unsure = outputIsCurrent ? 0 : tokensIn(bytes);
    // The only doubt about a usage's input is whether a part of it will turn out cached.
    boolean isLast = inputIsFinal && !hasTextSinceUsage;
    boolean isFinal = hasInput && (apart > 0 || isLast || !isApart);
    Amounts prompt = Amounts.of(INPUT, input - apart);
    Amounts counted = Amounts.of(CACHED, apart).withoutZeros().atLeast(Amounts.of(OUTPUT, output));
    Amounts estimated = Amounts.of(OUTPUT, unsure);
    long least = Math.min(Math.max(0, gaps - output), unsure);
    CallShare next =
        new CallShare(
            isFinal ? counted.atLeast(prompt) : counted,
            isFinal ? estimated : estimated.atLeast(prompt),
            Amounts.of(OUTPUT, least));
    keeper.revise(share, next, makesRoom);
    share = next;
  }

  private static long tokensIn(long textBytes) {
    return (textBytes + BYTES_PER_TOKEN - 1) / BYTES_PER_TOKEN;
  }
}
