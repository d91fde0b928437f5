package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.Command;
import io.tallyhall.ledger.Command.Restore.Step;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Sends the steps of one restore to the leaders of a cluster, whose ranges may split meanwhile. */
final class RestoreTarget {
  private static final int COMMAND_BYTES = 256 << 10;

  private record Sent(Bounds bounds, int items, boolean finished) {}

  private final ClusterAccess cluster;
  private final ReplicaMap map;
  private final long timeMs;
  private final BackupManifest backup;

  RestoreTarget(ClusterAccess cluster, ReplicaMap map, BackupManifest backup) {
    this.cluster = cluster;
    this.map = map;
    this.backup = backup;
    timeMs = backup.newestMs();
  }

  /** Takes the step on every range, and returns whether any has finished this restore. */
  boolean onEveryRange(Step step) throws IOException {
    boolean finished = false;
    Position next = Position.MIN;
    do {
      Sent sent = send(step, next, List.of());
      finished |= sent.finished();
      next = sent.bounds().last().next();
    } while (!next.equals(Position.MIN));
    return finished;
  }

  /** Of items with one position, the earlier is loaded first. */
  void load(List<RestoreItem> items) throws IOException {
    List<RestoreItem> sorted = new ArrayList<>(items);
    sorted.sort(Comparator.comparing(RestoreItem::position));
    for (int done = 0; done < sorted.size(); ) {
      List<RestoreItem> rest = sorted.subList(done, sorted.size());
      Sent sent = send(Step.LOAD, rest.getFirst().position(), rest);
      for (RestoreItem item : rest.subList(0, sent.items())) {
        if (item instanceof RestoreItem.OfAccount account) {
          shareWithHolders(account, sent.bounds());
        }
      }
      done += sent.items();
    }
  }

  /**
   * A later split shares an account by itself, but ranges that were split before need their own.
   */
  private void shareWithHolders(RestoreItem.OfAccount account, Bounds home) throws IOException {
    Position end = account.position().lastOfWorkspace();
    for (Bounds has = home; !has.contains(end); ) {
      Position holder = has.last().next();
      has = send(Step.LOAD, holder, List.of(account.forHolder(holder))).bounds();
    }
  }

  /** Sends as many of the items as belong to the range at {@code position} and fit a command. */
  private Sent send(Step step, Position position, List<RestoreItem> items) throws IOException {
    return map.retrying(
        _ -> {
          ReplicaMap.Replica leader = map.leader(position);
          Bounds bounds = leader.info().bounds();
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
          new Command.Restore(bounds, backup.id(), timeMs, step, items.subList(0, count))
              .write(command);
          var request = new BackupRequest.Restore(command.toArray());
          return new Sent(
              bounds,
              count,
              cluster.call(leader.node(), request, BackupReply.Restored.class).finished());
        });
  }
}
