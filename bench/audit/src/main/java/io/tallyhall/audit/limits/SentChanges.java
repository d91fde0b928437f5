package io.tallyhall.audit.limits;

import static io.tallyhall.audit.history.AuditSettings.NEVER;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The puts and deletes of a limit, or of all limits with one name, in the order they were sent. */
public final class SentChanges {
  final List<SentChange> all = new CopyOnWriteArrayList<>();

  public boolean mayExist(long from, long to) {
    return anyInForce(false, from, to);
  }

  public boolean mustExist(long from, long to) {
    return wasPutBy(from) && !anyInForce(true, from, to);
  }

  boolean wasPutBy(long instant) {
    return !all.isEmpty() && all.getFirst().acknowledgedAt <= instant;
  }

  /** Whether one deletion can have lasted from the one instant to the other. */
  boolean mayBeDeletedThroughout(long from, long to) {
    return all.stream().anyMatch(c -> c.deletes && c.sentAt <= from && mayBeInForce(c, to, NEVER));
  }

  /** Whether the change can have been the latest at some instant of the interval. */
  boolean mayBeInForce(SentChange change, long from, long to) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).sentAt > change.acknowledgedAt && all.get(i).acknowledgedAt < from) {
        return false;
      }
    }
    return change.sentAt <= to;
  }

  public boolean mayHaveSize(long size, long from, long to) {
    return all.stream().anyMatch(c -> !c.deletes && c.amount == size && mayBeInForce(c, from, to));
  }

  public long largestSize() {
    return all.stream().mapToLong(change -> change.amount).max().orElse(0);
  }

  public void put(long size, long sentAt, long acknowledgedAt) {
    all.add(SentChange.of(size, false, sentAt, acknowledgedAt));
  }

  public void delete(long sentAt, long acknowledgedAt) {
    if (!all.getLast().deletes) {
      all.add(SentChange.of(all.getLast().amount, true, sentAt, acknowledgedAt));
    }
  }

  private boolean anyInForce(boolean deletes, long from, long to) {
    for (int i = all.size() - 1; i >= 0; i--) {
      if (all.get(i).deletes == deletes && mayBeInForce(all.get(i), from, to)) {
        return true;
      }
    }
    return false;
  }
}
