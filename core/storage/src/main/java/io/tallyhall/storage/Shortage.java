package io.tallyhall.storage;

import java.util.Locale;

/** What a node lacks room in, and how badly. Nodes tell each other, so the names are fixed. */
public record Shortage(Resource resource, Level level) {
  public static final Shortage UNUSABLE_DISK = new Shortage(Resource.DISK, Level.UNWRITABLE);

  public enum Resource {
    DISK,
    INDEX_MEMORY;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** From the mildest to the worst. */
  public enum Level {
    /** It decides no new keys. The rest of its room is for settlements and for following. */
    SHORT,
    /** Nor does it take the new keys of other leaders. */
    FULL,
    /** Its log cannot be written, or its disk hangs. */
    UNWRITABLE
  }

  public boolean isFull() {
    return level != Level.SHORT;
  }
}
