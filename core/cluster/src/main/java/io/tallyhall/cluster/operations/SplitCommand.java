package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.placement.SplitPoints;
import io.tallyhall.cluster.placement.Splitter;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Timers;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An operator's split: orders each range that holds a wanted cut, until every cut is a boundary.
 */
public final class SplitCommand {
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final long CALL_TIMEOUT_MILLIS = 500;
  private static final long PAUSE_MILLIS = 10;
  private static final int PUBLICATION_TRIES = 20;

  private record Job(
      AdminRequest.Split request,
      Bounds workspace,
      long startedMillis,
      Consumer<AdminReply> reply) {}

  private final Timers timers;
  private final RandomGenerator random;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final RouteCache routes;
  private final DirectoryClient directory;
  private final RouteFinder finder;
  private final ClusterListings listings;

  public SplitCommand(
      Timers timers,
      RandomGenerator random,
      AddressBook book,
      RpcEndpoint rpc,
      RouteCache routes,
      DirectoryClient directory,
      RouteFinder finder,
      ClusterListings listings) {
    this.timers = timers;
    this.random = random;
    this.book = book;
    this.rpc = rpc;
    this.routes = routes;
    this.directory = directory;
    this.finder = finder;
    this.listings = listings;
  }

  /** The split's time limit starts now, and its work when the result is run. */
  Runnable prepare(AdminRequest.Split request, Consumer<AdminReply> reply) {
    Job job =
        new Job(
            request,
            Bounds.ofWorkspace(Position.home(request.workspace())),
            timers.nowMillis(),
            reply);
    return () ->
        listings.ranges(
            job.workspace(),
            before -> {
              int ways = before.ranges().size() >= request.ways() ? 1 : request.ways();
              cut(job, SplitPoints.spread(job.workspace().first(), ways));
            });
  }

  private void cut(Job job, List<Position> points) {
    List<Position> missing = points.stream().filter(point -> !isBoundary(point)).toList();
    long age = timers.nowMillis() - job.startedMillis();
    if (missing.isEmpty()) {
      awaitPublication(job, PUBLICATION_TRIES);
      return;
    }
    if (age > TIMEOUT_MILLIS) {
      job.reply()
          .accept(
              new AdminReply.Failed(
                  Status.UNKNOWN,
                  "the split has not finished, because a range has no leader; see status"));
      return;
    }
    Runnable again = () -> timers.after(Math.max(PAUSE_MILLIS, age / 20), () -> cut(job, missing));
    RangeDescriptor range = routes.owner(missing.getFirst());
    if (range == null) {
      finder.refresh(missing.getFirst(), 0, again);
      return;
    }
    rpc.call(
        range.contact(book, random),
        Splitter.SPLIT,
        new Splitter.SplitRequest(
            range.group(),
            range.bounds(),
            missing,
            job.workspace().first(),
            job.request().stallMs()),
        CALL_TIMEOUT_MILLIS,
        answer -> {
          if (answer != null && answer.noMemory()) {
            job.reply()
                .accept(
                    new AdminReply.Failed(
                        Status.BUSY,
                        "a node of range "
                            + range.group()
                            + " has no memory for that many more ranges"));
            return;
          } else if (answer != null) {
            routes.learn(answer.page());
          }
          finder.route(missing.getFirst());
          again.run();
        });
  }

  private boolean isBoundary(Position point) {
    RangeDescriptor owner = routes.owner(point);
    return owner != null && owner.bounds().first().equals(point);
  }

  /** So that a listing from any other node shows the split, if the directory is up. */
  private void awaitPublication(Job job, int tries) {
    Bounds workspace = job.workspace();
    int known = routes.within(workspace, DirectoryProtocol.PAGE).size();
    directory.call(
        DirectoryProtocol.LIST_RANGES,
        workspace,
        listing -> {
          boolean behind =
              listing != null
                  && (listing.page().ranges().size() < known
                      || !workspace.covers(listing.page().ranges().getFirst().bounds()));
          if (behind && tries > 0) {
            timers.after(PAUSE_MILLIS, () -> awaitPublication(job, tries - 1));
          } else {
            listings.ranges(workspace, job.reply()::accept);
          }
        });
  }
}
