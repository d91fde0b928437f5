package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tallies of whole windows. Files never change, so a window that has the same files need not be
 * read for every backup. Beyond {@link #CAPACITY} the least recently used go. Thread-safe.
 */
final class KnownTallies {
  record Key(Bounds bounds, List<Long> fileIds) {}

  private static final int CAPACITY = 8_192;

  private final LinkedHashMap<Key, List<RecordTally>> tallies =
      new LinkedHashMap<>(16, 0.75f, true);

  synchronized @Nullable List<RecordTally> get(Key key) {
    return tallies.get(key);
  }

  synchronized void put(Key key, List<RecordTally> ofWindow) {
    tallies.put(key, ofWindow);
    if (tallies.size() > CAPACITY) {
      tallies.pollFirstEntry();
    }
  }
}
