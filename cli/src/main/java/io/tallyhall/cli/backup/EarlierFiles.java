package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cli.backup.Generations.Generation;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Checks the files that only a folder's earlier backups use. */
final class EarlierFiles {
  private EarlierFiles() {}

  /** Each backup that has a damaged file among the {@code due}, oldest first. */
  static List<Restore.DamagedBackup> check(
      ClusterAccess cluster, BackupFolder folder, BackupManifest newest, Predicate<String> due)
      throws IOException {
    Set<String> ofTheNewest = Set.copyOf(newest.files());
    List<Generation> generations =
        folder.generations().stream()
            .filter(it -> !it.manifest().equals(BackupFolder.MANIFEST))
            .toList();
    List<String> files =
        generations.stream()
            .flatMap(each -> each.files().stream())
            .distinct()
            .filter(file -> !ofTheNewest.contains(file) && due.test(file))
            .toList();
    Map<String, String> problems = new ConcurrentHashMap<>();
    cluster.forEach(
        files,
        BackupReader.FILES_AT_ONCE,
        file -> {
          try {
            folder.check(file);
          } catch (IOException e) {
            problems.put(file, String.valueOf(e.getMessage()));
          }
        });
    // A running backup deletes a manifest before its files.
    Set<String> left = folder.namesNow();
    return generations.stream()
        .filter(each -> left.contains(each.manifest()))
        .flatMap(
            each ->
                each.files().stream()
                    .filter(problems::containsKey)
                    .limit(1)
                    .map(
                        file ->
                            new Restore.DamagedBackup(
                                each.describe().completeUntil(),
                                requireNonNull(problems.get(file)))))
        .toList();
  }
}
