package io.tallyhall.server.net;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Something that connections use up. A part is kept for each port, and the rest goes to any. */
final class SharedRoom {
  private final LongUnaryOperator sizeGivenTaken;
  private final int keptOneIn;
  private final List<Part> parts = new ArrayList<>();
  private long taken;

  SharedRoom(LongUnaryOperator sizeGivenTaken, int keptOneIn) {
    this.sizeGivenTaken = sizeGivenTaken;
    this.keptOneIn = keptOneIn;
  }

  synchronized long size() {
    return sizeGivenTaken.applyAsLong(taken);
  }

  /** For a port whose connections each take {@code cost}. */
  synchronized Part newPart(long cost) {
    Part part = new Part(cost);
    parts.add(part);
    return part;
  }

  final class Part {
    private final long cost;
    private long own;

    private Part(long cost) {
      this.cost = cost;
    }

    /** With {@code leaveSome}, room stays for telling a few later callers why they are refused. */
    boolean tryTake(boolean leaveSome) {
      synchronized (SharedRoom.this) {
        long size = size();
        long kept = size / keptOneIn;
        long free = size - taken;
        for (Part other : parts) {
          free -= other == this ? 0 : Math.max(0, kept - other.own);
        }
        long left = leaveSome ? Math.min(cost * ConnectionLimit.MAX_BEING_REFUSED, kept / 2) : 0;
        if (free - cost < left) {
          return false;
        }
        own += cost;
        taken += cost;
        return true;
      }
    }

    void giveBack() {
      synchronized (SharedRoom.this) {
        own -= cost;
        taken -= cost;
      }
    }
  }
}
