package io.tallyhall.storage.records;

import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.StorageSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Chooses merges and runs them in steps, the smallest first, so that new small files never pile up
 * behind a merge that takes minutes.
 */
final class Merger {
  /**
   * In a window still being written, a record is rewritten only to join a file this much larger.
   */
  private static final double OPEN_GROWTH = 7.2;

  /** A past window is worth more rewriting, since each of its filters is probed for a day. */
  private static final double PAST_GROWTH = 1.05;

  private static final long PAST_AFTER_MS = TimeUnit.MINUTES.toMillis(5);
  private static final long PAUSE_WHEN_FULL_MS = 10_000;

  private final Environment environment;
  private final StorageSettings settings;
  private final Catalog catalog;
  private final StoreRoom room;
  private final RecentRecords recent;
  private final List<Merge> merges = new ArrayList<>();
  private long pastBeforeMs = Long.MIN_VALUE;
  private boolean stepping;

  Merger(
      Environment environment,
      StorageSettings settings,
      Catalog catalog,
      StoreRoom room,
      RecentRecords recent) {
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
    pastBeforeMs = nowMs - Row.WINDOW_MS - PAST_AFTER_MS;
    plan();
  }

  /** Copies each of these files from its open handle to a new one. */
  void rewrite(Set<String> names) {
    for (RecordFile file : catalog.files()) {
      if (names.contains(file.name())
          && mayMerge(file)
          && room.fitsOnDisk(file.summary.fileBytes())) {
        begin(List.of(file));
      }
    }
    step();
  }

  void plan() {
    TreeMap<Long, List<RecordFile>> windows = new TreeMap<>();
    for (RecordFile file : catalog.files()) {
      if (mayMerge(file)) {
        windows.computeIfAbsent(file.summary.windowMs(), _ -> new ArrayList<>()).add(file);
      }
    }
    windows.forEach(
        (windowMs, files) -> {
          // Past windows wait for a quiet moment, so that only one needs room for its copy.
          boolean past = windowMs < pastBeforeMs && merges.isEmpty();
          begin(choose(files, past ? PAST_GROWTH : OPEN_GROWTH));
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

  private void begin(List<RecordFile> inputs) {
    if (inputs.isEmpty()) {
      return;
    }
    Merge merge =
        new Merge(
            inputs,
            recent.filedRecords(),
            catalog.reserveIds(1),
            new FileBatch(environment, settings.blockBytes()));
    catalog.retain(inputs);
    room.addMerging(merge.memoryBytes());
    merges.add(merge);
  }

  private void step() {
    if (stepping || merges.isEmpty()) {
      return;
    }
    stepping = true;
    Merge merge = Collections.min(merges, Comparator.comparingLong(each -> each.records));
    environment
        .workers()
        .submit(
            Workers.Lane.MERGE,
            () -> merge.step(settings.tableRecords()),
            step -> stepped(merge, step),
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              end(merge);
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

  private void stepped(Merge merge, Merge.Step step) {
    stepping = false;
    catalog.report(step.badBlocks());
    if (step.givenUp()) {
      end(merge);
    }
    step.output()
        .ifPresent(
            output -> {
              end(merge);
              catalog.merged(merge.inputs, output);
            });
    step();
  }

  private void end(Merge merge) {
    merges.remove(merge);
    room.addMerging(-merge.memoryBytes());
    catalog.release(merge.inputs);
  }
}
