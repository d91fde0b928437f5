package io.tallyhall.bench.caller;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.routing.AttemptListener;
import io.tallyhall.transport.LoopClient;

/**
 * The Java client.
 *
 * @param resends whether the library resends within each attempt's time
 */
public record JavaCaller(LoopClient client, boolean resends) implements Caller {
  @Override
  public void attempt(
      Request request, Position position, long timeoutMs, AttemptListener listener) {
    if (resends) {
      client.resender().send(request, position, timeoutMs, listener::answered);
    } else {
      client.router().attempt(request, position, timeoutMs, listener);
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
