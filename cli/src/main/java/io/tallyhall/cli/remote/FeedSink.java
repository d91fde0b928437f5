package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Where {@code tallyhall feed} keeps rows. A crash drops both rows and cursor, or keeps both. */
interface FeedSink extends Closeable {
  /** Of the last run's last commit; null if there has been none. */
  @Nullable String cursor();

  void append(JsonNode rows) throws IOException;

  /** Whether what has been appended should be committed now. */
  boolean isFull() throws IOException;

  /** {@code next} must follow the last row that was appended. */
  void commit(String next, String completeThrough) throws IOException;

  /**
   * The same, but it may return first, and then a later call throws its failure.
   *
   * @param committed is run on any thread
   */
  default void commitSoon(String next, String completeThrough, Runnable committed)
      throws IOException {
    commit(next, completeThrough);
    committed.run();
  }
}
