package io.tallyhall.cluster;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryProtocol.Bulletin;
import io.tallyhall.cluster.directory.DirectoryProtocol.Standing;
import io.tallyhall.cluster.directory.DirectoryService;
import io.tallyhall.cluster.gossip.AddressDiscovery;
import io.tallyhall.cluster.gossip.DescriptorPublisher;
import io.tallyhall.cluster.gossip.Heartbeats;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.membership.JoinResponse;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.operations.AdminService;
import io.tallyhall.cluster.placement.Placement;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.platform.Environment;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that runs on a node once it has been admitted to a cluster. */
final class MemberServices {
  private static final Logger LOG = LoggerFactory.getLogger(MemberServices.class);
  private static final long COMPLAINT_MILLIS = 30_000;
  private static final int COMPLAINED_REPLICAS = 10;

  private static final long TICK_MILLIS = 250;
  private static final long HEARTBEAT_MILLIS = 1_000;
  private static final long STARTING_TICK_MILLIS = 50;

  /** A node that is still not ready after this long is in no hurry. */
  private static final long STARTING_MILLIS = 5_000;

  private final Wiring node;
  private final ReplicaHost host;
  private final NodeFile file;
  private final NodeLoadMeter meter;
  private final DirectoryService directory;
  private final Heartbeats heartbeats;
  private final AddressDiscovery addressDiscovery;
  private final DescriptorPublisher publisher;
  private final NodeReporter reporter;
  private final Placement placement;
  private final AdminService operator;
  private final Availability availability;
  private final JoinResponse admission;
  private boolean founded;
  private boolean started;
  private boolean stopping;

  MemberServices(
      Wiring node,
      ReplicaHost host,
      LocalRanges ranges,
      NodeFile file,
      ClusterSettings settings,
      JoinResponse admission) {
    this.node = node;
    this.host = host;
    this.file = file;
    this.admission = admission;
    this.founded = admission.foundingRanges() == 0;
    Environment environment = node.environment();
    int replicas = admission.replicas();
    PeerLoads peerLoads = new PeerLoads(environment.clock(), node.book());
    meter = new NodeLoadMeter(environment.clock(), node.replicas(), ranges);
    directory = new DirectoryService(node, host, replicas);
    heartbeats = new Heartbeats(node, meter, host.memory(), peerLoads);
    addressDiscovery =
        new AddressDiscovery(
            node, settings.bootstrap().seeds(), file.content().self().revision() > 1);
    publisher = new DescriptorPublisher(node);
    reporter = new NodeReporter(node, host, meter, peerLoads);
    availability = new Availability(node, reporter);
    placement = new Placement(node, host, ranges, meter, peerLoads, settings.placement(), replicas);
    operator =
        new AdminService(node, host, meter, peerLoads, placement.mover(), settings.testing());
  }

  void start() {
    node.links().enter(admission.cluster());
    node.routes().learn(admission.contacts());
    node.directory().useRelays(admission.relays());
    for (RangeDescriptor group : admission.founded()) {
      host.found(group.group(), group.bounds(), group.voters(), file.isNewIdentity());
    }
    host.views().forEach(node.replicas()::changed);
    meter.openWhile(this::takesLoad);
    node.settings().watch(_ -> heartbeats.sendAll());
    node.clock().onDoubt(() -> node.after(1, heartbeats::sendAll));
    node.environment().timers().every(TICK_MILLIS, this::tick);
    node.environment().timers().every(HEARTBEAT_MILLIS, this::heartbeat);
    long until = node.nowMillis() + STARTING_MILLIS;
    node.after(0, () -> hurryStart(until));
    node.after(COMPLAINT_MILLIS, this::complain);
  }

  void changed(ReplicaView view) {
    meter.changed(view);
    directory.changed(view);
    addressDiscovery.changed(view);
    publisher.changed(view);
    placement.changed(view);
  }

  void dropped(long group) {
    meter.dropped(group);
  }

  void admin(AdminRequest request, Consumer<AdminReply> reply) {
    operator.handle(request, reply);
  }

  Load load() {
    return meter.actual();
  }

  boolean isReady() {
    return started
        && !stopping
        && reporter.standing() != Standing.REMOVED
        && availability.isAvailable();
  }

  boolean knowsSettings() {
    return file.content().settled()
        || (reporter.bulletin() != null && node.settings().isUpToDate());
  }

