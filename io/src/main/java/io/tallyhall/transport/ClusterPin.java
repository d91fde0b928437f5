package io.tallyhall.transport;

import io.tallyhall.wire.ClusterName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client in one cluster, since an address that it has learned may pass to another. The
 * cluster is that of the first seed to name one. It changes only once every seed names the same
 * other one, as after a restore at the same addresses. It never goes back to an earlier epoch.
 */
final class ClusterPin {
  private final List<String> seeds;
  private final Map<String, Long> lastNamedBySeed = new HashMap<>();
  private volatile ClusterName pinned = ClusterName.NONE;

  ClusterPin(List<String> seeds) {
    this.seeds = seeds;
  }

  /** From any thread. */
  ClusterPin copy() {
    ClusterPin copy = new ClusterPin(seeds);
    copy.pinned = pinned;
    return copy;
  }

  boolean isSet() {
    return pinned.id() != 0;
  }

  /** Notes a node's hello, and says whether that has changed the cluster. */
  boolean hear(String address, @Nullable ClusterName named) {
    if (named == null || named.id() == 0) {
      return false;
    }
    if (seeds.contains(address)) {
      lastNamedBySeed.put(address, named.id());
    }
    boolean changes =
        named.id() != pinned.id() && seeds.contains(address) && (!isSet() || allSeedsName(named));
    if (named.epoch() < pinned.epoch()) {
      return false;
    } else if (changes || named.id() == pinned.id()) {
      pinned = named;
    }
    return changes;
  }

  /** Why a node with that hello must be sent nothing, or null if it may. */
  @Nullable String objectionTo(@Nullable ClusterName named) {
    if (named == null || named.id() == 0) {
      return "it has not joined a cluster yet";
    } else if (!isSet() || named.id() == pinned.id()) {
      return null;
    }
    return named.epoch() < pinned.epoch()
        ? "its cluster has an earlier epoch than this client has seen"
        : "it belongs to another cluster than this client first reached";
  }

  private boolean allSeedsName(ClusterName named) {
    return seeds.stream().map(lastNamedBySeed::get).allMatch(Long.valueOf(named.id())::equals);
  }
}
