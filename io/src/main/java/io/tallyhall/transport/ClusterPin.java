package io.tallyhall.transport;

import io.tallyhall.wire.ClusterName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client in one cluster, since an address that it has learned may pass to another. The
 * cluster is that of the first seed to name one. It changes only once every seed names the same
 * other one, or none, as after a restore at the same addresses.
 */
final class ClusterPin {
  private final List<String> seeds;

  /** 0 for a seed that has named none since all the pinned cluster's nodes have named it. */
  private final Map<String, Long> lastNamedBySeed = new HashMap<>();

  private ClusterName pinned = ClusterName.NONE;

  /** The cluster that was left for one without a name. */
  private long left;

  ClusterPin(List<String> seeds) {
    this.seeds = seeds;
  }

  boolean isSet() {
    return pinned.id() != 0;
  }

  /** Notes a node's hello, and says whether that has changed the cluster. */
  boolean hear(String address, @Nullable ClusterName hello) {
    if (hello == null ? !pinned.givenByAll() : hello.id() == 0) {
      return false;
    }
    ClusterName named = hello == null ? ClusterName.NONE : hello;
    if (seeds.contains(address)) {
      lastNamedBySeed.put(address, named.id());
    }
    if (named.id() == pinned.id()) {
      pinned = pinned.givenByAll() ? pinned : named;
      return false;
    }
    boolean changes =
        seeds.contains(address)
            && (!isSet()
                || seeds.stream()
                    .allMatch(seed -> Objects.equals(lastNamedBySeed.get(seed), named.id())));
    if (changes) {
      left = pinned.id();
      pinned = named;
      lastNamedBySeed.values().removeIf(id -> id == 0);
    }
    return changes;
  }

  /** Why a node with that hello must be sent nothing, or null if it may. */
  @Nullable String objectionTo(@Nullable ClusterName named) {
    if (named != null && named.id() == 0) {
      return "it has not joined a cluster yet";
    }
    boolean foreign = named == null ? pinned.givenByAll() : isForeign(named.id());
    return foreign ? "it belongs to another cluster than this client first reached" : null;
  }

  private boolean isForeign(long cluster) {
    return isSet() ? cluster != pinned.id() : cluster == left;
  }
}
