package io.tallyhall.cluster;

import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.cluster.directory.DirectoryProtocol.MemberStatus;
import io.tallyhall.cluster.directory.DirectoryProtocol.ReportReply;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.gossip.DescriptorPublisher;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a member has started, takes load and should be sent requests. */
final class Readiness {
  private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);
  private static final int LOGGED_REPLICAS = 10;

  private final AddressBook book;
  private final MajorityClock agreedClock;
  private final LocalReplicas replicas;
  private final SharedSettingsCache sharedSettings;
  private final ReplicaHost host;
  private final NodeFile file;
  private final NodeReporter reporter;
  private final DescriptorPublisher publisher;
  private final int foundingRanges;
  private boolean founded;
  private boolean hasCaughtUp;
  private boolean started;
  private boolean stopping;

  Readiness(
      AddressBook book,
      MajorityClock agreedClock,
      LocalReplicas replicas,
      SharedSettingsCache sharedSettings,
      ReplicaHost host,
      NodeFile file,
      NodeReporter reporter,
      DescriptorPublisher publisher,
      int foundingRanges) {
    this.book = book;
    this.agreedClock = agreedClock;
    this.replicas = replicas;
    this.sharedSettings = sharedSettings;
    this.host = host;
    this.file = file;
    this.reporter = reporter;
    this.publisher = publisher;
    this.foundingRanges = foundingRanges;
    this.founded = foundingRanges == 0;
  }

  /** Whether the directory has listed all of the cluster's first ranges. */
  boolean isFounded() {
    return founded;
  }

  boolean hasStarted() {
    return started;
  }

  boolean isStopping() {
    return stopping;
  }

  void stop() {
    stopping = true;
  }

  boolean isServing() {
    return started && !stopping && reporter.status() != MemberStatus.REMOVED;
  }

  boolean takesLoad() {
    MemberStatus status = reporter.status();
    // Once is enough. A new node would otherwise close itself during each copy that it takes.
    hasCaughtUp = hasCaughtUp || started || (agreedClock.isKnown() && host.isCaughtUp());
    return hasCaughtUp
        && !stopping
        && (status == MemberStatus.MEMBER
            || (status == MemberStatus.UNLISTED && file.content().settled()));
  }

  /**
   * A node that has been ready before does not need the directory. A new one waits until it is
   * listed, and until the replicas of the identity that it replaces have been rebuilt.
   *
   * @return whether this call found the node started for the first time
   */
  boolean checkStarted() {
    ReportReply lastReply = reporter.lastReply();
    founded |= lastReply != null && lastReply.whole() && lastReply.ranges() >= foundingRanges;
    if (started) {
      return false;
    }
    boolean listed =
        lastReply != null
            && (lastReply.status() == MemberStatus.MEMBER
                || lastReply.status() == MemberStatus.DRAINING)
            && lastReply.inherited() == 0
            && founded
            && publisher.isIdle()
            && sharedSettings.isUpToDate();

    started = (listed || file.content().settled()) && agreedClock.isKnown() && host.isCaughtUp();
    return started;
  }

  void logWhyNotStarted() {
    ReportReply lastReply = reporter.lastReply();
    LOG.warn(
        "Not ready yet. Time agreed: {}. Status: {}. Inherited replicas to rebuild: {}. Waiting here: {}",
        agreedClock.isKnown(),
        reporter.status(),
        lastReply == null ? 0 : lastReply.inherited(),
        replicas.all().stream()
            .filter(view -> view.waitsFor() != ReplicaView.Wait.NOTHING)
            .limit(LOGGED_REPLICAS)
            .map(
                view ->
                    "range "
                        + view.group()
                        + " for "
                        + view.waitsFor()
                        + " "
                        + view.unheard().stream().map(book::nameOf).toList())
            .toList());
  }
}
