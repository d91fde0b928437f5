package io.tallyhall.platform.fake;

import static java.util.Objects.requireNonNull;

import io.tallyhall.platform.BootNote;
import io.tallyhall.platform.BootNote.Content;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The boot notes of one machine. */
public final class MemoryNotes {
  private record Stored(String place, Content content) {}

  private final Map<Long, Stored> byNode = new HashMap<>();

  /** For a process at that address. */
  public BootNote.Shelf at(String place) {
    return node -> new Note(node, place);
  }

  public void reboot() {
    byNode.clear();
  }

  private final class Note implements BootNote {
    private final long node;
    private final String place;
    private final @Nullable Stored found;

    Note(long node, String place) {
      this.node = node;
      this.place = place;
      found = byNode.get(node);
    }

    @Override
    public @Nullable Content found() {
      return found != null && found.place().equals(place) ? found.content() : null;
    }

    @Override
    public void write(Content content) {
      byNode.put(node, new Stored(place, content));
    }

    @Override
    public void advance(long end) {
      Content last = requireNonNull(byNode.get(node)).content();
      write(new Content(last.lineage(), last.foundRun(), last.foundEnd(), last.run(), end));
    }
  }
}
