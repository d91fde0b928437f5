package io.tallyhall.raft;

/** A timeout in ticks that is raised beside slow peers, and falls back once they are prompt. */
final class AdaptiveTimeout {
  private final int base;
  private int ticks;
  private int promptTicks;

  AdaptiveTimeout(int base) {
    this.base = base;
    this.ticks = base;
  }

  int ticks() {
    return ticks;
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

  void tick(boolean prompt) {
    promptTicks = prompt ? Math.min(promptTicks + 1, Timeouts.PROMPT) : 0;
    if (promptTicks == Timeouts.PROMPT) {
      fallBack();
    }
  }

  void fallBack() {
    ticks = base;
  }
}
