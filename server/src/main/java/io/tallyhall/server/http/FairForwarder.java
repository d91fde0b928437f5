package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.routing.Resender;
import io.tallyhall.server.runtime.RequestRoom;

/**
 * Shares one I/O thread's room for forwarded calls, so that a stalled workspace cannot take all.
 */
public final class FairForwarder {
  private final Forwarder forwarder;
  private final RequestRoom room;

  public FairForwarder(Forwarder forwarder, RequestRoom room) {
    this.forwarder = forwarder;
    this.room = room;
  }

  boolean hasRoomFor(Request request) {
    return room.admits(request);
  }

  void send(Request request, long waitedMs, Resender.Listener listener) {
    int bytes = room.enter(request);
    forwarder.send(
        request,
        waitedMs,
        new Resender.Listener() {
          @Override
          public void ended(Answer answer, boolean resent) {
            room.leave(request, bytes);
            listener.ended(answer, resent);
          }

          @Override
          public boolean wantsResends() {
            return listener.wantsResends();
          }
        });
  }
}
