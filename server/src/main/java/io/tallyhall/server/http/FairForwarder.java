package io.tallyhall.server.http;

import io.tallyhall.api.Request;
import io.tallyhall.routing.Resender;

/** Shares one I/O thread's room for forwarded calls among workspaces. */
public final class FairForwarder {
  private final Forwarder forwarder;
  private final int maxCalls;

  /** Calls under way, by a hash of the workspace. */
  private final int[] callsByWorkspace = new int[1 << 12];

  private int calls;

  public FairForwarder(Forwarder forwarder, int maxCalls) {
    this.forwarder = forwarder;
    this.maxCalls = maxCalls;
  }

  /** A workspace may have as many calls as there is room left, so one that stalls leaves half. */
  boolean hasRoomFor(Request request) {
    return callsByWorkspace[slotOf(request)] < maxCalls - calls;
  }

  void send(Request request, Resender.Listener listener) {
    int slot = slotOf(request);
    calls++;
    callsByWorkspace[slot]++;
    forwarder.send(
        request,
        (answer, resent) -> {
          calls--;
          callsByWorkspace[slot]--;
          listener.ended(answer, resent);
        });
  }

  private int slotOf(Request request) {
    int hash = request instanceof Request.OnWorkspace named ? named.workspace().hashCode() : 0;
    return Math.floorMod(hash, callsByWorkspace.length);
  }
}
