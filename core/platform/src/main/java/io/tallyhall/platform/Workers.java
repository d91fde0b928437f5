package io.tallyhall.platform;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking or long work beside the decision thread. */
public interface Workers {
  /** Work in different lanes never waits for each other. */
  enum Lane {
    /** Log writes and syncs. The next is submitted only after the callback of the last. */
    LOG,
    /** Record look-ups that someone waits for: several at once. */
    READ,
    /** Sealing records, checkpoints and snapshots: one at a time, in order. */
    FLUSH,
    /** Merges: one at a time, in order. */
    MERGE,
    /** Reading records for snapshots and backups: several at once. */
    EXPORT,
    /**
     * Pages of line items, which must keep up with the decisions and so never rest: several at
     * once.
     */
    FEED;

    public boolean runsSeveralAtOnce() {
      return this == READ || this == EXPORT || this == FEED;
    }
  }

  /** Work whose result is handed to the decision thread. */
  interface Job<T extends @Nullable Object> {
    T run() throws IOException;
  }

  /** Exactly one callback runs later on the decision thread. Any other exception stops the node. */
  <T extends @Nullable Object> void submit(
      Lane lane, Job<T> job, Consumer<T> done, Consumer<IOException> failed);

  /**
   * From now on the lane's jobs go in small pieces, and rest that many times as long as they work.
   * No job is delayed by as much as a second. Does nothing where work takes no processor time.
   */
  default void pace(Lane lane, double restPerWork) {}
}