  void handOver(Runnable done) {
    stopping = true;
    heartbeats.sendAll();
    placement.handOver(done);
  }

  /** The admission for a later node; null until the founding is complete. */
  @Nullable JoinResponse welcome() {
    Bulletin bulletin = reporter.bulletin();
    boolean large =
        !node.directory().relays().isEmpty()
            || (bulletin != null
                && bulletin.overview().members() > DirectoryProtocol.NODES_PER_RELAY);
    return founded
        ? new JoinResponse(
            admission.cluster(),
            admission.replicas(),
            List.of(),
            contacts(List.of(node.self())),
            0,
            large ? List.of(node.book().self()) : List.of())
        : null;
  }

  private void hurryStart(long untilMillis) {
    if (!node.clock().isKnown()) {
      heartbeats.sendAll();
    }
    reporter.tick();
    checkStarted();
    if (!started && node.nowMillis() < untilMillis) {
      node.after(STARTING_TICK_MILLIS, () -> hurryStart(untilMillis));
    }
  }

  private void complain() {
    if (!started) {
      Bulletin bulletin = reporter.bulletin();
      LOG.warn(
          "Not ready yet. Time agreed: {}. Standing: {}. Inherited replicas to rebuild: {}. Waiting here: {}",
          node.clock().isKnown(),
          reporter.standing(),
          bulletin == null ? 0 : bulletin.inherited(),
          node.replicas().all().stream()
              .filter(view -> view.waitsFor() != ReplicaView.Wait.NOTHING)
              .limit(COMPLAINED_REPLICAS)
              .map(
                  view ->
                      "range "
                          + view.group()
                          + " for "
                          + view.waitsFor()
                          + " "
                          + view.unheard().stream().map(node::nameOf).toList())
              .toList());
      node.after(COMPLAINT_MILLIS, this::complain);
    }
  }

  private void tick() {
    if (!node.clock().isKnown()) {
      heartbeats.sendAll();
    }
    meter.measure();
    availability.check();
    reporter.tick();
    checkStarted();
    if (placement.tick(reporter.standing() == Standing.DRAINING, stopping)) {
      reporter.hurry();
    }
  }

  private void heartbeat() {
    heartbeats.sendAll();
    addressDiscovery.tick();
    save();
  }

  private void save() {
    boolean alone = node.replicas().all().stream().anyMatch(view -> view.voters().size() == 1);
    // Once the cluster has grown, a damaged disk must not found a group of one again.
    List<RangeDescriptor> toFound =
        admission.founded().stream()
            .filter(group -> group.voters().size() > 1 || alone || !started)
            .toList();
    file.save(
        new JoinResponse(
            admission.cluster(),
            admission.replicas(),
            toFound,
            contacts(node.replicas().peers()),
            founded ? 0 : admission.foundingRanges(),
            node.book().members(node.directory().relays())),
        started || file.content().settled(),
        alone,
        node.settings().current(),
        () -> {});
  }

  private RangePage contacts(Collection<Long> others) {
    RangePage page = node.routes().pageOf(ReplicaHost.DIRECTORY);
    return new RangePage(
        page.ranges(),
        Stream.concat(page.members().stream(), node.book().members(others).stream())
            .distinct()
            .toList());
  }

  private boolean takesLoad() {
    Standing standing = reporter.standing();
    return (started || (node.clock().isKnown() && host.isCaughtUp()))
        && !stopping
        && (standing == Standing.MEMBER
            || (standing == Standing.UNLISTED && file.content().settled()));
  }

  /**
   * A node that has been ready before does not need the directory. A new one waits until it is
   * listed, and until the replicas of the identity that it replaces have been rebuilt.
   */
  private void checkStarted() {
    Bulletin bulletin = reporter.bulletin();
    founded |=
        bulletin != null && bulletin.whole() && bulletin.ranges() >= admission.foundingRanges();
    if (started) {
      return;
    }
    boolean listed =
        bulletin != null
            && (bulletin.standing() == Standing.MEMBER || bulletin.standing() == Standing.DRAINING)
            && bulletin.inherited() == 0
            && founded
            && publisher.isIdle()
            && node.settings().isUpToDate();
    started = (listed || file.content().settled()) && node.clock().isKnown() && host.isCaughtUp();
    if (started) {
      save();
    }
  }
}
