package io.tallyhall.server.binary;

import io.tallyhall.platform.Clock;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Greets the binary ports of this node's peers in turn, since heartbeats show only that their peer
 * ports are open. It knows only the addresses that it has just been asked about.
 */
public final class PeerPorts {
  public static final long TICK_MILLIS = 1_000;

  private static final long OPEN_FOR_MILLIS = 5_000;
  private static final long WATCHED_FOR_MILLIS = 3_000;

  /** A node that stops or restarts fails fewer before it is no longer asked about. */
  private static final int FAILURES = 3;

  /** A firewall that drops packets makes each failure take seconds. */
  private static final long FAILING_FOR_MILLIS = 10_000;

  private static final class Port {
    volatile long askedAboutMillis;
    volatile boolean closed;
    long dueMillis;
    long failingSinceMillis;
    int failures;
  }

  private final Clock clock;
  private final BiConsumer<String, Consumer<Boolean>> greeter;
  private final Map<String, Port> ports = new ConcurrentHashMap<>();

  /** {@code greeter} says once, on the thread that ticks, whether that address has greeted. */
  public PeerPorts(Clock clock, BiConsumer<String, Consumer<Boolean>> greeter) {
    this.clock = clock;
    this.greeter = greeter;
  }

  /** Any thread may ask, and must go on asking for as long as that node runs. */
  public boolean isClosed(String address) {
    Port port = ports.computeIfAbsent(address, _ -> newPort());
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

  private void greet(String address, Port port, long beganMillis) {
    port.dueMillis = Long.MAX_VALUE;
    port.failingSinceMillis = port.failures == 0 ? beganMillis : port.failingSinceMillis;
    greeter.accept(
        address,
        greeted -> {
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
