package io.tallyhall.server.gateway;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Keeps a copy on disk of each follow-up in memory, for the run after a kill. */
final class SpareCopies {
  private record Copy(FollowUp followUp, CompletableFuture<Void> ended) {}

  private final FollowUpFiles files;
  private final Consumer<Path> deleteLater;

  /** The follow-ups in memory bound it. Its lock is never held while the disk works. */
  private final Set<Copy> unwritten = new LinkedHashSet<>();

  private final Set<Path> written = ConcurrentHashMap.newKeySet();

  /** The calls of the newest file, if they are so few that the next file takes its place. */
  private List<Copy> fewInNewest = List.of();

  private Runnable dropNewest = () -> {};

  SpareCopies(FollowUpFiles files, Consumer<Path> deleteLater) {
    this.files = files;
    this.deleteLater = deleteLater;
  }

  /** Returns what to run once the follow-up has ended. */
  Runnable keep(FollowUp followUp) {
    var copy = new Copy(followUp, new CompletableFuture<>());
    synchronized (unwritten) {
      unwritten.add(copy);
    }
    return () -> {
      strikeOff(copy);
      copy.ended.complete(null);
    };
  }

  /** Waits for the disk. */
  void write(int mostPerFile) throws IOException {
    List<Copy> all;
    synchronized (unwritten) {
      all = List.copyOf(unwritten);
    }
    for (int from = 0; from < all.size(); from += mostPerFile) {
      var batch = new ArrayList<>(all.subList(from, Math.min(from + mostPerFile, all.size())));
      fewInNewest.stream().filter(copy -> !copy.ended.isDone()).forEach(batch::add);
      Path file = files.writeBegun(batch.stream().map(Copy::followUp).toList());
      batch.forEach(this::strikeOff);
      written.add(file);
      dropNewest.run();
      boolean hasFew = batch.size() < FollowUpFiles.FEW_CALLS;
      fewInNewest = hasFew ? batch : List.of();
      dropNewest = hasFew ? () -> drop(file) : () -> {};
      var _ =
          CompletableFuture.allOf(
                  batch.stream().map(Copy::ended).toArray(CompletableFuture<?>[]::new))
              .thenRun(() -> drop(file));
    }
  }

  void dropAll() {
    written.forEach(this::drop);
  }

  private void drop(Path file) {
    if (written.remove(file)) {
      deleteLater.accept(file);
    }
  }

  private void strikeOff(Copy copy) {
    synchronized (unwritten) {
      unwritten.remove(copy);
    }
  }
}
