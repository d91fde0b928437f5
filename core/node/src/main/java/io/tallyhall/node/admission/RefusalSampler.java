package io.tallyhall.node.admission;

/**
 * Picks the refusals at the edge that the decision thread hears of, so that they count as demand
 * for placement and cost it next to nothing. One for each I/O thread.
 */
public final class RefusalSampler {
  /** How many refusals one sample stands for. A prime, so as not to fall in step with batches. */
  public static final int REFUSALS_PER_SAMPLE = 127;

  private int refusals;

  /** Counts a refusal, and says whether to pass it on. */
  public boolean sample() {
    refusals = (refusals + 1) % REFUSALS_PER_SAMPLE;
    return refusals == 0;
  }
}
