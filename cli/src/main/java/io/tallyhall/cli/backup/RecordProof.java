package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.storage.records.RecordSpan;
import io.tallyhall.storage.records.RecordTally;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Makes the folder's records of one range the same as a replica's. It copies those that seem new,
 * compares every window's count and digest, and copies again each window that differs.
 *
 * @param slices have exactly the replica's records, each once
 * @param sourceLacksKeys the folder had more in some window, which the replica has not forgotten
 */
record RecordProof(List<Slice> slices, boolean sourceLacksKeys) {
  static RecordProof make(ExportReader export, EarlierBackup earlier, Bounds bounds, long timeMs)
      throws IOException {
    long sinceMs = earlier.nextSinceMs(bounds.first());
    List<Slice> slices = new ArrayList<>(earlier.proven(new RecordSpan(bounds, 0, sinceMs - 1)));
    ExportReader.Pass pass = export.scan(0, slices.isEmpty() ? 0 : sinceMs, timeMs);
    slices.addAll(pass.written());

    Map<Long, RecordTally> source = byWindow(pass.source().stream());
    Map<Long, RecordTally> held = byWindow(slices.stream().map(Slice::tally));
    boolean lacksKeys = false;
    for (RecordTally ours : held.values()) {
      RecordTally theirs = source.get(ours.windowMs());
      if (!ours.equals(theirs)) {
        slices.removeIf(slice -> slice.tally().windowMs() == ours.windowMs());
        boolean mayHaveExpired =
            export.forgottenThroughMs() > 0 && export.forgottenThroughMs() >= ours.windowMs();
        lacksKeys |= !mayHaveExpired && (theirs == null || theirs.count() < ours.count());
      }
    }
    for (RecordTally theirs : source.values()) {
      if (!theirs.equals(held.get(theirs.windowMs()))) {
        long fromMs = theirs.windowMs();
        slices.addAll(export.scan(fromMs, fromMs, Math.min(timeMs, theirs.lastMs())).written());
      }
    }
    if (!byWindow(slices.stream().map(Slice::tally)).equals(source)) {
      throw new ClusterAccess.Unavailable("the keys that a replica sent are not those it counted");
    }
    return new RecordProof(slices, lacksKeys);
  }

  private static Map<Long, RecordTally> byWindow(Stream<RecordTally> tallies) {
    Map<Long, RecordTally> windows = new TreeMap<>();
    tallies.forEach(tally -> windows.merge(tally.windowMs(), tally, RecordTally::plus));
    return windows;
  }
}
