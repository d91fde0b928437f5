package io.tallyhall.storage.records;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/** The records within some bounds, as they were when the export began, in chunks. */
public final class RecordExport {
  /**
   * Reads the next chunk, of about 256 KB at most, or nothing at the end. One call at a time. Fails
   * with {@link DamagedException} if a record may be missing.
   */
  public void next(Consumer<Optional<byte[]>> done, Consumer<IOException> failed) {}

  /** Lets go of the files. Must be called, and may be at any time; no callback runs after it. */
  public void close() {}
}
