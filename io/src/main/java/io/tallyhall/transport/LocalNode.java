package io.tallyhall.transport;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.wire.ClusterName;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node in this process, reached without a socket. */
public interface LocalNode {
  /**
   * Called on the client's event loop. {@code answer} may be called from any thread, but is
   * cheapest from that loop.
   */
  void attempt(Request request, Position position, long timeoutMs, Consumer<Answer> answer);

  /** What its hello would say. Called on the client's event loop. */
  default @Nullable ClusterName cluster() {
    return null;
  }
}
