package io.tallyhall.transport;

import io.tallyhall.wire.ClusterName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client in one cluster, since an address that it has learned may pass to another. The
 * cluster is that of the first seed to name one. It changes only once every seed names the same
 * other one, as after a restore at the same addresses.
 */
final class ClusterPin {
  private final List<String> seeds;
  private final Map<String, ClusterName> lastNamedBySeed = new HashMap<>();
  private ClusterName pinned = ClusterName.NONE;

  ClusterPin(List<String> seeds) {
    this.seeds = seeds;
  }

  boolean isSet() {
    return !pinned.equals(ClusterName.NONE);
  }

  /** Notes a node's hello, and says whether that has changed the cluster. */
  boolean hear(String address, @Nullable ClusterName named) {
    if (named == null || named.equals(ClusterName.NONE) || !seeds.contains(address)) {
      return false;
    }
    lastNamedBySeed.put(address, named);
    boolean changes =
        !named.equals(pinned)
            && (!isSet() || seeds.stream().map(lastNamedBySeed::get).allMatch(named::equals));
    if (changes) {
      pinned = named;
    }
    return changes;
  }

  /** Why a node with that hello must be sent nothing, or null if it may. */
  @Nullable String objectionTo(@Nullable ClusterName named) {
    if (named == null) {
      return "it runs a release before 0.5.0";
    } else if (named.equals(ClusterName.NONE)) {
      return "it has not joined a cluster yet";
    }
    return isSet() && !named.equals(pinned)
        ? "it belongs to another cluster than this client first reached"
        : null;
  }
}
