package io.tallyhall.cluster.gossip;

import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryCommand;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.ReplicaView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells the directory of every change to a group that this node leads, until it acknowledges. */
public final class DescriptorPublisher {
  private static final long GATHER_MILLIS = 2;
  private static final long FIRST_RETRY_MILLIS = 100;
  private static final long LAST_RETRY_MILLIS = 3_000;

  private final Timers timers;
  private final RouteCache routes;
  private final DirectoryClient directory;
  private final Map<Long, RangeDescriptor> unpublished = new LinkedHashMap<>();
  private boolean publishing;

  public DescriptorPublisher(Timers timers, RouteCache routes, DirectoryClient directory) {
    this.timers = timers;
    this.routes = routes;
    this.directory = directory;
  }

  public void changed(ReplicaView view) {
    RangeDescriptor range = RangeDescriptor.of(view);
    if (range != null && view.serving()) {
      unpublished.put(range.group(), range);
      if (!publishing) {
        publishing = true;
        timers.after(GATHER_MILLIS, () -> publish(FIRST_RETRY_MILLIS));
      }
    }
  }

  public boolean isIdle() {
    return unpublished.isEmpty();
  }

  private void publish(long retryMillis) {
    List<RangeDescriptor> batch =
        unpublished.values().stream().limit(DirectoryProtocol.PAGE).toList();
    directory.call(
        DirectoryProtocol.CHANGE,
        new DirectoryProtocol.Proposal(
            new DirectoryCommand.Publish(batch), routes.page(batch).members()),
        outcome -> {
          if (outcome == null) {
            long next = Math.min(retryMillis * 3 / 2, LAST_RETRY_MILLIS);
            timers.after(retryMillis, () -> publish(next));
            return;
          }
          batch.forEach(range -> unpublished.remove(range.group(), range));
          publishing = !unpublished.isEmpty();
          if (publishing) {
            timers.after(GATHER_MILLIS, () -> publish(FIRST_RETRY_MILLIS));
          }
        });
  }
}
