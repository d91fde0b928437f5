package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.cluster.directory.RestoreMark;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Command.Restore.Step;
import io.tallyhall.ledger.command.LostKeys;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Sends the steps of one restore to the leaders of a cluster, whose ranges may split meanwhile. */
final class RestoreTarget {
  private static final int COMMAND_BYTES = 256 << 10;
  private static final long SPREAD_MS = 5_000;
  private static final long POLL_MS = 50;
  private static final long LAYOUT_POLL_MS = 500;

  private record Sent(Bounds bounds, int items, BackupReply.Restored reply) {}

  private final ClusterAccess cluster;
  private final ReplicaMap map;
  private final KeyLoader loader;
  private final long id;
  private final long timeMs;

  /** Every range's log has reached it. */
  private long reachedMs;

  RestoreTarget(ClusterAccess cluster, ReplicaMap map, KeyLoader loader, long id, long timeMs) {
    this.cluster = cluster;
    this.map = map;
    this.loader = loader;
    this.id = id;
    this.timeMs = timeMs;
  }

  /** Closes the cluster to callers. Returns false if an earlier run has loaded everything. */
  boolean begin() throws IOException {
    boolean marked = RestoreMark.BEGUN.isIn(map.overview().settings(), id);
    try {
      if (onEveryRange(Step.CHECK)) {
        return false;
      }
      // Otherwise the ranges' time would leap ahead, and new keys would get too_old until then.
      while (reachedMs < timeMs) {
        cluster.pause(timeMs - reachedMs);
        onEveryRange(Step.CHECK);
      }
      marked = true;
      mark(RestoreMark.BEGUN, id);
      onEveryRange(Step.BEGIN);
      return true;
    } catch (ClusterAccess.Unavailable e) {
      throw e;
    } catch (IOException refusal) {
      if (marked) {
        cancel();
      }
      throw refusal;
    }
  }

  /** Whether an earlier run has finished this restore, and opened the cluster. */
  boolean isOpen() {
    return RestoreMark.FINISHED.isIn(map.overview().settings(), id);
  }

  /**
   * After {@link #begin}. No log says when a hold ended or how far its clock was off, so a key that
   * the restore ends is remembered from now on, and never for less time than the original.
   */
  void loadMerged(List<RestoreItem> items) throws IOException {
    load(
        items.stream()
            .map(
                item ->
                    item instanceof RestoreItem.OfRecord made
                        ? new RestoreItem.OfRecord(
                            made.position(), reachedMs, made.record(), made.details())
                        : item)
            .flatMap(item -> Stream.concat(Stream.of(item), Stream.ofNullable(item.binding())))
            .toList());
  }

  void announceLayout() throws IOException {
    mark(RestoreMark.LAID_OUT, id);
  }

  /** For as long as the first share takes, which checks its files and moves ranges before. */
  void awaitLayout(ProgressLines progress) throws IOException {
    while (!RestoreMark.LAID_OUT.isIn(map.overview().settings(), id)) {
      progress.update(() -> "waiting for part 1 to place the ranges");
      cluster.pause(LAYOUT_POLL_MS);
      map.refresh();
    }
  }

  /**
   * Returns the numbers of the shares that are not loaded. Of two that end together, one sees both.
   */
  List<Integer> markLoaded(Share share) throws IOException {
    mark(RestoreMark.LOADED, idOf(share));
    map.refresh();
    return map.retrying(
        _ -> {
          Map<String, String> settings = map.overview().settings();
          List<Integer> left =
              share.all().stream()
                  .filter(each -> !RestoreMark.LOADED.isIn(settings, idOf(each)))
                  .map(Share::number)
                  .toList();
          if (left.contains(share.number())) {
            throw new ClusterAccess.Unavailable("no node has heard that this part is loaded");
          }
          return left;
        });
  }

  private long idOf(Share share) {
    return id + ((long) share.count() << Integer.SIZE) + share.number();
  }

  void finish() throws IOException {
    onEveryRange(Step.FINISH);
    mark(RestoreMark.FINISHED, id);
  }

  /** Tells each range that has some of those positions. */
  void load(LostKeys keys) throws IOException {
    Position next = keys.bounds().first();
    for (boolean done = false; !done; ) {
      LostKeys rest = keys.within(new Bounds(next, Position.MAX));
      Bounds told = send(Step.LOAD, next, List.of(new RestoreItem.OfLostKeys(rest))).bounds();
      done = told.contains(keys.bounds().last());
      next = told.last().next();
    }
  }

