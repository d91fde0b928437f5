package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.fairness.FairShares;
import io.tallyhall.routing.Resender;

/**
 * Shares one I/O thread's room for forwarded calls, so that a stalled workspace cannot take all.
 */
public final class FairForwarder {
  private static final int COUNTER_BITS = 12;

  private final Forwarder forwarder;
  private final int room;
  private final FairShares shares = new FairShares(COUNTER_BITS);

  public FairForwarder(Forwarder forwarder, int room) {
    this.forwarder = forwarder;
    this.room = room;
  }

  boolean hasRoomFor(Request request) {
    return shares.admits(workspaceOf(request), room);
  }

  void send(Request request, long waitedMs, Resender.Listener listener) {
    int workspace = workspaceOf(request);
    shares.enter(workspace, 1);
    forwarder.send(
        request,
        waitedMs,
        new Resender.Listener() {
          @Override
          public void ended(Answer answer, boolean resent) {
            shares.leave(workspace, 1);
            listener.ended(answer, resent);
          }

          @Override
          public boolean wantsResends() {
            return listener.wantsResends();
          }
        });
  }

  private static int workspaceOf(Request request) {
    return request instanceof Request.OnWorkspace named ? named.workspace().hashCode() : 0;
  }
}
