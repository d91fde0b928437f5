package io.tallyhall.cluster.membership;

import io.tallyhall.cluster.directory.SharedSettings;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RecordJson;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.replication.PastRuns;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.FileWatch;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who this node is, and whom it must reach after a restart. It is written twice over, because
 * without it the rest of the folder is useless.
 */
public final class NodeFile {
  private static final Logger LOG = LoggerFactory.getLogger(NodeFile.class);
  private static final int FORMAT = 1;
  private static final int MAX_FORMER_ADDRESSES = 4;
  private static final List<String> COPIES = List.of("node-1", "node-2");

  /**
   * The file's content.
   *
   * @param admission null until the node is admitted; its contacts are kept up to date
   * @param settled whether the node has ever been ready
   * @param alone whether it has the only replica of some group
   * @param home the peer address at which it was last ready, if it has another now; else empty
   * @param formerAddresses the last few peer addresses that it has left, oldest first
   * @param vouched an operator has said that the original is gone: of this move, or by an {@link
   *     Adoption} of the next
   * @param displaced a peer has had a later run for this identity, and this one has not been ready
   *     since
   */
  public record Content(
      int format,
      Member self,
      @Nullable JoinResponse admission,
      boolean settled,
      boolean alone,
      SharedSettings settings,
      String home,
      List<String> formerAddresses,
      boolean vouched,
      boolean displaced) {
    /** As far as it knows, no other run of its identity counts anywhere. */
    public boolean holdsItsPlace() {
      return !hasMoved() && !displaced;
    }

    /** Null before it is admitted, and in a folder of an earlier release that has none yet. */
    public @Nullable ClusterKind kind() {
      return admission == null ? null : admission.kind();
    }

    public boolean hasMoved() {
      return !home.isEmpty();
    }

    /** The other members that it must be able to reach. */
    public List<Member> others() {
      return admission == null
          ? List.of()
          : admission.contacts().members().stream().filter(m -> m.id() != self.id()).toList();
    }

    public boolean remembers(long node) {
      return others().stream().anyMatch(other -> other.id() == node);
    }

    private Content with(Member newSelf, @Nullable JoinResponse newAdmission, String newHome) {
      return new Content(
          format,
          newSelf,
          newAdmission,
          settled,
          alone,
          settings,
          newHome,
          formerAddresses,
          vouched && (!hasMoved() || (newHome.equals(home) && newSelf.peer().equals(self.peer()))),
          displaced);
    }

    Content adoptedBy(JoinResponse newAdmission) {
      return with(self, newAdmission, home).withDoubts(true, false);
    }

    private Content withDoubts(boolean isVouched, boolean isDisplaced) {
      return new Content(
          format,
          self,
          admission,
          settled,
          alone,
          settings,
          home,
          formerAddresses,
          isVouched,
          isDisplaced);
    }

    private Content withFormerAddresses(List<String> former) {
      return new Content(
          format, self, admission, settled, alone, settings, home, former, vouched, displaced);
    }

    private Content comingFrom(String address) {
      if (admission == null || address.equals(self.peer())) {
        return this;
      }
      List<String> former = new ArrayList<>(formerAddresses);
      former.removeAll(List.of(address, self.peer()));
      former.add(address);
      int dropped = Math.max(0, former.size() - MAX_FORMER_ADDRESSES);
      return withFormerAddresses(List.copyOf(former.subList(dropped, former.size())));
    }

    public PastRuns pastRuns() {
      boolean foundedAlone =
          admission != null && admission.founded().stream().anyMatch(g -> g.voters().size() == 1);
      return new PastRuns(admission != null, settled, alone || foundedAlone);
    }
  }

  private final Environment environment;
  private final boolean newIdentity;
  // Other threads read the cluster's id.
  private volatile Content content;
  private boolean writing;
  private boolean wasFull;
  private boolean lacksACopy;

  private NodeFile(Environment environment, Content content, boolean newIdentity) {
    this.environment = environment;
    this.content = content;
    this.newIdentity = newIdentity;
    FileWatch.start(environment, () -> COPIES, _ -> lacksACopy = true);
  }

  /** Blocks. An empty folder gets a new identity. */
  public static NodeFile open(Environment environment, Member profile) throws IOException {
    List<Content> copies = readCopies(environment.disk());
    Content found = NodeFileChoice.choose(environment.disk(), copies, profile.name());
    // Another name's identity may be in use, and before joining a new one costs nothing.
    if (found == null
        || (found.admission() == null && !found.self().name().equals(profile.name()))) {
      Member self = profile.as(environment.random().nextLong(1, Long.MAX_VALUE), 1);
      Content fresh =
          new Content(
              FORMAT, self, null, false, false, SharedSettings.EMPTY, "", List.of(), false, false);
      write(environment.disk(), fresh);
      return new NodeFile(environment, fresh, true);
    }
    if (found.format() != FORMAT) {
      throw new IOException("the data folder has format " + found.format() + ", not " + FORMAT);
    }
    if (found.settings().format() > profile.format()) {
      throw new IOException(
          "this cluster uses format %d, and this release reads %d at most; start a newer one"
              .formatted(found.settings().format(), profile.format()));
    }
    Member before = found.self();
    boolean same = profile.as(before.id(), before.revision()).equals(before);
    long step = before.peer().equals(profile.peer()) ? 1 : Member.REVISIONS_PER_MOVE;
    Member self = same ? before : profile.as(before.id(), before.revision() + step);
    String home = found.hasMoved() ? found.home() : before.peer();
    boolean moved = found.admission() != null && !home.equals(self.peer());
    Content now = found.with(self, found.admission(), moved ? home : "").comingFrom(before.peer());
    NodeFile file = new NodeFile(environment, now, false);
    if (Collections.frequency(copies, now) < COPIES.size()) {
      try {
        write(environment.disk(), now);
      } catch (Disk.FullException e) {
        if (!now.equals(found)) {
          throw e;
        }
        file.lacksACopy = true;
      }
    }
    return file;
  }

