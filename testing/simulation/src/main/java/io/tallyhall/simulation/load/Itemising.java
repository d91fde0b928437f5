package io.tallyhall.simulation.load;

import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HistorySum;
import io.tallyhall.api.Labels;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.simulation.history.LineItemCheck;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The workspaces that itemise, and the readers of their feed and their histories. */
final class Itemising {
  /** A range's time may be a second ahead. */
  static final long STAMP_ERROR_MS = 1_000;

  private static final List<Labels> LABELS =
      List.of(
          Labels.NONE,
          Labels.of("model", "large"),
          Labels.of("model", "small"),
          Labels.of(Map.of("model", "large", "region", "süd")));

  private final World world;
  private final Callers callers;
  private final SeededRandom random;
  private final LineItemCheck check;
  private final double share;
  private final Set<String> drawn = new HashSet<>();
  private final List<String> workspaces = new ArrayList<>();
  private final List<FeedReader> readers = new ArrayList<>();

  Itemising(World world, Callers callers, LineItemCheck check) {
    this.world = world;
    this.callers = callers;
    this.check = check;
    random = world.newRandom();
    share = random.pickInt(0, 70, 100) / 100.0;
  }

  /** Before the workspace's first key. */
  void drawFor(String workspace) {
    if (!drawn.add(workspace) || !random.chance(share)) {
      return;
    }
    if (workspaces.isEmpty()) {
      addReaders(null);
      addReaders(workspace);
    }
    workspaces.add(workspace);

    Request put =
        WorkspaceChange.put(
            workspace, WorkspaceEdit.NONE.itemising(true), random.random().nextLong());
    callers.askUntilDecided(
        put,
        answer -> answer.status() == Status.OK,
        _ -> check.noteItemising(workspace, world.epochMillis() * AuditSettings.MILLI));
  }

  /** Also for a workspace that ignores them. */
  Labels someLabels() {
    return share == 0 ? Labels.NONE : random.pick(LABELS);
  }

  void sometimesRead() {
    if (!readers.isEmpty() && random.chance(0.2)) {
      random.pick(readers).readAPage();
    }
  }

  void catchUp() {
    readers.forEach(reader -> reader.readThrough(world.epochMillis() + STAMP_ERROR_MS));
  }

  /** Once nothing more will be billed. */
  void readHistories() {
    for (String workspace : workspaces) {
      var read =
          new ReadHistory(
              workspace, random.pick(List.of(ReadHistory.Step.values())), List.of("model"));
      readHistory(callers, read, new HistorySum(), total -> check.noteHistory(read, total));
    }
  }

  static void readHistory(
      Callers callers, ReadHistory read, HistorySum sum, Consumer<HistoryPage> done) {
    callers.askUntilDecided(
        read,
        answer -> {
          if (!(answer instanceof HistoryPage page)) {
            throw new Violation("feed", read + " gave " + answer);
          }
          ReadHistory next = sum.add(read, page);
          if (next != null) {
            readHistory(callers, next, sum, done);
          } else {
            done.accept(sum.total());
          }
        });
  }

  private void addReaders(@Nullable String workspace) {
    int parts = random.pickInt(1, 1, 3);
    List<FeedReader> team =
        IntStream.rangeClosed(1, parts)
            .mapToObj(
                part -> new FeedReader(world, callers, new FeedSelection(workspace, part, parts)))
            .toList();
    readers.addAll(team);
    check.noteReaders(
        workspace,
        () -> team.stream().flatMap(reader -> reader.rows().stream()).toList(),
        () -> team.stream().flatMap(reader -> reader.overtaken().stream()).toList());
  }
}
