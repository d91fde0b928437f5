package io.tallyhall.server.binary;

import io.tallyhall.platform.Clock;
import io.tallyhall.wire.ClusterName;
import io.tallyhall.wire.Hello;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Greets the binary ports of this node's peers in turn, since heartbeats show only that their peer
 * ports are open. A port that leads to another node counts as closed. It knows only the addresses
 * that it has just been asked about.
 */
public final class PeerPorts {
  public static final long TICK_MILLIS = 1_000;

  private static final long OPEN_FOR_MILLIS = 5_000;
  private static final long WATCHED_FOR_MILLIS = 3_000;

  /** A node that stops or restarts fails fewer before it is no longer asked about. */
  private static final int FAILURES = 3;

  /** A firewall that drops packets makes each failure take seconds. */
  private static final long FAILING_FOR_MILLIS = 10_000;

  private record Peer(String name, String address) {}

  private static final class Port {
    volatile long askedAboutMillis;
    volatile boolean closed;
    long dueMillis;
    long failingSinceMillis;
    int failures;
  }

  private final Clock clock;
  private final Supplier<ClusterName> cluster;
  private final BiConsumer<String, Consumer<@Nullable Hello>> greeter;
  private final Map<Peer, Port> ports = new ConcurrentHashMap<>();

  /** {@code greeter} answers once, on the thread that ticks, with that address's hello or null. */
  public PeerPorts(
      Clock clock,
      Supplier<ClusterName> cluster,
      BiConsumer<String, Consumer<@Nullable Hello>> greeter) {
    this.cluster = cluster;
    this.clock = clock;
    this.greeter = greeter;
  }

  /** Any thread may ask, and must go on asking for as long as that node runs. */
  public boolean isClosed(String name, String address) {
    Port port = ports.computeIfAbsent(new Peer(name, address), _ -> newPort());
    port.askedAboutMillis = clock.monotonicMillis();
    return port.closed;
  }

  /** Greets one port at most, since a handshake is costly. One that is in doubt goes first. */
  public void tick() {
    long now = clock.monotonicMillis();
    ports.values().removeIf(port -> now - port.askedAboutMillis > WATCHED_FOR_MILLIS);
    Comparator<Port> urgency =
        Comparator.<Port, Boolean>comparing(port -> port.closed || port.failures == 0)
            .thenComparingLong(port -> port.dueMillis);
    ports.entrySet().stream()
        .filter(each -> each.getValue().dueMillis <= now)
        .min(Map.Entry.comparingByValue(urgency))
        .ifPresent(next -> greet(next.getKey(), next.getValue(), now));
  }

  private void greet(Peer peer, Port port, long beganMillis) {
    port.dueMillis = Long.MAX_VALUE;
    port.failingSinceMillis = port.failures == 0 ? beganMillis : port.failingSinceMillis;
    greeter.accept(
        peer.address(),
        hello -> {
          boolean greeted = hello != null && hello.mayBeFrom(cluster.get(), peer.name());
          long now = clock.monotonicMillis();
          port.failures = greeted ? 0 : port.failures + 1;
          port.closed =
              port.failures >= FAILURES
                  || (port.failures > 1 && now - port.failingSinceMillis >= FAILING_FOR_MILLIS);
          port.dueMillis = greeted ? now + OPEN_FOR_MILLIS : now;
        });
  }

  private Port newPort() {
    var port = new Port();
    port.dueMillis = clock.monotonicMillis();
    port.askedAboutMillis = port.dueMillis;
    return port;
  }
}
