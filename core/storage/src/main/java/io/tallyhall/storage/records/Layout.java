package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.storage.StorageSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the merges that bring files into their lasting shape, from cluster format 6. A past
 * window becomes closed files that do not overlap, cut where large ranges begin and end. Old
 * windows are joined into longer ones, and the records of ranges that have left are cut out.
 */
final class Layout {
  static final long PAST_AFTER_MS = TimeUnit.MINUTES.toMillis(5);

  /**
   * A past window is worth much rewriting, since each of its filters is probed for a day or more.
   */
  static final double PAST_GROWTH = 1.05;

  /** A window expires whole, so its length is also how long it may outstay the retention. */
  private static final int LEAST_WINDOWS_KEPT = 8;

  private static final double MOST_UNWANTED_SHARE = 1.0 / 16;
  private static final int SCRAPS_WORTH_JOINING = 4;
  private static final int TYPICAL_RECORD_BYTES = 24;

  private final Catalog catalog;
  private final StoreRoom room;
  private final long tableRecords;
  private List<Bounds> ranges = List.of();
  private PositionSet unwanted = PositionSet.NONE;
  private long nowMs = Long.MIN_VALUE;
  private int topLevel;

  Layout(StorageSettings settings, Catalog catalog, StoreRoom room) {
    this.catalog = catalog;
    this.room = room;
    tableRecords = settings.tableRecords();
  }

  /** Of a closed file: by default 4 million records, or 256 MB. */
  long mostWeight() {
    return 16 * tableRecords;
  }

  void setTime(long timeMs, long retentionMs) {
    nowMs = timeMs;
    long mostWindows = Math.max(1, retentionMs / LEAST_WINDOWS_KEPT / Row.WINDOW_MS);
    topLevel =
        Math.min(Window.MAX_LEVEL, Long.numberOfTrailingZeros(Long.highestOneBit(mostWindows)));
  }

  void setRanges(List<Bounds> held) {
    ranges = held;
  }

  /**
   * Deletes the files that have nothing else. Merges see to the rest, until the next call. True if
   * the positions have changed.
   */
  boolean free(PositionSet positions) {
    boolean changed = !positions.equals(unwanted);
    unwanted = positions;
    for (RecordSpan lost : catalog.lostSpans().toList()) {
      vacateWithin(lost.bounds()).forEach(gone -> catalog.forgetLosses(RecordSpan.of(gone)));
    }
    List<RecordFile> whole =
        catalog.files().stream()
            .filter(file -> unwanted.within(file.bounds()).contains(file.bounds()))
            .toList();
    if (!whole.isEmpty()) {
      vacateWithin(RecordFile.boundsOf(whole));
      catalog.remove(whole);
    }
    return changed;
  }

  void keep(Bounds bounds) {
    unwanted = unwanted.without(bounds);
  }

  /** The stretches of the bounds whose records the caller may now drop, in order. */
  List<Bounds> vacateWithin(Bounds bounds) {
    List<Bounds> stretches = unwanted.within(bounds);
    catalog.vacate(stretches);
    return stretches;
  }

  /** The most useful merge, if any. It involves none of the {@code busy} files. */
  Optional<Merge.Plan> next(Set<RecordFile> busy) {
    TreeMap<Window, List<RecordFile>> past =
        new TreeMap<>(
            Comparator.comparingLong(Window::startMs).reversed().thenComparingInt(Window::level));
    for (RecordFile file : catalog.files()) {
      if (catalog.awaitsMending(file)) {
        continue;
      }
      if (!busy.contains(file) && isWorthTrimming(file)) {
        return Optional.of(trim(file));
      }
      if (file.summary.window().endMs() + PAST_AFTER_MS < nowMs) {
        past.computeIfAbsent(ripeWindowOf(file.summary.window()), _ -> new ArrayList<>()).add(file);
      }
    }
    return past.entrySet().stream()
        .filter(window -> window.getValue().stream().noneMatch(busy::contains))
        .flatMap(
            window ->
                close(window.getKey(), window.getValue())
                    .or(() -> joinScraps(window.getKey(), window.getValue()))
                    .stream())
        .findFirst();
  }

  /** However little memory is left, since nothing else would free any. */
  private boolean isWorthTrimming(RecordFile file) {
    double kept = file.shareOutside(unwanted.within(file.bounds()));
    return 1 - kept > MOST_UNWANTED_SHARE
        && room.fitsInReserve((long) (kept * file.summary.fileBytes()));
  }

  /** A large file is cut as well, so that the next range to leave needs no copy. */
  private Merge.Plan trim(RecordFile file) {
    return file.summary.closed() || file.summary.weight() > mostWeight()
        ? closing(List.of(file), file.summary.window())
        : Merge.Plan.plain(List.of(file));
  }

