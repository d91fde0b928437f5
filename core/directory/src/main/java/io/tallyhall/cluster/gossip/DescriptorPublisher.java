package io.tallyhall.cluster.gossip;

import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryCommand;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.net.Retry;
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
  private static final Retry.Policy RETRY = Retry.Policy.backingOff(100, 0.5, 3_000);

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
        publishSoon();
      }
    }
  }

  public boolean isIdle() {
    return unpublished.isEmpty();
  }

  private void publishSoon() {
    timers.after(GATHER_MILLIS, () -> Retry.run(timers, RETRY, this::publish));
  }

  private void publish(Retry retry) {
    List<RangeDescriptor> batch =
        unpublished.values().stream().limit(DirectoryProtocol.PAGE).toList();
    directory.call(
        DirectoryProtocol.CHANGE,
        new DirectoryProtocol.Proposal(
            new DirectoryCommand.Publish(batch), routes.page(batch).members()),
        outcome -> {
          if (outcome == null) {
            retry.again();
            return;
          }
          batch.forEach(range -> unpublished.remove(range.group(), range));
          publishing = !unpublished.isEmpty();
          if (publishing) {
            publishSoon();
          }
        });
  }
}
