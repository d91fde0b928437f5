package io.tallyhall.range.leader;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Position;
import io.tallyhall.platform.AlertReceiver;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** The way to the receiver of alerts, which all of a lane's leaders share. */
public final class AlertLine {
  private static final int MOST_AT_ONCE = 64;

  private final AlertReceiver receiver;
  private final Containment containment;

  /** By id, so each unsent alert has at most one place. */
  private final SequencedMap<Position, Runnable> repeats = new LinkedHashMap<>();

  private int underWay;

  public AlertLine(AlertReceiver receiver, Containment containment) {
    this.containment = containment;
    this.receiver = receiver;
  }

  public boolean hasRoom() {
    return underWay < MOST_AT_ONCE;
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
    receiver.send(
        alert,
        result -> {
          underWay--;
          guard.accept(() -> taken.accept(result));
        });
    // Only now, since an alert on which the receiver throws would keep its place for good.
    underWay++;
  }

  public void noteDropped(int alerts) {
    receiver.noteDropped(alerts);
  }
}
