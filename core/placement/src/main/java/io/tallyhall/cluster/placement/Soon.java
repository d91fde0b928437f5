package io.tallyhall.cluster.placement;

import io.tallyhall.platform.Timers;

/** Takes placement's next step in a moment, and once for all who ask meanwhile. */
final class Soon implements Runnable {
  private static final long GAP_MILLIS = 10;

  private final Timers timers;
  private final Runnable step;
  private boolean due;

  Soon(Timers timers, Runnable step) {
    this.timers = timers;
    this.step = step;
  }

  @Override
  public void run() {
    if (!due) {
      due = true;
      timers.after(
          GAP_MILLIS,
          () -> {
            due = false;
            step.run();
          });
    }
  }
}
