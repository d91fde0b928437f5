package io.tallyhall.storage.records;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes files fit in less memory than their filters want, as after a restart with a lower bound. A
 * folded filter is half as large and still passes all its keys, but sends more others to the disk.
 */
final class FilterFolds {
  private FilterFolds() {}

  /** How often to fold, by file id. The oldest go first, since they are the first to expire. */
  static Map<Long, Integer> toFit(List<FileSummary> files, long memoryBytes) {
    List<FileSummary> oldestFirst =
        files.stream().sorted(Comparator.comparingLong(FileSummary::newestMs)).toList();
    long used = files.stream().mapToLong(FileSummary::memoryBytes).sum();
    Map<Long, Integer> folds = new HashMap<>();
    for (int times = 1; used > memoryBytes && times < Integer.SIZE; times++) {
      for (FileSummary file : oldestFirst) {
        if (used > memoryBytes) {
          folds.put(file.id(), times);
          used -= KeyFilter.foldedBytes(file, times - 1) - KeyFilter.foldedBytes(file, times);
        }
      }
    }
    return folds;
  }
}
