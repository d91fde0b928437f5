package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.placement.SplitPoints;
import io.tallyhall.cluster.placement.Splitter;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.wiring.Wiring;
import java.util.List;
import java.util.function.Consumer;

/**
 * An operator's split: orders each range that holds a wanted cut, until every cut is a boundary.
 */
final class SplitCommand {
  private static final long PATIENCE_MILLIS = 30_000;
  private static final long CALL_TIMEOUT_MILLIS = 500;
  private static final long PAUSE_MILLIS = 10;
  private static final int PUBLICATION_TRIES = 20;

  private final Wiring node;
  private final ClusterListings inventory;
  private final AdminRequest.Split request;
  private final Consumer<AdminReply> reply;
  private final Bounds workspace;
  private final long startedMillis;

  SplitCommand(
      Wiring node,
      ClusterListings inventory,
      AdminRequest.Split request,
      Consumer<AdminReply> reply) {
    this.node = node;
    this.inventory = inventory;
    this.request = request;
    this.reply = reply;
    this.workspace = Bounds.ofWorkspace(Position.home(request.workspace()));
    this.startedMillis = node.nowMillis();
  }

  void run() {
    inventory.ranges(
        workspace,
        before -> {
          int ways = before.ranges().size() >= request.ways() ? 1 : request.ways();
          cut(SplitPoints.spread(workspace.first(), ways));
        });
  }

  private void cut(List<Position> points) {
    List<Position> missing = points.stream().filter(point -> !isBoundary(point)).toList();
    long age = node.nowMillis() - startedMillis;
    if (missing.isEmpty()) {
      awaitPublication(PUBLICATION_TRIES);
      return;
    }
    if (age > PATIENCE_MILLIS) {
      reply.accept(
          new AdminReply.Failed(
              Status.UNKNOWN,
              "the split has not finished, because a range has no leader; see status"));
      return;
    }
    Runnable again = () -> node.after(Math.max(PAUSE_MILLIS, age / 20), () -> cut(missing));
    RangeDescriptor range = node.routes().owner(missing.getFirst());
    if (range == null) {
      node.finder().refresh(missing.getFirst(), 0, again);
      return;
    }
    node.calls()
        .call(
            range.contact(node.book(), node.environment().random()),
            Splitter.SPLIT,
            new Splitter.Order(
                range.group(), range.bounds(), missing, workspace.first(), request.stallMs()),
            CALL_TIMEOUT_MILLIS,
            receipt -> {
              if (receipt != null && receipt.noMemory()) {
                reply.accept(
                    new AdminReply.Failed(
                        Status.BUSY,
                        "a node of range "
                            + range.group()
                            + " has no memory for that many more ranges"));
                return;
              } else if (receipt != null) {
                node.routes().learn(receipt.page());
              }
              node.finder().route(missing.getFirst());
              again.run();
            });
  }

  private boolean isBoundary(Position point) {
    RangeDescriptor owner = node.routes().owner(point);
    return owner != null && owner.bounds().first().equals(point);
  }

  /** So that a listing from any other node shows the split, if the directory is up. */
  private void awaitPublication(int tries) {
    int known = node.routes().within(workspace, DirectoryProtocol.PAGE).size();
    node.directory()
        .call(
            DirectoryProtocol.LIST_RANGES,
            workspace,
            listing -> {
              boolean behind =
                  listing != null
                      && (listing.page().ranges().size() < known
                          || !workspace.covers(listing.page().ranges().getFirst().bounds()));
              if (behind && tries > 0) {
                node.after(PAUSE_MILLIS, () -> awaitPublication(tries - 1));
              } else {
                inventory.ranges(workspace, reply::accept);
              }
            });
  }
}
