package io.tallyhall.storage.records;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.platform.Clock;
import io.tallyhall.storage.KeyRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tables whose records are in files already, kept a little longer. Most resends come within
 * seconds, and finding them here costs a fraction of a disk read.
 */
final class FlushedTables {
  /** Past a call's last resends, since reading one from a file costs as much as ten new calls. */
  private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MAX_TABLES = 10;

  private record Kept(MemTable table, long sinceNanos) {}

  private final Clock clock;
  private final List<Kept> oldestFirst = new ArrayList<>();

  FlushedTables(Clock clock) {
    this.clock = clock;
  }

  void add(MemTable table) {
    if (oldestFirst.size() == MAX_TABLES) {
      oldestFirst.removeFirst();
    }
    oldestFirst.add(new Kept(table, clock.nanos()));
  }

  KeyRecords.@Nullable Stored find(Position position, long hash) {
    long touched = 0;
    for (int i = 0; i < oldestFirst.size(); i++) {
      touched += oldestFirst.get(i).table().touch(hash);
    }
    Prefetch.keep(touched);
    KeyRecords.Stored found = null;
    for (int i = oldestFirst.size() - 1; i >= 0 && found == null; i--) {
      found = oldestFirst.get(i).table().newest(position, hash, null);
    }
    return found;
  }

  /** Lets go of the tables that have been kept long enough, and returns one of them for reuse. */
  @Nullable MemTable release() {
    MemTable released = null;
    while (oldestFirst.size() == MAX_TABLES
        || (!oldestFirst.isEmpty()
            && clock.nanos() - oldestFirst.getFirst().sinceNanos() > KEEP_NANOS)) {
      released = oldestFirst.removeFirst().table();
    }
    return released;
  }
}
