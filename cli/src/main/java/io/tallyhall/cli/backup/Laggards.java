package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupManifest.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The ranges that a quick round cannot copy. They keep their parts of the last backup, and so do
 * the other ranges of their workspaces, whose images must fit together. Thread-safe.
 */
final class Laggards {
  /**
   * @param behind the stretches that keep their earlier parts, each of whole workspaces
   */
  record Settled(List<Part> parts, List<Bounds> behind) {}

  private final Set<Bounds> ranges = ConcurrentHashMap.newKeySet();

  /** Returns what stands for it until {@link #settle}. */
  Part add(Bounds range) {
    ranges.add(range);
    return Part.lost(range);
  }

  boolean shareAWorkspaceWith(Position position) {
    return ranges.stream().anyMatch(Bounds.ofWorkspace(position)::overlaps);
  }

  static Settled settle(List<Part> copied, BackupManifest before) {
    var settled = new Settled(new ArrayList<>(), new ArrayList<>());
    List<Part> linked = new ArrayList<>();
    for (Part part : copied) {
      linked.add(part);
      Position last = part.bounds().last();
      if (!last.equals(last.lastOfWorkspace())) {
        continue;
      } else if (linked.stream().anyMatch(it -> it.source() == BackupManifest.Source.LOST)) {
        settled.behind.add(new Bounds(linked.getFirst().bounds().first(), last));
        settled.parts.addAll(before.within(settled.behind.getLast()).parts());
      } else {
        settled.parts.addAll(linked);
      }
      linked.clear();
    }
    return settled;
  }
}
