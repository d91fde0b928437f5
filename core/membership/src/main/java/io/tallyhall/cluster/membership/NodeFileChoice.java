package io.tallyhall.cluster.membership;

import io.tallyhall.cluster.membership.NodeFile.Content;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.log.ControlFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Chooses among copies of a {@link NodeFile} that may be of different ages, or another node's. */
final class NodeFileChoice {
  private static final Pattern DATA_FILE =
      Pattern.compile(
          "node-[12]|charter|control|checkpoint|records|(log|records|snapshot|expired)-\\p{XDigit}{16}");
  static final String ADVICE =
      ", so this node's identity is lost; put the right ones back, or keep this folder and"
          + " start on a new one to rejoin as a new node";
  private static final Comparator<Content> BY_AGE =
      Comparator.comparing((Content copy) -> copy.admission() != null)
          .thenComparing(Content::settled)
          .thenComparingLong(copy -> copy.self().revision())
          .thenComparingLong(copy -> copy.settings().version());

  private NodeFileChoice() {}

  /**
   * Blocks. Null if the folder has no data.
   *
   * @throws IdentityLostException if it has data, and no intact copy
   * @throws DamagedException if no copy is this node's
   */
  static @Nullable Content choose(Disk disk, List<Content> intact, String name) throws IOException {
    if (intact.isEmpty()) {
      if (dataFiles(disk).isEmpty()) {
        return null;
      }
      throw new IdentityLostException("node-1 and node-2 are damaged or missing" + ADVICE);
    }
    List<Content> own = intact.stream().filter(copy -> copy.self().name().equals(name)).toList();
    if (own.isEmpty()) {
      // Under another name, this process would vote as a node that may be running too.
      own = intact.stream().filter(NodeFileChoice::knowsNoOtherNode).toList();
    }
    if (own.isEmpty()) {
      throw lost("node-1 and node-2 belong to the node named " + intact.getFirst().self().name());
    }
    if (own.getFirst().self().id() != own.getLast().self().id()) {
      Optional<Long> owner = ControlFile.read(disk).map(ControlFile.Content::owner);
      own = own.stream().filter(copy -> owner.equals(Optional.of(copy.self().id()))).toList();
    }
    return own.stream()
        .max(BY_AGE)
        .orElseThrow(() -> lost("node-1 and node-2 name different nodes"));
  }

  static List<String> dataFiles(Disk disk) throws IOException {
    return disk.list().stream().filter(DATA_FILE.asMatchPredicate()).toList();
  }

  private static boolean knowsNoOtherNode(Content copy) {
    JoinResponse admission = copy.admission();
    return admission == null
        || (copy.pastRuns().alone()
            && admission.contacts().members().stream()
                .allMatch(m -> m.id() == copy.self().id() || m.isSiblingOf(copy.self())));
  }

  private static DamagedException lost(String why) {
    return new DamagedException(why + ADVICE);
  }
}
