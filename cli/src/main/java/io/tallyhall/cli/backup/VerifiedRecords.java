package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.storage.records.RecordSpan;
import io.tallyhall.storage.records.RecordTally;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Makes the folder's records of one range the same as a replica's. It copies those that seem new,
 * compares every window's count and digest, and copies again each window that differs.
 *
 * @param slices have exactly the replica's records
 * @param sourceLacksKeys the folder had more in some window, which the replica has not forgotten
 */
record VerifiedRecords(List<Slice> slices, boolean sourceLacksKeys) {
  static VerifiedRecords make(
      ExportReader export, EarlierBackup earlier, Bounds bounds, long timeMs) throws IOException {
    long sinceMs = earlier.nextSinceMs(bounds.first());
    List<Slice> slices = new ArrayList<>(earlier.proven(new RecordSpan(bounds, 0, sinceMs - 1)));
    ExportReader.Pass pass = export.scan(0, slices.isEmpty() ? 0 : sinceMs, timeMs);
    slices.addAll(pass.written());

    Map<Long, RecordTally> source = byWindow(pass.source().stream());
    Map<Long, RecordTally> held = byWindow(slices.stream().map(Slice::tally));
    slices.removeIf(
        slice ->
            !Objects.equals(
                held.get(slice.tally().windowMs()), source.get(slice.tally().windowMs())));
    for (RecordTally theirs : source.values()) {
      if (!theirs.equals(held.get(theirs.windowMs()))) {
        long fromMs = theirs.windowMs();
        slices.addAll(export.scan(fromMs, fromMs, Math.min(timeMs, theirs.lastMs())).written());
      }
    }
    if (!byWindow(slices.stream().map(Slice::tally)).equals(source)) {
      throw new ClusterAccess.Unavailable("the keys that a replica sent are not those it counted");
    }
    return new VerifiedRecords(slices, lacksKeys(source, held, export.forgottenThroughMs()));
  }

  /** Copies every record, for a replica that cannot scan. Some may come twice. */
  static VerifiedRecords copyAll(ExportReader export, EarlierBackup earlier, Bounds bounds)
      throws IOException {
    List<Slice> slices = export.readAll();
    List<Slice> held = earlier.proven(new RecordSpan(bounds, 0, Long.MAX_VALUE));
    return new VerifiedRecords(
        slices,
        lacksKeys(
            byWindow(slices.stream().map(Slice::tally)),
            byWindow(held.stream().map(Slice::tally)),
            export.forgottenThroughMs()));
  }

  private static boolean lacksKeys(
      Map<Long, RecordTally> source, Map<Long, RecordTally> held, long forgottenThroughMs) {
    for (RecordTally ours : held.values()) {
      RecordTally theirs = source.get(ours.windowMs());
      boolean mayHaveExpired = forgottenThroughMs > 0 && forgottenThroughMs >= ours.windowMs();
      if (!mayHaveExpired && (theirs == null || theirs.count() < ours.count())) {
        return true;
      }
    }
    return false;
  }

  private static Map<Long, RecordTally> byWindow(Stream<RecordTally> tallies) {
    Map<Long, RecordTally> windows = new TreeMap<>();
    tallies.forEach(tally -> windows.merge(tally.windowMs(), tally, RecordTally::plus));
    return windows;
  }
}
