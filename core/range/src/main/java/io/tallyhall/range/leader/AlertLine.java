package io.tallyhall.range.leader;

import io.tallyhall.api.Alert;
import io.tallyhall.platform.AlertReceiver;
import java.util.function.Consumer;

/** The way to the receiver of alerts, which all of a lane's leaders share. */
public final class AlertLine {
  private static final int MOST_AT_ONCE = 64;

  private final AlertReceiver receiver;
  private int underWay;

  public AlertLine(AlertReceiver receiver) {
    this.receiver = receiver;
  }

  /** Repeats get half, so that alerts on which the receiver hangs keep no new one back. */
  public boolean hasRoom(boolean forARepeat) {
    return underWay < (forARepeat ? MOST_AT_ONCE / 2 : MOST_AT_ONCE);
  }

  public void send(Alert alert, Consumer<Boolean> taken) {
    underWay++;
    receiver.send(
        alert,
        result -> {
          underWay--;
          taken.accept(result);
        });
  }

  public void noteDropped(int alerts) {
    receiver.noteDropped(alerts);
  }
}
