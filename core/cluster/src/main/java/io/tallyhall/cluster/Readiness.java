package io.tallyhall.cluster;

import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.cluster.directory.DirectoryProtocol.MemberStatus;
import io.tallyhall.cluster.directory.DirectoryProtocol.ReportReply;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.gossip.DescriptorPublisher;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a member has started, takes load and should be sent requests. */
final class Readiness {
  private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);
  private static final int LOGGED_REPLICAS = 10;

  /** A peer's answer names every group that it shares with this node, so it is asked sparingly. */
  private static final long ASK_AGAIN_MILLIS = 250;

  private final Timers timers;
  private final AddressBook book;
  private final MajorityClock agreedClock;
  private final LocalReplicas replicas;
  private final SharedSettingsCache sharedSettings;
  private final ReplicaHost host;
  private final NodeFile file;
  private final NodeReporter reporter;
  private final DescriptorPublisher publisher;
  private final Availability availability;
  private final MissingReplicas missingReplicas;

  private final boolean returns;
  private List<Long> missing = List.of();
  private boolean founded;
  private boolean hasCaughtUp;
  private boolean started;
  private boolean asking;
  private boolean hasBeenReady;
  private boolean stopping;

  Readiness(
      Timers timers,
      AddressBook book,
      MajorityClock agreedClock,
      LocalReplicas replicas,
      SharedSettingsCache sharedSettings,
      ReplicaHost host,
      NodeFile file,
      NodeReporter reporter,
      DescriptorPublisher publisher,
      Availability availability,
      MissingReplicas missingReplicas,
      int foundingRanges) {
    this.timers = timers;
    this.book = book;
    this.agreedClock = agreedClock;
    this.replicas = replicas;
    this.sharedSettings = sharedSettings;
    this.host = host;
    this.file = file;
    this.reporter = reporter;
    this.publisher = publisher;
    this.availability = availability;
    this.missingReplicas = missingReplicas;

    // An old disk may be from before the node was first ready.
    this.returns = !file.isNewIdentity();
    this.founded = foundingRanges == 0;
  }

  /** Whether the directory has listed all of the cluster's first ranges. */
  boolean isFounded() {
    return founded;
  }

  boolean hasStarted() {
    return started;
  }

  boolean hasBeenReady() {
    return hasBeenReady;
  }

  boolean isStopping() {
    return stopping;
  }

  void stop() {
    stopping = true;
  }

  boolean isReady() {
    return hasBeenReady && isInService();
  }

  /** Readiness waits for every range, which may be for good. Callers need only some of them. */
  Service service() {
    if (!host.isCaughtUpWhereLed() || standsIn()) {
      return Service.CATCHES_UP;
    }
    return (hasBeenReady || file.content().settled()) && isInService()
        ? Service.SERVES
        : Service.IDLE;
  }

  private boolean isInService() {
    return !stopping && reporter.status() != MemberStatus.REMOVED && availability.isAvailable();
  }

  /** A new identity has forgotten nothing, and may take one copy after another. */
  boolean isBehind() {
    return returns && !host.isCaughtUp();
  }

  boolean standsIn() {
    ReportReply lastReply = reporter.lastReply();
    return lastReply != null && lastReply.inherited() > 0;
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
    founded |= lastReply != null && lastReply.whole();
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
            && sharedSettings.current().version() >= lastReply.settingsVersion();

    started = (listed || file.content().settled()) && agreedClock.isKnown() && host.isCaughtUp();
    return started;
  }

  /**
   * A node's first readiness lets the next node be taken away. So at that moment every replica here
   * has caught up, and its peers know of none that it lacks.
   */
  void checkReady() {
    if (hasBeenReady || asking || !seemsReady()) {
      return;
    }
    asking = true;
    missingReplicas.find(
        returns,
        found -> {
          missing = found.groups();
          // The directory of an earlier release never answers.
          boolean unsure =
              found.lacksTheDirectory()
                  && sharedSettings.current().format() >= ClusterFormat.RELEASE_0_6;
          hasBeenReady = missing.isEmpty() && !unsure && seemsReady();
          timers.after(ASK_AGAIN_MILLIS, () -> asking = false);
        });
  }

  private boolean seemsReady() {
    return started && availability.isAvailable() && host.isCaughtUp();
  }

  void logWhyNotReady() {
    ReportReply lastReply = reporter.lastReply();
    LOG.warn(
        "Not ready yet. Founding complete: {}. Time agreed: {}. Status: {}. Inherited replicas to rebuild: {}. Ranges missing here: {}. Waiting here: {}",
        founded,
        agreedClock.isKnown(),
        reporter.status(),
        lastReply == null ? 0 : lastReply.inherited(),
        missing.stream().limit(LOGGED_REPLICAS).toList(),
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
