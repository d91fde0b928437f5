package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupReply.Layout;
import io.tallyhall.node.backup.BackupReply.LedRange;
import io.tallyhall.node.backup.BackupRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Cuts a new cluster's ranges where the backup's were cut, and spreads them over the nodes while
 * they are empty.
 */
final class RestoreLayout {
  private static final int PIECES_PER_NODE = 4;
  private static final int AT_ONCE = 8;
  private static final long POLL_MS = 50;
  private static final long START_MS = 10_000;

  /** {@code ranges} are in order and cover every position. */
  private record Survey(
      SortedMap<String, Layout> takers, List<LedRange> ranges, boolean anyStarting) {
    boolean hasSpareNodes() {
      return ranges.stream().anyMatch(range -> range.voters().size() < takers.size());
    }

    List<Position> edges() {
      return ranges.stream().map(range -> range.bounds().first()).toList();
    }
  }

  private final ClusterAccess cluster;
  private final ReplicaMap map;
  private final ProgressLines progress;

  RestoreLayout(ClusterAccess cluster, ReplicaMap map, ProgressLines progress) {
    this.cluster = cluster;
    this.map = map;
    this.progress = progress;
  }

  /** It changes nothing if it is run again, or if every node has every range. */
  KeyBytes fit(BackupReader backup) throws IOException {
    Survey first = surveyOnceStarted();
    List<BackupManifest.RecordsFile> files = new ArrayList<>(backup.manifest().records());
    files.removeAll(backup.damagedKeyFiles());
    KeyBytes keys = new KeyBytes(cluster, backup, files, first.edges());
    if (first.hasSpareNodes()) {
      long piece = Math.ceilDiv(keys.within(Bounds.ALL), PIECES_PER_NODE * first.takers().size());
      List<Position> cuts = keys.inPiecesOf(piece).stream().map(Bounds::first).toList();
      while (map.retrying(_ -> cutOnce(cuts))) {
        cluster.pause(POLL_MS);
      }
      ImageBytes images = new ImageBytes(cluster, backup);
      map.retrying(_ -> spread(keys, images));
    }
    return keys;
  }

  /** In place of {@link #fit}, once another command has done that. */
  KeyBytes measure(BackupReader backup) throws IOException {
    return new KeyBytes(
        cluster, backup, backup.soundKeyFiles(), map.retrying(_ -> survey()).edges());
  }

  /** A cluster that has just been founded would otherwise be laid out on its quickest nodes. */
  private Survey surveyOnceStarted() throws IOException {
    for (long deadlineMs = cluster.millis() + START_MS; ; cluster.pause(POLL_MS)) {
      Survey survey = map.retrying(_ -> survey());
      if (!survey.anyStarting() || cluster.millis() >= deadlineMs) {
        return survey;
      }
    }
  }

  /** Returns whether any cut was still to be made. One split has room for only so many. */
  private boolean cutOnce(List<Position> cuts) throws IOException {
    boolean anyLeft = false;
    for (LedRange range : survey().ranges()) {
      Bounds bounds = range.bounds();
      List<Position> inside =
          cuts.stream().filter(cut -> bounds.contains(cut) && !cut.equals(bounds.first())).toList();
      if (!inside.isEmpty()) {
        anyLeft = true;
        var cut = new BackupRequest.Cut(range.range(), inside);
        cluster.call(map.leader(bounds.first()).node(), cut, BackupReply.Done.class);
      }
    }
    return anyLeft;
  }

  private int spread(KeyBytes keys, ImageBytes images) throws IOException {
    Survey survey = survey();
    if (survey.takers().isEmpty()) {
      throw new ClusterAccess.Unavailable("no node takes replicas");
    }
    List<List<BackupRequest.Move>> plan =
        Spread.of(
            survey.takers(),
            survey.ranges(),
            range -> keys.within(range.bounds()),
            range -> images.within(range.bounds()));
    AtomicInteger done = new AtomicInteger();
    cluster.forEach(
        plan,
        AT_ONCE,
        moves -> {
          for (BackupRequest.Move move : moves) {
            cluster.call(move.to(), move, BackupReply.Done.class);
          }
          int moved = done.incrementAndGet();
          progress.update(() -> "moved %d of %d ranges to make room".formatted(moved, plan.size()));
        });
    return plan.size();
  }

  private Survey survey() throws IOException {
    SortedMap<String, Layout> nodes = new ConcurrentSkipListMap<>();
    cluster.forEach(
        cluster.nodes(),
        AT_ONCE,
        node -> {
          try {
            nodes.put(node, cluster.call(node, new BackupRequest.Layout(), Layout.class));
          } catch (ClusterAccess.Unavailable silent) {
            if (!map.silentNodes().contains(node)) {
              throw silent;
            }
          }
        });
    List<LedRange> ranges =
        nodes.values().stream()
            .flatMap(node -> node.led().stream())
            .sorted(Comparator.comparing(range -> range.bounds().first()))
            .toList();
    if (!tile(ranges)) {
      throw new ClusterAccess.Unavailable("a range has no leader");
    }
    boolean anyStarting = nodes.values().stream().anyMatch(Layout::starting);
    nodes.values().removeIf(node -> !node.takesReplicas());
    return new Survey(nodes, ranges, anyStarting);
  }

  private static boolean tile(List<LedRange> ranges) {
    Position next = Position.MIN;
    for (LedRange range : ranges) {
      if (!range.bounds().first().equals(next)) {
        return false;
      }
      next = range.bounds().last().next();
    }
    return !ranges.isEmpty() && next.equals(Position.MIN);
  }
}
