package io.tallyhall.server;

import io.netty.channel.EventLoop;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.routing.Resender;
import io.tallyhall.server.binary.BinaryConnection;
import io.tallyhall.server.http.Forwarder;
import io.tallyhall.server.runtime.DecisionBridge;
import io.tallyhall.server.runtime.RequestRoom;
import io.tallyhall.transport.LinkSettings;
import io.tallyhall.transport.LoopClient;
import io.tallyhall.transport.socket.BestTransport;
import java.util.function.Consumer;

/** Forwards one I/O thread's HTTP requests and relayed attempts to their ranges' leaders. */
final class Forwarding implements Forwarder, BinaryConnection.Relay {
  /** Long enough to ride out a failover unseen, and short enough for a caller to wait. */
  static final long TIMEOUT_MS = 2_000;

  private final LoopClient client;

  /** Shared with the forwarded calls, which have entered it before they come here. */
  private final RequestRoom room;

  /** The first seed in {@code settings} is this node. */
  Forwarding(EventLoop loop, LinkSettings settings, DecisionBridge bridge, RequestRoom room) {
    this.room = room;
    this.client = new LoopClient(loop, BestTransport.CHANNEL_TYPE, settings);
    client.linkLocally(settings.seeds().getFirst(), bridge);
  }

  @Override
  public void attempt(Request request, long timeoutMs, Consumer<Answer> done) {
    if (!room.admits(request)) {
      done.accept(RequestRoom.FULL);
      return;
    }
    int bytes = room.enter(request);
    client
        .router()
        .relay(
            request,
            timeoutMs,
            answer -> {
              room.leave(request, bytes);
              done.accept(answer);
            });
  }

  @Override
  public void send(Request request, long waitedMs, Resender.Listener answer) {
    Position position = request.position();
    long timeoutMs = TIMEOUT_MS + client.router().allowanceMs(request, position);
    client.resender().forward(request, position, timeoutMs - waitedMs, answer);
  }
}
