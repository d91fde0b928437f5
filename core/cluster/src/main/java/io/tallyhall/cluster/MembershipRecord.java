package io.tallyhall.cluster;

import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryProtocol.ReportReply;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.membership.JoinResponse;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.replication.Groups;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps up to date what it takes to reach the cluster: for this node's restart, and for joiners.
 */
final class MembershipRecord {
  private final AddressBook book;
  private final LocalReplicas replicas;
  private final RouteCache routes;
  private final DirectoryClient directory;
  private final LongPredicate hasLeft;
  private final SharedSettingsCache sharedSettings;
  private final NodeFile file;
  private final NodeReporter reporter;
  private final Readiness readiness;
  private final JoinResponse joined;

  MembershipRecord(
      AddressBook book,
      LocalReplicas replicas,
      RouteCache routes,
      DirectoryClient directory,
      LongPredicate hasLeft,
      SharedSettingsCache sharedSettings,
      NodeFile file,
      NodeReporter reporter,
      Readiness readiness,
      JoinResponse joined) {
    this.book = book;
    this.replicas = replicas;
    this.routes = routes;
    this.directory = directory;
    this.hasLeft = hasLeft;
    this.sharedSettings = sharedSettings;
    this.file = file;
    this.reporter = reporter;
    this.readiness = readiness;
    this.joined = joined;
    // So that a revocation outlasts a kill of every node.
    sharedSettings.watch(_ -> save());
  }

  /** The response for a later node; null until the founding is complete. */
  @Nullable JoinResponse joinResponse() {
    ReportReply lastReply = reporter.lastReply();
    boolean large =
        !directory.relays().isEmpty()
            || (lastReply != null
                && lastReply.overview().members() > DirectoryProtocol.NODES_PER_RELAY);
    return readiness.isFounded()
        ? new JoinResponse(
            joined.cluster(),
            file.content().kind(),
            joined.replicas(),
            List.of(),
            contacts(List.of(book.selfId())),
            0,
            large ? List.of(book.self()) : List.of(),
            joined.adoptions(),
            joined.purpose())
        : null;
  }

  void save() {
    if (provesReplicated()) {
      file.saveKind(ClusterKind.REPLICATED);
    }
    boolean alone = replicas.anyHasOneVoter();
    // Once a cluster of an earlier release has grown, a damaged disk must not found a group of one
    // again.
    List<RangeDescriptor> toFound =
        joined.founded().stream()
            .filter(group -> group.voters().size() > 1 || alone || !readiness.hasStarted())
            .toList();
    file.save(
        new JoinResponse(
            joined.cluster(),
            file.content().kind(),
            joined.replicas(),
            toFound,
            contacts(alone ? peersAndEarlierContacts() : replicas.peers()),
            readiness.isFounded() ? 0 : joined.foundingRanges(),
            book.members(directory.relays()),
            joined.adoptions(),
            joined.purpose()),
        readiness.hasStarted() || file.content().settled(),
        alone,
        sharedSettings.current(),
        () -> {});
  }

  /** A cluster of an earlier release is replicated for life once it is seen to be so now. */
  private boolean provesReplicated() {
    return file.content().kind() == null
        && sharedSettings.current().format() >= ClusterFormat.RELEASE_0_6
        && routes.pageOf(Groups.DIRECTORY).ranges().stream()
            .anyMatch(group -> group.voters().size() >= ClusterKind.FEWEST_REPLICATED);
  }

  /** Two nodes of a single cluster share no range, but must hear each other after a restart. */
  private List<Long> peersAndEarlierContacts() {
    Stream<Long> earlier =
        file.content().others().stream().map(Member::id).filter(id -> !hasLeft.test(id));
    return Stream.concat(replicas.peers().stream(), earlier).toList();
  }

  private RangePage contacts(Collection<Long> others) {
    RangePage page = routes.pageOf(Groups.DIRECTORY);
    return new RangePage(
        page.ranges(),
        Stream.concat(page.members().stream(), book.members(others).stream()).distinct().toList());
  }
}