  /** Of items with one position, the earlier is loaded first. */
  void load(List<RestoreItem> items) throws IOException {
    List<RestoreItem> sorted = new ArrayList<>(items);
    sorted.sort(Comparator.comparing(RestoreItem::position));
    for (int done = 0; done < sorted.size(); ) {
      List<RestoreItem> rest = sorted.subList(done, sorted.size());
      Sent sent = send(Step.LOAD, rest.getFirst().position(), rest);
      for (RestoreItem item : rest.subList(0, sent.items())) {
        if (item instanceof RestoreItem.OfAccountPiece shared) {
          shareWithHolders(shared, sent.bounds());
        }
      }
      done += sent.items();
    }
  }

  /** Someone began to use the cluster after the check. */
  private void cancel() throws IOException {
    onEveryRange(Step.CANCEL);
    mark(RestoreMark.CANCELLED, id);
  }

  /** Returns once each node that answers knows of it, or soon will. */
  private void mark(RestoreMark mark, long id) throws IOException {
    map.retrying(
        attempt -> {
          List<ReplicaMap.Replica> up = map.replicasAt(Position.MIN);
          if (up.isEmpty()) {
            throw new ClusterAccess.Unavailable("a range has no replica that answers");
          }
          String node = up.get(attempt % up.size()).node();
          return cluster.call(node, new BackupRequest.Mark(id, mark), BackupReply.Done.class);
        });
    long deadlineMs = cluster.millis() + SPREAD_MS;
    List<String> nodes = new ArrayList<>(cluster.nodes());
    nodes.removeAll(map.silentNodes());
    for (String node : nodes) {
      while (cluster.millis() < deadlineMs && lacks(node, mark, id)) {
        cluster.pause(POLL_MS);
      }
    }
  }

  private boolean lacks(String node, RestoreMark mark, long id) throws IOException {
    try {
      var has = cluster.call(node, new BackupRequest.Inventory(), BackupReply.Inventory.class);
      return !mark.isIn(has.settings(), id);
    } catch (ClusterAccess.Unavailable _) {
      return false;
    }
  }

  /** Takes the step on every range, and returns whether any has finished this restore. */
  private boolean onEveryRange(Step step) throws IOException {
    boolean finished = false;
    long leastMs = Long.MAX_VALUE;
    Position next = Position.MIN;
    do {
      Sent sent = send(step, next, List.of());
      if (sent.reply().format() < ClusterFormat.NEWEST) {
        throw new IOException(
            "nothing was changed; the new cluster must run release 0.9.0 or later");
      }
      finished |= sent.reply().finished();
      leastMs = Math.min(leastMs, sent.reply().timeMs());
      next = sent.bounds().last().next();
    } while (!next.equals(Position.MIN));
    reachedMs = leastMs;
    return finished;
  }

  /** A later split shares the item by itself, but ranges that were split before need their own. */
  private void shareWithHolders(RestoreItem.OfAccountPiece item, Bounds home) throws IOException {
    Position end = item.position().lastOfWorkspace();
    for (Bounds has = home; !has.contains(end); ) {
      Position holder = has.last().next();
      has = send(Step.LOAD, holder, List.of(item.forHolder(holder))).bounds();
    }
  }

  /** Sends as many of the items as belong to the range at {@code position} and fit a command. */
  private Sent send(Step step, Position position, List<RestoreItem> items) throws IOException {
    return map.retrying(
        attempt -> {
          ReplicaMap.Replica leader = map.leader(position);
          Bounds bounds = leader.info().bounds();
          if (step == Step.FINISH && attempt > 0) {
            // Its leader may be one that the keys have not reached.
            loader.load(bounds);
          }
          int count = 0;
          ByteWriter size = new ByteWriter();
          for (RestoreItem item : items) {
            item.write(size);
            if (!bounds.contains(item.position()) || (count > 0 && size.size() > COMMAND_BYTES)) {
              break;
            }
            count++;
          }
          ByteWriter command = new ByteWriter(size.size());
          new Command.Restore(bounds, id, timeMs, step, items.subList(0, count)).write(command);
          var request = new BackupRequest.Restore(command.toArray());
          return new Sent(
              bounds, count, cluster.call(leader.node(), request, BackupReply.Restored.class));
        });
  }
}
