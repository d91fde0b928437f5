package io.tallyhall.cluster.load;

import io.tallyhall.replication.ReplicaView;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Warns of the calls that will come with the ranges that this node is about to lead. */
public final class ComingTraffic {
  private final long self;
  private final LongFunction<Traffic> trafficOf;
  private final Map<Long, Traffic> byRange = new HashMap<>();
  private Consumer<Traffic> listener = _ -> {};

  public ComingTraffic(long self, LongFunction<Traffic> trafficOf) {
    this.self = self;
    this.trafficOf = trafficOf;
  }

  /** The listener gets the sum over all those ranges, whenever one with callers is added. */
  public void watch(Consumer<Traffic> listener) {
    this.listener = listener;
  }

  public void changed(ReplicaView view) {
    Traffic traffic = view.successor() == self ? trafficOf.apply(view.group()) : Traffic.NONE;
    if (traffic.rate() == 0) {
      byRange.remove(view.group());
    } else if (byRange.put(view.group(), traffic) == null) {
      listener.accept(
          new Traffic(
              byRange.values().stream().mapToDouble(Traffic::rate).sum(),
              byRange.values().stream().mapToInt(Traffic::callers).max().orElseThrow(),
              0));
    }
  }

  public void dropped(long group) {
    byRange.remove(group);
  }
}
