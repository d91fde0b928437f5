package io.tallyhall.storage.records;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.storage.log.LogPosition;
import java.util.ArrayList;
import java.util.List;

/**
 * What ties a manifest to the rest of its folder.
 *
 * @param saves the last save of each run that it descends from, oldest first
 * @param logSynced how far the log was durable when it was saved
 */
record Lineage(List<StoreVersion> saves, LogPosition logSynced) {
  static final Lineage NONE = new Lineage(List.of(), LogPosition.UNKNOWN);
  static final Lineage OF_VERSION_1 =
      new Lineage(List.of(StoreVersion.UNNUMBERED), LogPosition.UNKNOWN);

  /** Beyond those since the one that is needed, in case damage leaves an earlier state. */
  private static final int EARLIER_RUNS_KEPT = 16;

  boolean includes(StoreVersion version) {
    return saves.stream().anyMatch(save -> save.includes(version));
  }

  Lineage savedAgain(long run, LogPosition logNow) {
    List<StoreVersion> next = new ArrayList<>(saves);
    long before = !next.isEmpty() && next.getLast().run() == run ? next.removeLast().save() : 0;
    next.add(new StoreVersion(run, before + 1));
    return new Lineage(next, logNow);
  }

  Lineage trimmedFor(StoreVersion needed) {
    int at = saves.stream().map(StoreVersion::run).toList().indexOf(needed.run());
    return new Lineage(saves.subList(Math.max(0, at - EARLIER_RUNS_KEPT), saves.size()), logSynced);
  }

  ByteWriter write(ByteWriter out) {
    return logSynced.write(out.list(saves, StoreVersion::write));
  }

  static Lineage read(ByteReader in) {
    return new Lineage(in.list(StoreVersion::read), LogPosition.read(in));
  }
}
