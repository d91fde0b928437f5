package io.tallyhall.platform;

import io.tallyhall.api.Alert;
import java.util.function.Consumer;

/** Where alerts go. It is called on the decision thread, and must not hold that up. */
public interface AlertReceiver {
  /** Takes none. */
  AlertReceiver NONE = (_, taken) -> taken.accept(false);

  /** An alert that is not taken by then counts as refused. */
  long TIMEOUT_MS = 10_000;

  /** Says once, on the decision thread, whether the alert was taken. */
  void send(Alert alert, Consumer<Boolean> taken);

  /** So many alerts will never be sent again, though they were not taken. */
  default void noteDropped(int alerts) {}
}
