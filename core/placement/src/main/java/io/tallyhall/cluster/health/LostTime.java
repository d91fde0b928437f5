package io.tallyhall.cluster.health;

import io.tallyhall.cluster.load.CoreTimes;
import io.tallyhall.cluster.load.ResourceMeter;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Timers;

/**
 * Measures the time for which this node is kept from running. A host's theft comes in pieces too
 * short for a timer to show, and the kernel counts it. Throttling, a starved core and a host that
 * hides its theft all make timers late. The node's own work never counts, or its load would make
 * every leader look robbed.
 */
public final class LostTime {
  private static final long MILLI = 1_000_000;

  /** A beat, or another thread's turn on the core, makes a timer this late. */
  private static final long USUAL_LATENESS_NANOS = 3 * MILLI;

  private static final long SHORTEST_GAP_MILLIS = 4;

  /** No divisor of the 100 ms over which Linux throttles a container. */
  private static final long LONGEST_GAP_MILLIS = 70;

  /** It looks often if the thread has this many inputs between two looks anyway. */
  private static final int INPUTS_PER_LOOK = 4;

  /** Rare looks miss most of a loss, so one that they do show is looked at often. */
  private static final double SUSPECT_SHARE = 0.1;

  private static final long SLICE_NANOS = 20 * MILLI;
  private static final long CALM_SLICE_NANOS = 40 * MILLI;

  private final Clock clock;
  private final Timers timers;
  private final ResourceMeter resources;
  private final Probation probation = new Probation();
  private LossHistory history = new LossHistory();
  private Runnable listener = () -> {};
  private boolean wanted;
  private boolean running;
  private long gapMillis = LONGEST_GAP_MILLIS;
  private long pacedAtMillis;
  private long pacedAtInputs;
  private long lookedNanos;
  private long threadNanos;
  private long wantedNanos;
  private long slicedNanos;
  private long processNanos;
  private long stolenNanos;
  private long stalledNanos;
  private long latestNanos;
  private double heldShare;

  public LostTime(Clock clock, Timers timers, ResourceMeter resources) {
    this.clock = clock;
    this.timers = timers;
    this.resources = resources;
    pacedAtMillis = timers.nowMillis();
  }

  /** The listener runs whenever the figures may have changed. */
  public void watch(Runnable changed) {
    listener = changed;
  }

  /** See {@link io.tallyhall.cluster.load.Load#lostShare}. */
  public double share() {
    double held = probation.lasts(timers.nowMillis()) ? heldShare : 0;
    return Math.rint(100 * Math.max(history.share(), held)) / 100;
  }

  /** A follower whose {@link #share} is below this would clearly do better. */
  public double provedAbove() {
    return history.provedAbove();
  }

  /** The part of its time that the node has had since the loss began. */
  public double runningShare() {
    return 1 - history.provingShare();
  }

  /** The node gives up load for this loss. An idle one shows little, so the share is kept. */
  public void hold() {
    long now = timers.nowMillis();
    heldShare = Math.max(history.share(), probation.lasts(now) ? heldShare : 0);
    probation.faultShown(now);
  }

  /** Call a few times a second. An idle node measures nothing, so that it can sleep. */
  void measureIf(boolean isWanted) {
    wanted = isWanted;
    long elapsedMillis = timers.nowMillis() - pacedAtMillis;
    long inputs = resources.inputs() - pacedAtInputs;
    pacedAtMillis += elapsedMillis;
    pacedAtInputs += inputs;
    boolean isBusy = inputs * SHORTEST_GAP_MILLIS >= INPUTS_PER_LOOK * elapsedMillis;
    gapMillis = isBusy || isSuspect() ? SHORTEST_GAP_MILLIS : LONGEST_GAP_MILLIS;
    if (wanted && !running) {
      running = true;
      CoreTimes times = resources.coreTimes();
      lookedNanos = clock.nanos();
      slicedNanos = lookedNanos;
      threadNanos = times.ofThread();
      wantedNanos = times.ofThreadWithWaits();
      processNanos = times.ofProcess();
      stolenNanos = times.stolen();
      stalledNanos = 0;
      lookLater();
    }
  }

  /** How late a timer has been since the last call, for any reason. */
  double takeLatestMillis() {
    long latest = latestNanos;
    latestNanos = 0;
    return (double) latest / MILLI;
  }

  /** On a fixed beat, or the timer would fall in step with the moments when this thread runs. */
  private void lookLater() {
    long delayMillis = gapMillis - Math.floorMod(timers.nowMillis(), gapMillis);
    long dueNanos = clock.nanos() + delayMillis * MILLI;
    timers.after(delayMillis, () -> look(dueNanos));
  }

  private void look(long dueNanos) {
    long now = clock.nanos();
    long lateNanos = now - dueNanos;
    boolean endsSlice = now - slicedNanos >= (isSuspect() ? SLICE_NANOS : CALM_SLICE_NANOS);
    if (lateNanos > USUAL_LATENESS_NANOS || endsSlice || isSuspect()) {
      readClocks(now - lookedNanos, lateNanos);
    }
    latestNanos = Math.max(latestNanos, lateNanos);
    lookedNanos = now;
    running = wanted;
    if (!running) {
      history = new LossHistory();
      listener.run();
      return;
    }
    lookLater();
    if (endsSlice) {
      endSlice(now - slicedNanos);
      listener.run();
    }
  }

  private boolean isSuspect() {
    return history.share() > SUSPECT_SHARE;
  }

  /**
   * A reading costs tens of microseconds, so a calm node skips most. Work from before the last look
   * then excuses a part of the stall, which can only make the loss seem smaller.
   */
  private void readClocks(long sinceLookNanos, long lateNanos) {
    long threadRan = resources.coreTimes().ofThread() - threadNanos;
    long threadWanted = resources.coreTimes().ofThreadWithWaits() - wantedNanos;
    long processRan = resources.coreTimes().ofProcess() - processNanos;
    if (lateNanos > USUAL_LATENESS_NANOS) {
      // The stall began at some time before the timer was due.
      long stall = lateNanos + SHORTEST_GAP_MILLIS * MILLI / 2;
      long absent = Math.clamp(sinceLookNanos - threadRan, 0, stall);
      long waited = Math.max(0, threadWanted - threadRan);
      // While its other threads run, a wait for a core comes from the node's own load.
      stalledNanos += Math.max(0, absent - Math.clamp(processRan - threadRan, 0, waited));
    }
    threadNanos += threadRan;
    wantedNanos += threadWanted;
    processNanos += processRan;
  }

  private void endSlice(long nanos) {
    long takenNanos = resources.coreTimes().stolen() - stolenNanos;
    long lostNanos = Math.max(takenNanos, stalledNanos);
    history.add((double) nanos / MILLI, (double) Math.clamp(lostNanos, 0, nanos) / MILLI);
    slicedNanos += nanos;
    stolenNanos += takenNanos;
    stalledNanos = 0;
  }
}
