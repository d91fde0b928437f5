package io.tallyhall.cluster.membership;

import io.tallyhall.cluster.membership.NodeFile.Content;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.LaneFolders;
import io.tallyhall.storage.DamagedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Settles at start-up how many lanes a node runs, and that their folders belong together. */
public final class LaneRoster {
  private LaneRoster() {}

  /**
   * Blocks. A lane that the node has had always runs, since ranges may count on it. A single
   * cluster moves none, and so keeps the lanes that it was founded with.
   *
   * @throws IdentityLostException if a lane has data, and it or the first has no identity
   */
  public static int count(LaneFolders folders, String name, int wanted) throws IOException {
    List<@Nullable Content> lanes = new ArrayList<>();
    for (int lane = 0, stored = folders.count(); lane < stored; lane++) {
      lanes.add(NodeFile.read(folders.of(lane), name));
    }
    Content first = lanes.getFirst();
    JoinResponse joined = admissionOf(first);
    for (int lane = 1; lane < lanes.size(); lane++) {
      checkCluster(admissionOf(lanes.get(lane)), lane, joined);
    }
    for (int lane = 0; lane < lanes.size(); lane++) {
      Content found = lanes.get(lane);
      if (found != null && found.self().lane() != lane) {
        throw new DamagedException(
            "node-1 and node-2 of lane %d are those of lane %d; put the right ones back"
                .formatted(lane, found.self().lane()));
      }
    }
    return joined != null && joined.kind() == ClusterKind.SINGLE
        ? countFounders(joined, lanes)
        : Math.max(Math.max(wanted, lanes.size()), first == null ? 1 : first.self().lanes());
  }

  /** Without these, a lane's folder counts as empty. */
  public static List<String> dataFiles(Disk folder) throws IOException {
    return NodeFileChoice.dataFiles(folder);
  }

  private static void checkCluster(
      @Nullable JoinResponse own, int lane, @Nullable JoinResponse first) throws DamagedException {
    if (own != null && first == null) {
      throw new IdentityLostException(
          "node-1 and node-2 are missing, or older than those in "
              + LaneFolders.nameOf(lane)
              + NodeFileChoice.ADVICE);
    } else if (own != null && first != null && own.cluster() != first.cluster()) {
      throw new DamagedException(
          "node-1 and node-2 name another cluster than those in %s; put the right ones back or, if `adopt` was interrupted, repeat it"
              .formatted(LaneFolders.nameOf(lane)));
    }
  }

  private static int countFounders(JoinResponse joined, List<@Nullable Content> lanes)
      throws DamagedException {
    List<Long> founders =
        joined.founded().stream().flatMap(group -> group.voters().stream()).distinct().toList();
    for (int lane = 1; lane < founders.size(); lane++) {
      Content found = lane < lanes.size() ? lanes.get(lane) : null;
      if (found == null
          || !founders.contains(found.self().id())
          || (found.admission() == null && joined.foundingRanges() == 0)) {
        throw new DamagedException(
            "the folder %s is missing or is not this node's, and it has the only replicas of its ranges; put it back, or restore a backup"
                .formatted(LaneFolders.nameOf(lane)));
      }
    }
    return Math.max(1, founders.size());
  }

  private static @Nullable JoinResponse admissionOf(@Nullable Content content) {
    return content == null ? null : content.admission();
  }
}
