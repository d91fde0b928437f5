package io.tallyhall.cluster.directory;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * This node's copy of the cluster's settings. Every node says which version it has, and one that
 * hears of a newer fetches it from that node, so changes spread without loading the directory.
 */
public final class SharedSettingsCache {
  private static final RpcMethod<RpcMethod.Nothing, SharedSettings> FETCH =
      new RpcMethod<>("settings", RpcMethod.Nothing.class, SharedSettings.class);
  private static final String PIN = "pin/";
  private static final String KEPT = "split/";
  private static final String SERVERS = "servers/";
  private static final long TIMEOUT_MILLIS = 1_000;

  private final RpcEndpoint rpc;
  private final List<Consumer<SharedSettings>> listeners = new ArrayList<>();
  private SharedSettings current;
  private BooleanSupplier isWithheld = () -> false;
  private long newestHeard;
  private boolean fetching;

  public SharedSettingsCache(RpcEndpoint rpc, SharedSettings saved) {
    this.rpc = rpc;
    this.current = saved;
    rpc.serve(FETCH, _ -> offered());
  }

  /** The key whose presence stops automatic splits of the position's workspace. */
  public static String pinKey(Position position) {
    return PIN + HexFormat.of().toHexDigits(position.workspace());
  }

  /** The key whose presence shows that an operator has split the position's workspace. */
  public static String keptKey(Position position) {
    return KEPT + HexFormat.of().toHexDigits(position.workspace());
  }

  /** The key of the number of servers that an operator wants the position's workspace led by. */
  public static String serversKey(Position position) {
    return SERVERS + HexFormat.of().toHexDigits(position.workspace());
  }

  /** 0 if no operator has asked for any. */
  public int serversOf(Position position) {
    return Integer.parseInt(current.values().getOrDefault(serversKey(position), "0"));
  }

  public SharedSettings current() {
    return current;
  }

  /** What other nodes are told. They take any higher version, even one of another history. */
  public SharedSettings offered() {
    return isWithheld() ? SharedSettings.EMPTY : current;
  }

  public void withholdWhile(BooleanSupplier condition) {
    isWithheld = condition;
  }

  boolean isWithheld() {
    return isWithheld.getAsBoolean();
  }

  public boolean isUpToDate() {
    return current.version() >= newestHeard;
  }

  public boolean isPinned(Bounds bounds) {
    return bounds.first().workspace() == bounds.last().workspace()
        && current.values().containsKey(pinKey(bounds.first()));
  }

  public boolean wasSplitByAnOperator(Position position) {
    return current.values().containsKey(keptKey(position));
  }

  /** Whether no merge may undo the cuts in and around the position's workspace. */
  public boolean keepsItsCuts(Position position) {
    return wasSplitByAnOperator(position)
        || current.values().containsKey(pinKey(position))
        || serversOf(position) > 1;
  }

  /** The listener runs after every change. */
  public void watch(Consumer<SharedSettings> listener) {
    listeners.add(listener);
  }

  /** Notes that this version exists, and that {@code node} probably has it. */
  public void hear(long version, long node) {
    newestHeard = Math.max(newestHeard, version);
    if (version > current.version() && !fetching) {
      fetching = true;
      rpc.call(
          node,
          FETCH,
          RpcMethod.NOTHING,
          TIMEOUT_MILLIS,
          fetched -> {
            fetching = false;
            adopt(Objects.requireNonNullElse(fetched, current));
          });
    }
  }

  void adopt(SharedSettings offered) {
    if (offered.version() > current.version()) {
      current = offered;
      listeners.forEach(listener -> listener.accept(offered));
    }
  }
}
