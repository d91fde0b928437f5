package io.tallyhall.cluster;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryProtocol.Bulletin;
import io.tallyhall.cluster.directory.DirectoryProtocol.Standing;
import io.tallyhall.cluster.directory.DirectoryService;
import io.tallyhall.cluster.gossip.Introductions;
import io.tallyhall.cluster.gossip.Publisher;
import io.tallyhall.cluster.gossip.Pulses;
import io.tallyhall.cluster.gossip.Reporter;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.LoadMeter;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.Neighbourhood;
import io.tallyhall.cluster.membership.Admission;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.operator.Operator;
import io.tallyhall.cluster.placement.Placement;
import io.tallyhall.cluster.routes.Descriptor;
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
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final long COMPLAINT_MILLIS = 30_000;
  private static final int COMPLAINED_REPLICAS = 10;

  private static final long TICK_MILLIS = 250;
  private static final long PULSE_MILLIS = 1_000;
  private static final long STARTING_TICK_MILLIS = 50;

  /** A node that is still not ready after this long is in no hurry. */
  private static final long STARTING_MILLIS = 5_000;

  private final Wiring node;
  private final ReplicaHost host;
  private final NodeFile file;
  private final LoadMeter meter;
  private final DirectoryService directory;
  private final Pulses pulses;
  private final Introductions introductions;
  private final Publisher publisher;
  private final Reporter reporter;
  private final Placement placement;
  private final Operator operator;
  private final Availability availability;
  private final Admission admission;
  private boolean founded;
  private boolean started;
  private boolean stopping;

  Membership(
      Wiring node,
      ReplicaHost host,
      LocalRanges ranges,
      NodeFile file,
      ClusterSettings settings,
      Admission admission) {
    this.node = node;
    this.host = host;
    this.file = file;
    this.admission = admission;
    this.founded = admission.foundingRanges() == 0;
    Environment environment = node.environment();
    int replicas = admission.replicas();
    Neighbourhood neighbourhood = new Neighbourhood(environment.clock(), node.book());
    meter = new LoadMeter(environment.clock(), node.replicas(), ranges);
    directory = new DirectoryService(node, host, replicas);
    pulses = new Pulses(node, meter, host.memory(), neighbourhood);
    introductions =
        new Introductions(node, settings.founding().seeds(), file.content().self().revision() > 1);
    publisher = new Publisher(node);
    reporter = new Reporter(node, host, meter, neighbourhood);
    availability = new Availability(node, reporter);
    placement =
        new Placement(node, host, ranges, meter, neighbourhood, settings.placement(), replicas);
    operator =
        new Operator(node, host, meter, neighbourhood, placement.mover(), settings.testing());
  }

  void start() {
    node.links().enter(admission.cluster());
    node.routes().learn(admission.contacts());
    node.directory().useRelays(admission.relays());
    for (Descriptor group : admission.founded()) {
      host.found(group.group(), group.bounds(), group.voters(), file.isNewIdentity());
    }
    host.views().forEach(node.replicas()::changed);
    meter.openWhile(this::takesLoad);
    node.settings().watch(_ -> pulses.sendAll());
    node.clock().onDoubt(() -> node.after(1, pulses::sendAll));
    node.environment().timers().every(TICK_MILLIS, this::tick);
    node.environment().timers().every(PULSE_MILLIS, this::pulse);
    long until = node.nowMillis() + STARTING_MILLIS;
    node.after(0, () -> hurryStart(until));
    node.after(COMPLAINT_MILLIS, this::complain);
  }

  void changed(ReplicaView view) {
    meter.changed(view);
    directory.changed(view);
    introductions.changed(view);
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
    pulses.sendAll();
    placement.handOver(done);
  }

  /** The admission for a later node; null until the founding is complete. */
  @Nullable Admission welcome() {
    Bulletin bulletin = reporter.bulletin();
    boolean large =
        !node.directory().relays().isEmpty()
            || (bulletin != null
                && bulletin.overview().members() > DirectoryProtocol.NODES_PER_RELAY);
    return founded
        ? new Admission(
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
      pulses.sendAll();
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
      pulses.sendAll();
    }
    meter.measure();
    availability.check();
    reporter.tick();
    checkStarted();
    if (placement.tick(reporter.standing() == Standing.DRAINING, stopping)) {
      reporter.hurry();
    }
  }

  private void pulse() {
    pulses.sendAll();
    introductions.tick();
    save();
  }

  private void save() {
    boolean alone = node.replicas().all().stream().anyMatch(view -> view.voters().size() == 1);
    // Once the cluster has grown, a damaged disk must not found a group of one again.
    List<Descriptor> toFound =
        admission.founded().stream()
            .filter(group -> group.voters().size() > 1 || alone || !started)
            .toList();
    file.save(
        new Admission(
            admission.cluster(),
            admission.replicas(),
            toFound,
            contacts(node.replicas().companions()),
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
