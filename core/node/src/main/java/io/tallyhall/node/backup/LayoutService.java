package io.tallyhall.node.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.Cluster;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.RestoreMark;
import io.tallyhall.cluster.placement.SplitPoints;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.List;
import java.util.function.Consumer;

/** Answers the calls with which a restore spreads the ranges before it loads them. */
record LayoutService(Cluster cluster, ReplicaHost host) {
  BackupReply layout() {
    List<BackupReply.LedRange> led =
        cluster.replicas().led().stream()
            .filter(range -> range.group() != Groups.DIRECTORY)
            .map(
                range ->
                    new BackupReply.LedRange(
                        range.group(),
                        range.bounds(),
                        range.voters().stream().map(cluster.transport()::nameOf).toList()))
            .toList();
    return new BackupReply.Layout(
        cluster.self().zone(),
        cluster.self().host(),
        cluster.load().open(),
        !cluster.hasCaughtUp(),
        led);
  }

  BackupReply cut(BackupRequest.Cut cut) {
    ReplicaView view = cut.range() == Groups.DIRECTORY ? null : host.view(cut.range());
    Bounds bounds = view == null || !view.serving() ? null : view.bounds();
    if (bounds == null) {
      return new BackupReply.Failed(Status.MOVING, "this node does not lead the range");
    } else if (!RestoreMark.isUnfinished(cluster.sharedSettings().values())) {
      return new BackupReply.Failed(Status.BUSY, "this node knows of no restore");
    }
    List<Position> points = SplitPoints.inside(bounds, SplitPoints.withEdges(cut.points()));
    return points.isEmpty() || host.split(cut.range(), points)
        ? new BackupReply.Done()
        : new BackupReply.Failed(Status.BUSY, "the range is changing, or lacks the heap to split");
  }

  void move(BackupRequest.Move move, Consumer<BackupReply> reply) {
    AdminRequest order;
    try {
      order = new AdminRequest.Move(move.range(), move.from(), move.to(), 0);
    } catch (InvalidRequestException e) {
      reply.accept(new BackupReply.Failed(Status.INVALID, String.valueOf(e.getMessage())));
      return;
    }
    // Whatever went wrong, the restore looks at the layout again.
    cluster.admin(
        order,
        answer ->
            reply.accept(
                answer instanceof AdminReply.Failed failed
                    ? new BackupReply.Failed(Status.UNKNOWN, failed.message())
                    : new BackupReply.Done()));
  }
}
