package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a scope's work may use, and when its hold must grow. Its keeper's lock guards it. */
final class Room {
  Amounts size;
  Amounts need = Amounts.NONE;
  @Nullable CompletableFuture<?> growth;
  private final Amounts step;
  private final UnaryOperator<Amounts> priced;
  private boolean wasRefused;

  Room(Amounts size, Amounts step, UnaryOperator<Amounts> priced) {
    this.size = size;
    this.step = step;
    this.priced = priced;
  }

  boolean isShort() {
    return !step.isZero() && !need.beyond(size).isZero();
  }

  /** Half a step early. After a refusal, only once more, when the room has run out. */
  @Nullable Amounts wanted() {
    if (step.isEmpty() || growth != null) {
      return null;
    }
    Amounts due =
        step.map((it, n) -> n > 0 && 2 * left(it) < (wasRefused ? 0 : n) ? need.get(it) + n : 0);
    return due.isZero() && !isShort() ? null : priced.apply(size.atLeast(need).atLeast(due));
  }

  void endGrowth(@Nullable Amounts grown) {
    growth = null;
    wasRefused = grown == null;
    size = grown == null ? size : grown;
  }

  private long left(String meter) {
    return size.get(meter) - need.get(meter);
  }
}