  /**
   * The longest window that this one is due to be part of. There is one length between the shortest
   * and the longest, and each waits a quarter of itself, while readers by time still come to it.
   */
  private Window ripeWindowOf(Window window) {
    for (int level : new int[] {topLevel, topLevel < 3 ? 0 : (topLevel + 1) / 2}) {
      Window longer = Window.of(window.startMs(), level);
      if (level > window.level() && longer.endMs() + longer.lengthMs() / 4 < nowMs) {
        return longer;
      }
    }
    return window;
  }

  private Optional<Merge.Plan> close(Window window, List<RecordFile> files) {
    Queue<List<RecordFile>> piles = new ArrayDeque<>(pilesOf(files));
    while (!piles.isEmpty()) {
      List<RecordFile> pile = piles.remove();
      if (pile.size() == 1 && isSettled(pile.getFirst())) {
        continue;
      }
      List<List<RecordFile>> chains = MergedRows.chains(pile);
      if (chains.size() > MergedRows.MAX_CURSORS) {
        chains.sort(Comparator.comparingLong(this::weightOf));
        pile = chains.stream().limit(MergedRows.MAX_CURSORS).flatMap(List::stream).toList();
      }
      List<RecordFile> strays = straysOf(pile);
      if (weightOf(pile) >= PAST_GROWTH * (weightOf(pile) - weightOf(strays)) && fits(pile)) {
        return Optional.of(closing(pile, window));
      }
      piles.addAll(
          pilesOf(strays.size() < pile.size() ? strays : strays.subList(1, strays.size())));
    }
    return Optional.empty();
  }

  /** All but the heaviest files that could stay as they are; the heaviest first. */
  private List<RecordFile> straysOf(List<RecordFile> pile) {
    TreeMap<Position, Bounds> staying = new TreeMap<>();
    List<RecordFile> strays = new ArrayList<>();
    for (RecordFile file :
        pile.stream().sorted(Comparator.comparingLong(each -> -each.summary.weight())).toList()) {
      Map.Entry<Position, Bounds> before = staying.floorEntry(file.bounds().last());
      if (isSettled(file) && (before == null || !before.getValue().overlaps(file.bounds()))) {
        staying.put(file.bounds().first(), file.bounds());
      } else {
        strays.add(file);
      }
    }
    return strays;
  }

  /** A damaged file is rewritten once it has been mended. */
  private boolean isSettled(RecordFile file) {
    return file.summary.closed() && (file.badBlocks.isEmpty() || catalog.isLost(file.bounds()));
  }

  /** Each small range that is copied here brings a small file for each window. */
  private Optional<Merge.Plan> joinScraps(Window window, List<RecordFile> files) {
    List<RecordFile> scraps = new ArrayList<>();
    for (RecordFile file : files.stream().sorted(RecordFile.BY_POSITION).toList()) {
      if (file.summary.weight() <= scrapWeight()) {
        scraps.add(file);
      } else if (scraps.size() < SCRAPS_WORTH_JOINING) {
        scraps.clear();
      } else {
        break;
      }
    }
    return scraps.size() >= SCRAPS_WORTH_JOINING
            && MergedRows.chains(scraps).size() == 1
            && fits(scraps)
        ? Optional.of(new Merge.Plan(scraps, window, true, List.of()))
        : Optional.empty();
  }

  /** Small ranges share a file, since thousands of them would each want one for each window. */
  private Merge.Plan closing(List<RecordFile> files, Window window) {
    Bounds all = RecordFile.boundsOf(files);
    TreeSet<Position> cuts = new TreeSet<>();
    for (Bounds range : ranges) {
      if (range.overlaps(all)
          && files.stream()
                  .filter(file -> file.bounds().overlaps(range))
                  .mapToLong(file -> file.index.bytesWithin(range))
                  .sum()
              >= tableRecords / 4 * TYPICAL_RECORD_BYTES) {
        cuts.add(range.first());
        cuts.add(range.last().next());
      }
    }
    return new Merge.Plan(files, window, true, List.copyOf(cuts));
  }

  /** Divides the files wherever none spans the gap. */
  private static List<List<RecordFile>> pilesOf(List<RecordFile> files) {
    List<List<RecordFile>> piles = new ArrayList<>();
    Position reach = Position.MIN;
    for (RecordFile file : files.stream().sorted(RecordFile.BY_POSITION).toList()) {
      if (piles.isEmpty() || file.bounds().first().compareTo(reach) > 0) {
        piles.add(new ArrayList<>());
      }
      piles.getLast().add(file);
      reach = Collections.max(List.of(reach, file.bounds().last()));
    }
    return piles;
  }

  private boolean fits(List<RecordFile> files) {
    return room.fitsMerge(
        files.stream().mapToLong(file -> file.summary.fileBytes()).sum(),
        files.stream().mapToLong(file -> file.summary.memoryBytes()).sum());
  }

  private long weightOf(List<RecordFile> files) {
    return files.stream().mapToLong(file -> Math.max(file.summary.weight(), scrapWeight())).sum();
  }

  private long scrapWeight() {
    return tableRecords / 16 + 1;
  }
}
