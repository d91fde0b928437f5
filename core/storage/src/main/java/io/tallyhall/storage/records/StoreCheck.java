package io.tallyhall.storage.records;

import io.tallyhall.storage.log.LogPosition;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** What start-up needs to decide whether a record store goes with the log and the checkpoint. */
public interface StoreCheck {
  /** Whether the store has every record that it had at that version, or knows of its loss. */
  boolean descendsFrom(StoreVersion version);

  /** How far the log was durable when the store was last saved. */
  LogPosition logSynced();

  /** The files that the manifest names, and that this start could not load. */
  List<String> unusableFiles();

  /** Goes on with the store, and blocks while it deletes the files that the manifest omits. */
  void keep(StoreVersion needed, Supplier<LogPosition> logSynced) throws IOException;

  /**
   * Blocks while it deletes every file and saves an empty store. On a full disk, a store that has
   * been used before is saved later.
   *
   * @param lost whether records were needed, which must then be fetched again
   */
  void discard(boolean lost, Supplier<LogPosition> logSynced) throws IOException;
}
