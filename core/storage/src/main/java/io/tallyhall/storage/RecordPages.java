package io.tallyhall.storage;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.List;
import java.util.function.Consumer;

/** Reads the records that ended within some times, a page at a time and in order of position. */
public interface RecordPages {
  /** A page ends once it has this many bytes of payload. */
  int MAX_PAGE_BYTES = 1 << 20;

  /**
   * Both times are included.
   *
   * @param firstByte only payloads that begin with it are wanted
   */
  record Query(Bounds bounds, long fromMs, long throughMs, int firstByte, int maxRecords) {}

  record Found(Position position, long endedAtMs, byte[] payload) {}

  /** Every wanted record up to {@code last}, once. No position is divided between two pages. */
  record Page(List<Found> records, Position last) {}

  /**
   * Sees everything put before the call, and writes nothing. It is {@code unavailable} if too many
   * pages are being read, or if a record may be missing.
   */
  void read(Query query, Consumer<Page> done, Runnable unavailable);
}
