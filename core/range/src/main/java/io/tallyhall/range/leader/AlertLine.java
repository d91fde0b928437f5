package io.tallyhall.range.leader;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Position;
import io.tallyhall.platform.AlertReceiver;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The way to the receiver of alerts, which all of a lane's leaders share. */
public final class AlertLine {
  private static final int MOST_AT_ONCE = 64;

  private static final long PROMPT_NANOS = 1_000_000_000;

  private final AlertReceiver receiver;
  private final LongSupplier clock;
  private final Containment containment;

  /** By id, so each unsent alert has at most one place. */
  private final SequencedMap<Position, Runnable> repeats = new LinkedHashMap<>();

  private int underWay;

  /** Of the answers since the last alert that was promptly taken. */
  private long badAnswers;

  /** Of the last answer, or of the first alert that was sent after all were answered. */
  private long heardAtNanos;

  public AlertLine(AlertReceiver receiver, Containment containment, LongSupplier clock) {
    this.clock = clock;
    this.containment = containment;
    this.receiver = receiver;
  }

  public boolean hasRoom() {
    return underWay < MOST_AT_ONCE;
  }

  /** Whether the receiver takes alerts within a second, as far as is known. */
  public boolean isPrompt() {
    return badAnswers < MOST_AT_ONCE / 2
        && (underWay == 0 || clock.getAsLong() - heardAtNanos < 2 * PROMPT_NANOS);
  }

  /** One that waits already keeps its place. */
  public void awaitTurn(Alert alert, Runnable repeat) {
    repeats.put(alert.id(), containment.forLeader(repeat));
  }

  /**
   * Repeats get half, so that alerts on which the receiver hangs keep no new one back. Returns
   * whether that half is full.
   */
  public boolean giveTurns() {
    while (underWay < MOST_AT_ONCE / 2 && !repeats.isEmpty()) {
      repeats.pollFirstEntry().getValue().run();
    }
    return underWay >= MOST_AT_ONCE / 2;
  }

  public void send(Alert alert, Consumer<Boolean> taken) {
    Consumer<Runnable> guard = containment.forCall();
    long sentAtNanos = clock.getAsLong();
    heardAtNanos = underWay == 0 ? sentAtNanos : heardAtNanos;
    receiver.send(
        alert,
        result -> {
          underWay--;
          heardAtNanos = clock.getAsLong();
          badAnswers = result && heardAtNanos - sentAtNanos < PROMPT_NANOS ? 0 : badAnswers + 1;
          guard.accept(() -> taken.accept(result));
        });
    // Only now, since an alert on which the receiver throws would keep its place for good.
    underWay++;
  }

  public void noteDropped(int alerts) {
    receiver.noteDropped(alerts);
  }
}
