package io.tallyhall.audit;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose outcome is not yet known. Each has a place in one array, and the place freed last
 * is taken first, so most keys come and go without a cache miss.
 */
final class OpenKeys {
  private @Nullable AuditedKey[] keys = new AuditedKey[16];
  private int[] freePlaces = new int[16];
  private int freeCount;
  private int placesUsed;

  void add(AuditedKey key) {
    if (freeCount == 0 && placesUsed == keys.length) {
      keys = Arrays.copyOf(keys, 2 * placesUsed);
      freePlaces = new int[keys.length];
    }
    key.place = freeCount > 0 ? freePlaces[--freeCount] : placesUsed++;
    keys[key.place] = key;
  }

  void remove(AuditedKey key) {
    keys[key.place] = null;
    freePlaces[freeCount++] = key.place;
  }

  List<AuditedKey> oldestFirst() {
    return Stream.of(keys)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(key -> key.number))
        .toList();
  }
}
