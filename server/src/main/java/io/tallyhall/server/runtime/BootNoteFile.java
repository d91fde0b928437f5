package io.tallyhall.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tallyhall.platform.BootNote;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A boot note as a mapped file on a tmpfs: its setting, and then the fields of its content. */
final class BootNoteFile implements BootNote {
  private static final int SETTING_HIGH = 0;
  private static final int SETTING_LOW = 1;
  private static final int LINEAGE = 2;
  private static final int FOUND_RUN = 3;
  private static final int FOUND_END = 4;
  private static final int RUN = 5;
  private static final int END = 6;
  private static final int BYTES = 7 * Long.BYTES;

  private static final VarHandle WORD = JAVA_LONG.arrayElementVarHandle();

  private final UUID setting;
  private final MemorySegment words;
  private final @Nullable Content found;

  @SuppressWarnings("unused") // The lock ends if the channel is collected.
  private final FileChannel locked;

  /** A note of another {@code setting} is not found, and is replaced by the first write. */
  BootNoteFile(FileChannel locked, UUID setting) throws IOException {
    this.locked = locked;
    this.setting = setting;
    if (locked.size() < BYTES) {
      // A full tmpfs fails this write. It would end the process at a write to the mapping.
      locked.write(ByteBuffer.allocate(BYTES), 0);
    }
    words = locked.map(FileChannel.MapMode.READ_WRITE, 0, BYTES, Arena.global());
    found =
        get(LINEAGE) != 0 && setting.equals(new UUID(get(SETTING_HIGH), get(SETTING_LOW)))
            ? new Content(get(LINEAGE), get(FOUND_RUN), get(FOUND_END), get(RUN), get(END))
            : null;
  }

  @Override
  public @Nullable Content found() {
    return found;
  }

  @Override
  public void write(Content content) {
    set(LINEAGE, 0);
    set(SETTING_HIGH, setting.getMostSignificantBits());
    set(SETTING_LOW, setting.getLeastSignificantBits());
    set(FOUND_RUN, content.foundRun());
    set(FOUND_END, content.foundEnd());
    set(RUN, content.run());
    set(END, content.end());
    set(LINEAGE, content.lineage());
  }

  @Override
  public void advance(long end) {
    set(END, end);
  }

  private long get(int index) {
    return words.getAtIndex(JAVA_LONG, index);
  }

  /** Volatile, so that no later write or message can come first. */
  private void set(int index, long value) {
    WORD.setVolatile(words, 0L, (long) index, value);
  }
}
