package io.tallyhall.server.net;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The connections beyond a port's limit that have yet to greet. Any thread may use it. */
final class SilentCrowd {
  private final Map<Channel, String> hosts = new HashMap<>();
  private final Map<String, SequencedSet<Channel>> byHost = new LinkedHashMap<>();

  synchronized void add(Channel channel) {
    String host =
        channel.remoteAddress() instanceof InetSocketAddress from ? from.getHostString() : "";
    hosts.put(channel, host);
    byHost.computeIfAbsent(host, _ -> new LinkedHashSet<>()).add(channel);
  }

  synchronized void remove(Channel channel) {
    String host = hosts.remove(channel);
    if (host != null) {
      requireNonNull(byHost.get(host)).remove(channel);
      byHost.computeIfPresent(host, (_, rest) -> rest.isEmpty() ? null : rest);
    }
  }

  /**
   * The oldest from the host that has most, so that a fast crowd cannot cut a far node's handshake
   * short. Null unless there are more than {@code count}.
   */
  synchronized @Nullable Channel leastDeservingBeyond(int count) {
    return hosts.size() > count
        ? Collections.max(byHost.values(), Comparator.comparingInt(Set::size)).getFirst()
        : null;
  }
}
