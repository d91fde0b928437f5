package io.tallyhall.platform;

import org.jspecify.annotations.Nullable;

/**
 * Says how far a node's log has been synced. It is kept in the machine's memory, so it outlives the
 * process, ends with a reboot, and is in no copy of the data folder.
 */
public interface BootNote {
  /** Where a machine keeps them. */
  interface Shelf {
    Shelf NONE = _ -> BootNote.NONE;

    /** That node's note, for the life of this process. Blocks. */
    BootNote open(long node);
  }

  /**
   * @param lineage shared by the processes that have each found the note of the one before
   * @param foundRun with {@code foundEnd}, the end of the log as the last process found it
   * @param run that process
   * @param end the number of the first record that it had not synced
   */
  record Content(long lineage, long foundRun, long foundEnd, long run, long end) {}

  BootNote NONE =
      new BootNote() {
        @Override
        public @Nullable Content found() {
          return null;
        }

        @Override
        public void write(Content content) {}

        @Override
        public void advance(long end) {}
      };

  /** What the last process left, if it ran since the boot, in this folder and at this address. */
  @Nullable Content found();

  /** A process that ends within this call leaves the old content, the new, or none. */
  void write(Content content);

  /** Replaces {@link Content#end} after a {@link #write}, at the cost of one write to memory. */
  void advance(long end);
}
