package io.tallyhall.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.membership.NodeFile.Content;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.LaneFolders;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes a stopped node's folder part of a new cluster that continues its own. Folders of one
 * cluster that are adopted under one name get the same id, and never mix with any other.
 *
 * @param node the name of the folder's node
 * @param cluster the new id
 * @param isRepeat the folder had been adopted under that name already
 */
public record Adoption(String node, long cluster, boolean isRepeat) {
  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9_.-]{0,63}");
  private static final int MAX_ADOPTIONS = 1_000;

  /** Blocks. The node may then start at any address, without a vouch. */
  public static Adoption of(LaneFolders folders, String name) throws IOException {
    Adoption adopted = of(folders.of(0), name);
    for (int lane = 1; lane < folders.count(); lane++) {
      Content found = NodeFile.readAnyNode(folders.of(lane));
      if (found != null && found.admission() != null) {
        adopt(folders.of(lane), found, name);
      }
    }
    return adopted;
  }

  /** The same for a node of one lane. */
  public static Adoption of(Disk disk, String name) throws IOException {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("the name must match " + NAME);
    }
    Content found = NodeFile.readAnyNode(disk);
    if (found == null || found.admission() == null) {
      throw new IOException("no node has joined a cluster on this folder");
    }
    return adopt(disk, found, name);
  }

  private static Adoption adopt(Disk disk, Content found, String name) throws IOException {
    JoinResponse before = requireNonNull(found.admission());
    List<String> names = before.adoptions();
    boolean isRepeat = !names.isEmpty() && names.getLast().equals(name);
    if (!isRepeat && names.size() == MAX_ADOPTIONS) {
      throw new IOException("a cluster can be adopted at most " + MAX_ADOPTIONS + " times");
    }
    JoinResponse after =
        isRepeat
            ? before
            : before.adoptedAs(
                before.cluster() ^ maskOf(names, name),
                Stream.concat(names.stream(), Stream.of(name)).toList());
    NodeFile.write(disk, found.adoptedBy(after));
    return new Adoption(found.self().name(), after.cluster(), isRepeat);
  }

  /** The id that the cluster had before any adoption. */
  public static long foundingIdOf(JoinResponse joined) {
    long id = joined.cluster();
    List<String> names = joined.adoptions();
    for (int i = 0; i < names.size(); i++) {
      id ^= maskOf(names.subList(0, i), names.get(i));
    }
    return id;
  }

  private static long maskOf(List<String> earlier, String name) {
    UUID hash = UUID.nameUUIDFromBytes((earlier.size() + "/" + name).getBytes(UTF_8));
    return Math.max(1, (hash.getMostSignificantBits() ^ hash.getLeastSignificantBits()) >>> 1);
  }
}
