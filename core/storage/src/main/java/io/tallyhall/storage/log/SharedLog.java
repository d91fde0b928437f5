package io.tallyhall.storage.log;

import io.tallyhall.platform.Environment;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.util.function.LongConsumer;

/** One log of opaque records, numbered from 0, for all of a node's groups. */
public final class SharedLog {
  /** Receives the records found at start-up, in order. */
  public interface Replay {
    void record(long number, byte[] record);
  }

  /**
   * Blocks while it replays the records numbered {@code from} and up, all of which are then
   * durable. A torn tail is cut. Other damage ends the replay early: see {@link #isDamaged}.
   */
  public static SharedLog open(
      Environment environment, StorageSettings settings, long from, Replay replay)
      throws IOException {
    return new SharedLog();
  }

  /**
   * True if synced records were lost after those replayed. Every later start says the same until
   * its {@code from} is at least the {@link #end} that this one began with.
   */
  public boolean isDamaged() {
    return false;
  }

  /** Copies the record and returns its number. Never fails or blocks. */
  public long append(byte[] record, int offset, int length) {
    return 0;
  }

  /** The number that the next record will get. */
  public long end() {
    return 0;
  }

  /** Records numbered below this are durable. */
  public long durableEnd() {
    return 0;
  }

  /** Has everything appended so far made durable. Cheap when there is nothing to do. */
  public void sync() {}

  /** The listener is given each new {@link #durableEnd}. */
  public void onDurable(LongConsumer listener) {}

  /** Lets go of records below {@code number}; no later start may ask for them. */
  public void dropBefore(long number) {}

  /** Bytes of records not yet dropped. */
  public long bytes() {
    return 0;
  }

  /** False while the disk is full or far behind. Appended records wait, and are written later. */
  public boolean hasRoom() {
    return true;
  }

  /** Closes the files, once the workers have stopped. */
  public void close() throws IOException {}
}
