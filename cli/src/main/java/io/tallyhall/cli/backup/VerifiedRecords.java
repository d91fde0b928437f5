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
 * @param missedKeys how many the folder should have had, and lacked for no known reason
 */
record VerifiedRecords(List<Slice> slices, boolean sourceLacksKeys, long missedKeys) {
  static VerifiedRecords make(
      ExportReader export, EarlierBackup earlier, Bounds bounds, long timeMs) throws IOException {
    long sinceMs = earlier.unprovedSinceMs(bounds);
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
    requireTallies(slices, source);
    return new VerifiedRecords(slices, lacksKeys(source, held, export.forgottenThroughMs()), 0);
  }

  /** Of only the records that the folder claims to have, which are also held against that claim. */
  static VerifiedRecords prove(ExportReader export, EarlierBackup earlier, Bounds bounds)
      throws IOException {
    long throughMs = earlier.nextSinceMs(bounds) - 1;
    VerifiedRecords made = make(export, earlier, bounds, Math.max(0, throughMs));
    Map<Long, RecordTally> source = byWindow(made.slices.stream().map(Slice::tally));
    Map<Long, RecordTally> claimed =
        byWindow(earlier.proven(new RecordSpan(bounds, 0, throughMs)).stream().map(Slice::tally));
    long missed = 0;
    for (RecordTally theirs : source.values()) {
      RecordTally ours = claimed.get(theirs.windowMs());
      if (earlier.answersFor(new RecordSpan(bounds, theirs.windowMs(), theirs.lastMs()))) {
        missed += Math.max(0, theirs.count() - (ours == null ? 0 : ours.count()));
      }
    }
    return new VerifiedRecords(
        made.slices, lacksKeys(source, claimed, export.forgottenThroughMs()), missed);
  }

  /** A range that has gone back in time has lost the last of its keys, if it has lost any. */
  static boolean lacksTheNewest(ExportReader export, EarlierBackup earlier, Bounds bounds)
      throws IOException {
    for (long timeMs : earlier.timesOfNewestKeys(bounds)) {
      Map<Long, RecordTally> held =
          byWindow(
              earlier.proven(new RecordSpan(bounds, timeMs, timeMs)).stream().map(Slice::tally));
      Map<Long, RecordTally> source =
          byWindow(export.scan(timeMs, timeMs + 1, timeMs).source().stream());
      if (lacksKeys(source, held, export.forgottenThroughMs())) {
        return true;
      }
    }
    return false;
  }

  /** Of only the records that ended since the last backup. */
  static VerifiedRecords copyNew(
      ExportReader export, EarlierBackup earlier, Bounds bounds, long timeMs) throws IOException {
    long sinceMs = earlier.nextSinceMs(bounds);
    ExportReader.Pass pass = export.scan(sinceMs, sinceMs, timeMs);
    requireTallies(pass.written(), byWindow(pass.source().stream()));
    return new VerifiedRecords(pass.written(), false, 0);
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
            export.forgottenThroughMs()),
        0);
  }

  private static void requireTallies(List<Slice> slices, Map<Long, RecordTally> source)
      throws ClusterAccess.Unavailable {
    if (!byWindow(slices.stream().map(Slice::tally)).equals(source)) {
      throw new ClusterAccess.Unavailable("the keys that a replica sent are not those it counted");
    }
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
