package io.tallyhall.raft;

/** A timeout in ticks that is raised beside slow peers, and falls back once they are prompt. */
final class AdaptiveTimeout {
  private final int base;
  private int ticks;
  private int promptTicks;

  /** Holds only until the peer has been prompt for one base timeout, as a starved one never is. */
  private int provisionalTicks;

  AdaptiveTimeout(int base) {
    this.base = base;
    this.ticks = base;
  }

  int ticks() {
    return Math.max(ticks, provisionalTicks);
  }

  boolean isRaised() {
    return ticks > base;
  }

  /** Silence up to this counts as prompt. The margin keeps the timeout from falling too soon. */
  int promptWithin() {
    return base / 2;
  }

  void raiseTo(int least) {
    ticks = Math.clamp(least, ticks, Timeouts.LONGEST);
    promptTicks = 0;
  }

  /** The silence may recur or may have been a cut that has healed, so only a doubling lasts. */
  void raiseAfter(int silentTicks) {
    raiseTo(2 * Math.min(silentTicks, ticks));
    provisionalTicks = Math.clamp(2L * silentTicks, provisionalTicks, Timeouts.LONGEST);
  }

  void tick(boolean prompt) {
    promptTicks = prompt ? Math.min(promptTicks + 1, Timeouts.PROMPT) : 0;
    if (promptTicks == Timeouts.PROMPT) {
      fallBack();
    } else if (promptTicks == base) {
      provisionalTicks = 0;
    }
  }

  void fallBack() {
    ticks = base;
    provisionalTicks = 0;
  }
}
