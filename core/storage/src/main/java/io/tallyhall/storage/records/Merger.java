package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses merges and runs them in steps, the smallest first, so that new small files never pile up
 * behind a merge that takes minutes.
 */
final class Merger {
  /**
   * In a window still being written, a record is rewritten only to join a file this much larger.
   */
  private static final double OPEN_GROWTH = 7.2;

  private static final long PAUSE_WHEN_FULL_MS = 10_000;

  private final Environment environment;
  private final StorageSettings settings;
  private final Catalog catalog;
  private final StoreRoom room;
  private final RecentRecords recent;
  private final Layout layout;
  private final List<Merge> merges = new ArrayList<>();

  /** Of the {@link Layout}'s merges only one runs, so that only one needs room for its copy. */
  private @Nullable Merge shaping;

  private boolean closesFiles;
  private long pastBeforeMs = Long.MIN_VALUE;
  private boolean stepping;

  Merger(
      Environment environment,
      StorageSettings settings,
      Catalog catalog,
      StoreRoom room,
      RecentRecords recent,
      Layout layout) {
    this.layout = layout;
    this.recent = recent;
    this.environment = environment;
    this.settings = settings;
    this.catalog = catalog;
    this.room = room;
  }

  int running() {
    return merges.size();
  }

  /** Reaches 1 once a merge has been overtaken by half as many new records as it has. */
  double arrears() {
    double most = 0;
    for (Merge merge : merges) {
      double allowed = Math.max((double) merge.records, OPEN_GROWTH * settings.tableRecords()) / 2;
      most = Math.max(most, (recent.filedRecords() - merge.filedBefore) / allowed);
    }
    return Math.min(1, most);
  }

  void setTime(long nowMs) {
    pastBeforeMs = nowMs - Row.WINDOW_MS - Layout.PAST_AFTER_MS;
    shape();
    plan();
  }

  void closeFiles() {
    closesFiles = true;
  }

  /** It looks at every file, so it is not for each change of the catalog. */
  void shape() {
    if (closesFiles && shaping == null) {
      Set<RecordFile> busy = new HashSet<>();
      merges.forEach(merge -> busy.addAll(merge.inputs));
      shaping = layout.next(busy).map(this::begin).orElse(null);
      step();
    }
  }

  /** Copies each of these files from its open handle to a new one. */
  void rewrite(Set<String> names) {
    for (RecordFile file : catalog.files()) {
      if (names.contains(file.name())
          && mayMerge(file)
          && room.fitsOnDisk(file.summary.fileBytes())) {
        begin(Merge.Plan.plain(List.of(file)));
      }
    }
    step();
  }

  void plan() {
    TreeMap<Long, List<RecordFile>> windows = new TreeMap<>();
    for (RecordFile file : catalog.live().open) {
      if (mayMerge(file) && !file.arriving && !catalog.awaitsMending(file)) {
        windows.computeIfAbsent(file.summary.windowMs(), _ -> new ArrayList<>()).add(file);
      }
    }
    windows.forEach(
        (windowMs, files) -> {
          // Past windows wait for a quiet moment, so that only one needs room for its copy.
          boolean past = !closesFiles && windowMs < pastBeforeMs && merges.isEmpty();
          List<RecordFile> chosen = choose(files, past ? Layout.PAST_GROWTH : OPEN_GROWTH);
          if (!chosen.isEmpty()) {
            begin(Merge.Plan.plain(chosen));
          }
        });
    step();
  }

  private boolean mayMerge(RecordFile file) {
    return merges.stream().noneMatch(merge -> merge.inputs.contains(file))
        && !catalog.unreadable().areIn(file);
  }

  /** The most small files whose sum is {@code growth} times the largest, and whose copy fits. */
  private List<RecordFile> choose(List<RecordFile> files, double growth) {
    files.sort(Comparator.comparingLong(file -> file.summary.records()));
    int chosen = 0;
    long sum = 0;
    long diskBytes = 0;
    long memoryBytes = 0;
    for (int i = 0; i < Math.min(files.size(), MergedRows.MAX_CURSORS); i++) {
      long records = Math.max(files.get(i).summary.records(), settings.tableRecords() / 16 + 1);
      sum += records;
      diskBytes += files.get(i).summary.fileBytes();
      memoryBytes += files.get(i).summary.memoryBytes();
      if (sum <= RecordFile.MAX_RECORDS
          && sum >= growth * records
          && room.fitsMerge(diskBytes, memoryBytes)) {
        chosen = i + 1;
      }
    }
    return List.copyOf(files.subList(0, chosen));
  }

  private Merge begin(Merge.Plan plan) {
    List<RecordFile> inputs = plan.inputs();
    List<Bounds> dropped = layout.vacateWithin(RecordFile.boundsOf(inputs));
    inputs.forEach(file -> file.beingDropped = dropped);
    Merge merge =
        new Merge(
            plan,
            dropped,
            layout.mostWeight(),
            recent.filedRecords(),
            catalog::reserveIds,
            new FileBatch(environment, settings.blockBytes()));
    catalog.retain(inputs);
    room.addMerging(merge.memoryBytes());
    merges.add(merge);
    return merge;
  }

  private void step() {
    if (stepping || merges.isEmpty()) {
      return;
    }
    stepping = true;
    Merge merge = Collections.min(merges, Comparator.comparingLong(each -> each.records));
    List<Merge> all = List.copyOf(merges);
    environment
        .workers()
        .submit(
            Workers.Lane.MERGE,
            () -> stepOrGiveUp(merge, all),
            step -> stepped(merge, step),
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              List.copyOf(merges).forEach(this::end);
              environment
                  .timers()
                  .after(
                      PAUSE_WHEN_FULL_MS,
                      () -> {
                        stepping = false;
                        plan();
                      });
            });
  }

  /** On a full disk all give up, since one that waited would keep its inputs from being freed. */
  private Merge.Step stepOrGiveUp(Merge merge, List<Merge> all) throws IOException {
    try {
      return merge.step(settings.tableRecords());
    } catch (Disk.FullException full) {
      for (Merge each : all) {
        each.deleteOutput();
      }
      throw full;
    }
  }

  private void stepped(Merge merge, Merge.Step step) {
    stepping = false;
    catalog.report(step.badBlocks());
    if (step.givenUp()) {
      end(merge);
    }
    step.output()
        .ifPresent(
            output -> {
              boolean shaped = merge.equals(shaping);
              end(merge);
              catalog.merged(merge.inputs, output);
              if (shaped) {
                shape();
              }
            });
    step();
  }

  private void end(Merge merge) {
    merges.remove(merge);
    shaping = merge.equals(shaping) ? null : shaping;
    merge.inputs.forEach(file -> file.beingDropped = List.of());
    room.addMerging(-merge.memoryBytes());
    catalog.release(merge.inputs);
  }
}
