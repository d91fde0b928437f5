package io.tallyhall.platform;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking or long work beside the decision thread. */
public interface Workers {
  /** Work in different lanes never waits for each other. */
  enum Lane {
    /** Log writes and syncs: one at a time, in order. */
    LOG,
    /** Record look-ups that someone waits for: several at once. */
    READ,
    /** Sealing records, checkpoints and snapshots: one at a time, in order. */
    FLUSH,
    /** Merges: one at a time, in order. */
    MERGE
  }

  /** Work whose result is handed to the decision thread. */
  interface Job<T extends @Nullable Object> {
    T run() throws IOException;
  }

  /** Exactly one callback runs later on the decision thread. Any other exception stops the node. */
  <T extends @Nullable Object> void submit(
      Lane lane, Job<T> job, Consumer<T> done, Consumer<IOException> failed);
}
