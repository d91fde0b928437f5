package io.tallyhall.cluster.membership;

import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.platform.Disk;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the lanes of one process know of each other's membership. Any lane's thread may use it. */
public final class Siblings {
  private final AtomicReferenceArray<@Nullable NodeFile> files;
  private final Disk folder;

  /** {@code folder} is the node's, and so its first lane's. */
  public Siblings(int count, Disk folder) {
    this.files = new AtomicReferenceArray<>(count);
    this.folder = folder;
  }

  public int count() {
    return files.length();
  }

  public Disk folder() {
    return folder;
  }

  public void opened(NodeFile file) {
    files.set(file.content().self().lane(), file);
  }

  /** Those that have opened their folders, in order. */
  public List<Member> members() {
    return IntStream.range(0, count())
        .mapToObj(files::get)
        .filter(Objects::nonNull)
        .map(file -> file.content().self())
        .toList();
  }

  /** That of the first lane, which joins for the whole node. */
  @Nullable JoinResponse admission() {
    NodeFile first = files.get(0);
    return first == null ? null : first.content().admission();
  }

  /**
   * What lets a new lane follow the first into its cluster. Null in a single cluster, where it
   * could get no replica, and while the node founds, moves, or has peers that know of no lanes.
   */
  public @Nullable JoinResponse admissionOfANewLane() {
    NodeFile file = files.get(0);
    NodeFile.Content first = file == null ? null : file.content();
    JoinResponse joined = first == null ? null : first.admission();
    return first != null
            && joined != null
            && joined.kind() == ClusterKind.REPLICATED
            && joined.foundingRanges() == 0
            && first.holdsItsPlace()
            && first.settings().format() >= ClusterFormat.RELEASE_0_6
        ? joined.withoutFounded()
        : null;
  }
}
