package io.tallyhall.server.runtime;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.fairness.FairShares;
import io.tallyhall.node.admission.ConcurrencyLimiter;

/**
 * Bounds the heap that one I/O thread's requests take while they are under way. Once the room is
 * full, only workspaces with less than an equal share of it may enter, up to four rooms in all.
 */
public final class RequestRoom {
  public static final Answer FULL =
      new Answer.Retry(
          Status.BUSY, Answer.Retry.nothingCharged("busy: too many calls under way"), 100, null);

  private static final int COUNTER_BITS = 12;
  private static final int HEAP_BYTES_PER_ROOM_BYTE = 32;

  /** A meter's name as an object, its amount, and their places in arrays. */
  private static final int METER_BYTES = 56;

  private final FairShares shares = new FairShares(COUNTER_BITS);
  private final int roomBytes;
  private final int callBytes;

  /** {@code callBytes} is what its user keeps for any request, apart from names and amounts. */
  public RequestRoom(int roomBytes, int callBytes) {
    this.roomBytes = roomBytes;
    this.callBytes = callBytes;
  }

  /** One of that many threads' part of the heap, or the size of {@code mostCalls} if less. */
  public static RequestRoom inHeap(long heapBytes, int threads, int callBytes, int mostCalls) {
    long part = heapBytes / HEAP_BYTES_PER_ROOM_BYTE / threads;
    return new RequestRoom((int) Math.min(part, (long) callBytes * mostCalls), callBytes);
  }

  /** Settlements free budget and memory, so they are the last to be refused. */
  public boolean admits(Request request) {
    return shares.admits(
        ConcurrencyLimiter.hashOf(request), request.settles() ? 2 * roomBytes : roomBytes);
  }

  /** Returns the bytes to give to {@link #leave}. */
  public int enter(Request request) {
    int bytes = callBytes + (request instanceof Request.Decide call ? contentBytes(call) : 0);
    shares.enter(ConcurrencyLimiter.hashOf(request), bytes);
    return bytes;
  }

  public void leave(Request request, int bytes) {
    leave(ConcurrencyLimiter.hashOf(request), bytes);
  }

  /** By {@link ConcurrencyLimiter#hashOf}, for a request that has long left the cache. */
  void leave(int workspace, int bytes) {
    shares.leave(workspace, bytes);
  }

  /** Names are kept both as text and as bytes. */
  private static int contentBytes(Request.Decide call) {
    int bytes = 2 * (call.workspace().length() + call.keyBytes().length + call.owner().length());
    Amounts amounts = call.amounts();
    for (int i = 0; i < amounts.size(); i++) {
      bytes += METER_BYTES + amounts.meter(i).length();
    }
    return bytes;
  }
}
