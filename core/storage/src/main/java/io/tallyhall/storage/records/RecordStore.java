package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.Environment;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.util.Optional;

/** All of a node's key records. */
public final class RecordStore implements KeyRecords {
  /** Blocks while it loads the filters. The clock is not read until the first timer. */
  public static RecordStore open(
      Environment environment, StorageSettings settings, AgreedClock clock, long retentionMs)
      throws IOException {
    return new RecordStore();
  }

  @Override
  public void put(Position position, long endedAtMs, byte[] payload, int payloadLength) {}

  @Override
  public void find(Position position, Lookup lookup) {}

  @Override
  public boolean hasRoom() {
    return true;
  }

  /** Runs {@code done}, never inside this call, once all that was put so far is in synced files. */
  public void flush(Runnable done) {}

  /** Begins an export of everything put so far within the bounds. Takes microseconds. */
  public RecordExport export(Bounds bounds) {
    return new RecordExport();
  }

  public RecordImport beginImport(Bounds bounds) {
    return new RecordImport();
  }

  /** About how many bytes the files hold within the bounds. */
  public long bytesWithin(Bounds bounds) {
    return 0;
  }

  /** A position after the first, with a {@code keyLow} of 0, that about halves those bytes. */
  public Optional<Position> midpoint(Bounds bounds) {
    return Optional.empty();
  }

  /**
   * True if records within the bounds were lost. That is remembered across restarts until an import
   * covers them or they would have expired; meanwhile a miss there is {@code unavailable}.
   */
  public boolean isDamaged(Bounds bounds) {
    return false;
  }

  /** The listener runs when {@link #isDamaged} has become true somewhere, after start-up. */
  public void onDamage(Runnable listener) {}

  /** Closes the files, once the workers have stopped. */
  public void close() throws IOException {}
}
