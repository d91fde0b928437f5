package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.placement.SplitPoints;
import io.tallyhall.cluster.placement.Splitter;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An operator's split: orders each range that holds a wanted cut, until every cut is a boundary.
 */
public final class SplitCommand {
  private static final Retry.Policy CUT_RETRY =
      Retry.Policy.backingOff(10, 0.05, 1_500).within(30_000);

  /** With one more range's 30 s, this is within the 170 s that proxies are told to wait. */
  private static final long LONGEST_MILLIS = 130_000;

  /** A range that was sealed before its leader heard of the split is, as a rule, merged by then. */
  private static final long LAST_MERGE_MILLIS = 50;

  private static final long CALL_TIMEOUT_MILLIS = 500;
  private static final Retry.Policy PUBLICATION_POLL = Retry.Policy.every(10).within(200);

  private record Job(
      AdminRequest.Split request, Bounds workspace, long beganMillis, Consumer<AdminReply> reply) {}

  private final Timers timers;
  private final RandomGenerator random;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final RouteCache routes;
  private final DirectoryClient directory;
  private final SharedSettingsCache sharedSettings;
  private final RouteFinder finder;
  private final ClusterListings listings;

  public SplitCommand(
      Timers timers,
      RandomGenerator random,
      AddressBook book,
      RpcEndpoint rpc,
      RouteCache routes,
      DirectoryClient directory,
      SharedSettingsCache sharedSettings,
      RouteFinder finder,
      ClusterListings listings) {
    this.timers = timers;
    this.random = random;
    this.book = book;
    this.rpc = rpc;
    this.routes = routes;
    this.directory = directory;
    this.sharedSettings = sharedSettings;
    this.finder = finder;
    this.listings = listings;
  }

  void run(AdminRequest.Split request, Consumer<AdminReply> reply) {
    Job job =
        new Job(
            request,
            Bounds.ofWorkspace(Position.home(request.workspace())),
            timers.nowMillis(),
            reply);
    begin(job);
  }

  private void begin(Job job) {
    listings.ranges(
        job.workspace(),
        before -> {
          // The ranges that it has may be too unequal to share among that many servers.
          boolean enough =
              before.ranges().size() >= job.request().ways()
                  && Objects.requireNonNullElse(job.request().servers(), 1) == 1;
          int ways = enough ? 1 : job.request().ways();
          List<Position> missing =
              new ArrayList<>(SplitPoints.spread(job.workspace().first(), ways));
          cutRest(job, missing);
        });
  }

  /** Each range that is cut starts the pauses and the patience anew. */
  private void cutRest(Job job, List<Position> missing) {
    if (timers.nowMillis() - job.beganMillis() > LONGEST_MILLIS) {
      giveUp(job, missing.size() + " cuts are left; repeat the call to go on");
      return;
    }
    Retry.run(
        timers,
        CUT_RETRY,
        retry -> cut(job, missing, retry),
        () -> giveUp(job, "a range has not been cut for 30 s; see status"));
  }

  private static void giveUp(Job job, String why) {
    job.reply().accept(new AdminReply.Failed(Status.UNKNOWN, "the split has not finished: " + why));
  }

  private void cut(Job job, List<Position> missing, Retry retry) {
    boolean progressed = missing.removeIf(routes::isBoundary);
    if (missing.isEmpty()) {
      timers.after(directory.stretch(LAST_MERGE_MILLIS), () -> awaitPublication(job));
      return;
    } else if (progressed) {
      cutRest(job, missing);
      return;
    }

    RangeDescriptor range = routes.owner(missing.getFirst());
    if (range == null) {
      finder.refresh(missing.getFirst(), 0, retry::again);
      return;
    }
    rpc.call(
        range.contact(book, random),
        Splitter.SPLIT,
        new Splitter.SplitRequest(
            range.group(), range.bounds(), missing, sharedSettings.current().version()),
        CALL_TIMEOUT_MILLIS,
        answer -> {
          if (answer != null && answer.noMemory()) {
            job.reply()
                .accept(
                    new AdminReply.Failed(
                        Status.BUSY,
                        "a node of range "
                            + range.group()
                            + " has no memory for that many more ranges within the workspace's share;"
                            + " each has a copy of its limits"));
            return;
          } else if (answer != null) {
            routes.learn(answer.page());
          }
          finder.route(missing.getFirst());
          retry.again();
        });
  }

  /** So that a listing from any other node shows the split, if the directory is up. */
  private void awaitPublication(Job job) {
    Bounds workspace = job.workspace();
    Runnable answer = () -> listings.ranges(workspace, after -> finish(job, after));
    Retry.run(
        timers,
        PUBLICATION_POLL,
        retry ->
            directory.call(
                DirectoryProtocol.LIST_RANGES,
                workspace,
                listing -> {
                  if (listing != null && lags(listing.page().ranges(), workspace)) {
                    retry.again();
                  } else {
                    answer.run();
                  }
                }),
        answer);
  }

  /** A merge that was under way may have taken a cut away again. */
  private void finish(Job job, AdminReply.Ranges after) {
    if (after.ranges().size() < job.request().ways()) {
      timers.after(CALL_TIMEOUT_MILLIS, () -> begin(job));
    } else {
      job.reply().accept(after);
    }
  }

  private boolean lags(List<RangeDescriptor> listed, Bounds workspace) {
    return listed.size() < routes.within(workspace, DirectoryProtocol.PAGE).size()
        || !workspace.covers(listed.getFirst().bounds());
  }
}
