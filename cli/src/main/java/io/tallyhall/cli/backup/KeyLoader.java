package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.storage.records.ChunkMerge;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends a backup's keys to every replica of their ranges, many pieces at once. A replica that is
 * passed over finds that out when its range opens, and fetches the keys from its peers.
 */
final class KeyLoader {
  private static final int PIECES_PER_NODE = 6;
  private static final int MOST_AT_ONCE = 32;
  private static final int PAGE_TRIES = 3;
  private static final long PAGE_PAUSE_MS = 50;

  /** Leaves room in a body for one more chunk. */
  private static final int LEAST_PAGE_BYTES = 704 << 10;

  /** A piece becomes a file for each three hours, and tiny files cost more than their keys. */
  private static final long LEAST_BYTES_A_DAY = 2 << 20;

  /** After these, which take about two seconds, a majority of the voters is enough. */
  private static final int TRIES_FOR_ALL = 8;

  private final ClusterAccess cluster;
  private final ReplicaMap map;
  private final BackupReader backup;
  private final long restore;
  private final ProgressLines progress;
  private final AtomicLong sentBytes = new AtomicLong();

  KeyLoader(
      ClusterAccess cluster,
      ReplicaMap map,
      BackupReader backup,
      long restore,
      ProgressLines progress) {
    this.cluster = cluster;
    this.map = map;
    this.backup = backup;
    this.restore = restore;
    this.progress = progress;
  }

  /** Once the ranges have their limits. */
  void loadAll(KeyBytes keys, Bounds share) throws IOException {
    int atOnce = Math.min(MOST_AT_ONCE, PIECES_PER_NODE * (map.answeringNodes() + 1));
    long least = TimeUnit.MILLISECONDS.toDays(backup.manifest().retentionMs()) * LEAST_BYTES_A_DAY;
    long size = Math.max(least, keys.within(share) / (2L * atOnce));
    List<Bounds> pieces = new ArrayList<>(keys.inPiecesOf(size));
    pieces.removeIf(piece -> !piece.overlaps(share));
    pieces.replaceAll(share::intersect);
    // Neighbours tend to share their nodes.
    Collections.shuffle(pieces, new SplittableRandom(restore));
    // A large piece that began last would end alone.
    pieces.sort(Comparator.comparingLong(keys::within).reversed());
    cluster.forEach(pieces, atOnce, this::load);
  }

  /** Sends only to the replicas that lack some of them. */
  void load(Bounds bounds) throws IOException {
    for (List<Bounds> left = List.of(bounds); !left.isEmpty(); ) {
      Bounds rest = left.getFirst();
      left = rest.without(map.retrying(attempt -> loadFirstRange(rest, attempt)));
    }
  }

  /** Returns as much of the bounds as that range has. */
  private Bounds loadFirstRange(Bounds wanted, int attempt) throws IOException {
    String leader = map.leader(wanted.first()).node();
    BackupReply.LedRange range =
        cluster.call(leader, new BackupRequest.Layout(), BackupReply.Layout.class).led().stream()
            .filter(led -> led.bounds().contains(wanted.first()))
            .findFirst()
            .orElseThrow(() -> new ClusterAccess.Unavailable("a range has no leader"));
    Delivery delivery = new Delivery(range, ReplicaCopier.upTo(wanted, range.bounds()));
    delivery.findTakers();
    if (!delivery.takers.isEmpty()) {
      delivery.send(leader);
    }
    delivery.requireEnough(attempt < TRIES_FOR_ALL);
    return delivery.bounds;
  }

  /** One try at giving a range's voters the keys within some bounds. */
  private final class Delivery {
    final Bounds bounds;
    final Set<String> takers = new ConcurrentSkipListSet<>();

    private final BackupReply.LedRange range;
    private final List<String> answering;
    private final NavigableMap<String, ClusterAccess.Unavailable> failures =
        new ConcurrentSkipListMap<>();

    Delivery(BackupReply.LedRange range, Bounds bounds) {
      this.range = range;
      this.bounds = bounds;
      answering = range.voters().stream().distinct().filter(map::answers).toList();
    }

    void findTakers() throws IOException {
      var question = new BackupRequest.Loaded(range.range(), bounds);
      takers.addAll(answering);
      onEachTaker(
          node -> {
            if (cluster.call(node, question, BackupReply.Loaded.class).complete()) {
              takers.remove(node);
            }
          });
    }

    void send(String leader) throws IOException {
      long index =
          cluster
              .call(leader, new BackupRequest.Barrier(bounds.first()), BackupReply.Barrier.class)
              .index();

      ChunkMerge keys = backup.keysWithin(bounds);
      for (long number = 0; !takers.isEmpty(); number++) {
        List<byte[]> chunks = keys.next(LEAST_PAGE_BYTES);
        var page = new BackupRequest.Load(restore, range.range(), bounds, index, number, chunks);
        onEachTaker(node -> sendPage(node, page));
        long sent = sentBytes.addAndGet(chunks.stream().mapToLong(chunk -> chunk.length).sum());
        progress.update(() -> "loaded " + ProgressLines.megabytes(sent) + " of keys");
        if (chunks.isEmpty()) {
          takers.clear();
        }
      }
    }

    void requireEnough(boolean allThatAnswer) throws ClusterAccess.Unavailable {
      boolean hasMajority = 2 * (answering.size() - failures.size()) > range.voters().size();
      if (!failures.isEmpty() && (allThatAnswer || !hasMajority)) {
        throw failures.firstEntry().getValue();
      } else if (!hasMajority) {
        throw new ClusterAccess.Unavailable("most of a range's voters do not answer");
      }
    }

    /** One that fails takes no more. */
    private void onEachTaker(ClusterAccess.Task<String> task) throws IOException {
      cluster.forEach(
          List.copyOf(takers),
          takers.size(),
          node -> {
            try {
              task.run(node);
            } catch (ClusterAccess.Unavailable e) {
              failures.put(node, e);
              takers.remove(node);
            }
          });
    }
  }

  /** A lost page is sent again, which is cheaper than starting over. */
  private void sendPage(String node, BackupRequest.Load page) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        cluster.call(node, page, BackupReply.Done.class);
        return;
      } catch (ClusterAccess.Unavailable e) {
        if (tries == PAGE_TRIES) {
          throw e;
        }
        cluster.pause(PAGE_PAUSE_MS);
      }
    }
  }
}
