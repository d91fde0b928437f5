package io.tallyhall.storage.records;

import java.io.IOException;
import java.util.function.Consumer;

/** Takes all the chunks of one {@link RecordExport}, in order. After a failure, begin again. */
public final class RecordImport {
  /** Several chunks may be under way; {@code done} is for flow control. A bad chunk fails. */
  public void add(byte[] chunk, Runnable done, Consumer<IOException> failed) {}

  /** When {@code done} runs the records are synced and found, and the bounds are not damaged. */
  public void finish(Runnable done, Consumer<IOException> failed) {}

  /** Gives up; no callback runs after it. Records that were already added may stay. */
  public void abandon() {}
}