  /** Blocks. Null if the folder has no data. */
  static @Nullable Content read(Disk disk, String name) throws IOException {
    return NodeFileChoice.choose(disk, readCopies(disk), name);
  }

  /** The same, whatever the node's name. */
  static @Nullable Content readAnyNode(Disk disk) throws IOException {
    List<Content> copies = readCopies(disk);
    if (copies.stream().map(copy -> copy.self().name()).distinct().count() > 1) {
      throw new DamagedException("node-1 and node-2 name different nodes");
    }
    return NodeFileChoice.choose(
        disk, copies, copies.isEmpty() ? "" : copies.getFirst().self().name());
  }

  /** What is durable. */
  public Content content() {
    return content;
  }

  /** True if the identity was made by this process, so it cannot have voted or acknowledged. */
  public boolean isNewIdentity() {
    return newIdentity;
  }

  /** Does nothing if the content is unchanged or a write is under way, so call it again. */
  public void save(
      JoinResponse admission,
      boolean settled,
      boolean alone,
      SharedSettings settings,
      Runnable done) {
    Content next =
        new Content(
            FORMAT,
            content.self(),
            admission,
            settled,
            alone,
            settings,
            content.home(),
            content.formerAddresses(),
            content.vouched(),
            content.displaced());
    if (!next.equals(content) || lacksACopy) {
      save(next, done);
    }
  }

  /** Notes that the node is ready at its present address. Call it again, as with those below. */
  public void saveAsHome() {
    if (!content.holdsItsPlace() || content.vouched()) {
      save(
          content.with(content.self(), content.admission(), "").withDoubts(false, false), () -> {});
    }
  }

  /**
   * Notes that its identity was last ready at another address, as if this folder came from there.
   */
  public void saveHome(String address) {
    save(content.with(content.self(), content.admission(), address), () -> {});
  }

  /** Does nothing once the cluster has a kind. */
  public void saveKind(ClusterKind kind) {
    JoinResponse admission = content.admission();
    if (admission != null && admission.kind() == null) {
      save(content.with(content.self(), admission.withKind(kind), content.home()), () -> {});
    }
  }

  public void saveVouch() {
    if (content.hasMoved() && !content.vouched()) {
      save(content.withDoubts(true, content.displaced()), () -> {});
    }
  }

  /** Notes that another process has taken this node's place. */
  public void saveAsDisplaced() {
    if (!content.displaced()) {
      save(content.withDoubts(false, true), () -> {});
    }
  }

  /** Takes a higher revision of this node's own details. */
  public void saveSelf(Member self, Runnable done) {
    save(content.with(self, content.admission(), content.home()), done);
  }

  /** Replaces a member's details, if the file has them. */
  public void saveContact(Member member, Runnable done) {
    JoinResponse admission = content.admission();
    if (admission != null && content.remembers(member.id())) {
      save(content.with(content.self(), admission.withContact(member), content.home()), done);
    } else {
      done.run();
    }
  }

  private void save(Content next, Runnable done) {
    if (writing) {
      return;
    }
    writing = true;
    boolean lackedACopy = lacksACopy;
    lacksACopy = false;
    environment
        .workers()
        .submit(
            Workers.Lane.FLUSH,
            () -> write(environment.disk(), next),
            written -> {
              writing = false;
              wasFull = false;
              content = written;
              done.run();
            },
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              writing = false;
              lacksACopy |= lackedACopy;
              if (!wasFull) {
                LOG.warn("Could not save the node's contacts: {}", failure.toString());
              }
              wasFull = true;
            });
  }

  private static List<Content> readCopies(Disk disk) throws IOException {
    List<Content> intact = new ArrayList<>();
    for (String copy : COPIES) {
      try {
        for (byte[] piece : PieceFile.read(disk, copy).orElse(List.of())) {
          intact.add(RecordJson.read(piece, Content.class));
        }
      } catch (DamagedException e) {
        LOG.warn("A copy of this node's identity is damaged: {}", e.getMessage());
      }
    }
    return intact;
  }

  static Content write(Disk disk, Content content) throws IOException {
    for (String copy : COPIES) {
      PieceFile.write(disk, copy, RecordJson.write(content));
    }
    return content;
  }
}
