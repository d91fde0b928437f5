package io.tallyhall.bench.stats;

/** What became of the calls of one kind that were meant to start in one stretch of time. */
public final class CallStats {
  public Waits waits = new Waits();

  /** From intended start to first send: the generator's own share of first-time waits. */
  public Waits lag = Waits.coarse();

  public long offered;
  public long attempts;
  public long moving;
  public long busy;
  public long timeouts;
  public long denied;

  /** Calls that were turned away at least once, and all their attempts after the first. */
  public long refused;

  public long furtherAttemptsOfRefused;

  public void add(CallStats other) {
    waits.add(other.waits);
    lag.add(other.lag);
    offered += other.offered;
    attempts += other.attempts;
    moving += other.moving;
    busy += other.busy;
    timeouts += other.timeouts;
    denied += other.denied;
    refused += other.refused;
    furtherAttemptsOfRefused += other.furtherAttemptsOfRefused;
  }
}
