package io.tallyhall.range;

import io.tallyhall.api.Position;
import io.tallyhall.range.leader.Containment;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.RecordPages;
import java.util.function.Consumer;

/**
 * The record store as leaders read it: with the records of the entry that is being applied, and
 * with each result handled under the guard of whoever asked.
 */
final class LeadersRecords implements KeyRecords {
  private final KeyRecords store;
  private final EntryEffects ofEntry;
  private final Containment containment;

  LeadersRecords(KeyRecords store, EntryEffects ofEntry, Containment containment) {
    this.store = store;
    this.ofEntry = ofEntry;
    this.containment = containment;
  }

  @Override
  public void put(Position position, long endedAtMs, byte[] payload, int payloadLength) {
    throw new AssertionError("only applying an entry puts records");
  }

  @Override
  public void find(Position position, long ruledOut, Lookup lookup) {
    var guarded = new GuardedLookup(lookup, containment.forCall());
    ofEntry.onceStored(() -> store.find(position, ruledOut, guarded));
  }

  @Override
  public boolean isAbsent(Position position, long ruledOut) {
    return ofEntry.areStored() && store.isAbsent(position, ruledOut);
  }

  @Override
  public RecordPages pages() {
    return (query, done, unavailable) -> {
      Consumer<Runnable> guard = containment.forCall();
      Consumer<RecordPages.Page> guardedDone = page -> guard.accept(() -> done.accept(page));
      ofEntry.onceStored(
          () -> store.pages().read(query, guardedDone, () -> guard.accept(unavailable)));
    };
  }

  @Override
  public void probeFiles(Position[] positions, int count, long[] results) {
    store.probeFiles(positions, count, results);
  }

  @Override
  public void prefetch(Position[] positions, int count) {
    store.prefetch(positions, count);
  }

  @Override
  public long remembersSinceMs(long nowMs) {
    return store.remembersSinceMs(nowMs);
  }

  @Override
  public long retentionMs() {
    return store.retentionMs();
  }

  @Override
  public long forgottenThroughMs(long nowMs) {
    return store.forgottenThroughMs(nowMs);
  }

  @Override
  public boolean hasRoom() {
    return store.hasRoom();
  }

  @Override
  public boolean hasRoomFor(Position position) {
    return store.hasRoomFor(position);
  }

  private record GuardedLookup(Lookup lookup, Consumer<Runnable> guard) implements Lookup {
    @Override
    public void found(Stored record) {
      guard.accept(() -> lookup.found(record));
    }

    @Override
    public void absent() {
      guard.accept(lookup::absent);
    }

    @Override
    public void unavailable() {
      guard.accept(lookup::unavailable);
    }

    @Override
    public void needsTheDisk() {
      guard.accept(lookup::needsTheDisk);
    }

    @Override
    public boolean isOfAnOldKey() {
      return lookup.isOfAnOldKey();
    }

    @Override
    public long deadlineNanos() {
      return lookup.deadlineNanos();
    }
  }
}
