package io.tallyhall.cluster;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.clock.JumpLimit;
import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.cluster.directory.KnownSettings;
import io.tallyhall.cluster.directory.RestoreMark;
import io.tallyhall.cluster.directory.SharedSettings;
import io.tallyhall.cluster.identity.Identity;
import io.tallyhall.cluster.identity.OnlyVoters;
import io.tallyhall.cluster.load.ComingTraffic;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.ResourceMeter;
import io.tallyhall.cluster.load.Traffic;
import io.tallyhall.cluster.membership.Adoption;
import io.tallyhall.cluster.membership.InitCommand;
import io.tallyhall.cluster.membership.JoinResponse;
import io.tallyhall.cluster.membership.JoinService;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.membership.Purpose;
import io.tallyhall.cluster.messaging.RangeMessageRouter;
import io.tallyhall.cluster.messaging.RouteAnnouncer;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.PeerTransport;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.placement.LanePairer;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Network;
import io.tallyhall.replication.PastRuns;
import io.tallyhall.replication.ReplicaListener;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in the cluster. It is opened before the replica host, which needs its {@link
 * #transport}, and then started with it. Decision thread only.
 */
public final class Cluster implements ReplicaListener {
  private static final Retry.Policy SETTINGS_POLL = Retry.Policy.every(20);

  private final ClusterSettings settings;
  private final NodeMembership node;
  private final NodeFile file;
  private final BaseServices base;
  private final Identity identity;
  private final OnlyVoters onlyVoters;
  private final JoinService joinService;
  private final InitCommand init;
  private final RouteAnnouncer announcer;
  private final ComingTraffic coming;
  private Consumer<RouteAnnouncer.News> routeListener = _ -> {};
  private @Nullable MemberServices member;
  private volatile long restoredAtMs;
  private volatile boolean foundedForRestore;

  /** For a node of one lane. */
  public Cluster(ClusterSettings settings, Environment environment) throws IOException {
    this(settings, environment, NodeMembership.of(1, environment.disk()));
  }

  /** Blocks to read or make the lane's identity. */
  public Cluster(ClusterSettings settings, Environment environment, NodeMembership node)
      throws IOException {
    this.settings = settings;
    this.node = node;
    this.file = NodeFile.open(environment, settings.profile());
    node.siblings().opened(file);
    this.base = new BaseServices(environment, file.content().self(), file.content().settings());
    restoredAtMs = RestoreMark.finishedAtMs(sharedSettings().values());
    base.settings.watch(changed -> restoredAtMs = RestoreMark.finishedAtMs(changed.values()));
    List<String> seeds = settings.bootstrap().seeds();
    this.identity =
        new Identity(
            environment,
            base.book,
            base.transport,
            base.rpc,
            base.replicas,
            file,
            node.siblings().folder(),
            node.claims(),
            seeds);
    this.onlyVoters =
        new OnlyVoters(base.book, base.replicas, base.routes, file, seeds, identity::isMember);
    base.transport.shareVerdicts(node.verdicts());
    base.transport.confirmOnlyVotersBy(onlyVoters::confirms);
    this.announcer =
        new RouteAnnouncer(
            base.timers,
            base.routes,
            group -> traffic(group).rate(),
            group -> member != null && member.relieves(group),
            changed -> routeListener.accept(changed));
    this.coming = new ComingTraffic(base.book.selfId(), this::traffic);
    this.joinService =
        new JoinService(
            environment,
            settings.bootstrap(),
            base.transport,
            base.book,
            base.rpc,
            file,
            node.siblings());
    LanePairer.serve(base.rpc, node.siblings()::members);
    this.init =
        new InitCommand(
            base.timers,
            file,
            joinService,
            onlyVoters::mayBecomeSingle,
            onlyVoters::objectionToInit);
  }

  /** The same on all members; 0 until this node has joined. */
  public long id() {
    JoinResponse joined = file.content().admission();
    return joined == null ? 0 : joined.cluster();
  }

  /** As {@link #id}, but an adoption does not change it. */
  public long foundingId() {
    JoinResponse joined = file.content().admission();
    return joined == null ? 0 : Adoption.foundingIdOf(joined);
  }

  /** Rises when the cluster is restored or adopted. Any thread may ask. */
  public long epoch() {
    JoinResponse joined = file.content().admission();
    return restoredAtMs + (joined == null ? 0 : joined.adoptions().size());
  }

  public long selfId() {
    return base.book.selfId();
  }

  public Member self() {
    return base.book.self();
  }

  public PeerTransport transport() {
    return base.transport;
  }

  public MajorityClock agreedClock() {
    return base.agreedClock;
  }

  public RangeMessageRouter messenger() {
    return base.messenger;
  }

  /** The node tells it of its turns, and has it time the log. */
  public ResourceMeter resources() {
    return base.resources;
  }

  public RouteFinder finder() {
    return base.finder;
  }

  public LocalReplicas replicas() {
    return base.replicas;
  }

  public SharedSettings sharedSettings() {
    return base.settings.current();
  }

  /** This node's own setting counts at once, before the directory has spread it. */
  public long retentionMs() {
    return Math.max(base.book.self().retentionMs(), sharedSettings().retentionMs());
  }

  /** For tests. */
  BaseServices base() {
    return base;
  }

  public PastRuns pastRuns() {
    return file.content().pastRuns();
  }

  /** Founds, joins or resumes. The host must report to this listener. */
  public void start(ReplicaHost host, LocalRanges ranges) {
    base.agreedClock.limitJumps(
        new JumpLimit(settings.maxClockJumpMs(), () -> node.shareStamp(ranges.latestStampMs())));
    base.transport.orderLivesBy(identity.begin(host, base.replicas, this::endLife));
    if (settings.moveIsVouchedFor()) {
      identity.vouchForMove();
    }
    joinService.start(
        joined -> {
          foundedForRestore = joined.purpose() == Purpose.RESTORE;
          identity.enter(joined.cluster());
          identity.watch(this::isReady);
          member = new MemberServices(base, host, ranges, file, node, onlyVoters, settings, joined);
          member.start();
        },
        () -> member == null ? null : member.joinResponse(),
        onlyVoters::mayBecomeSingle);
  }

  /** A frame is stamped with the life in which it leaves, and a vouch is for one life. */
  private void endLife() {
    base.transport.flush();
    onlyVoters.forgetVouches();
  }

  @Override
  public void changed(ReplicaView replica) {
    base.replicas.changed(replica);
    base.routes.observe(replica);
    announcer.changed(replica);
    if (member != null) {
      member.changed(replica);
    }
    coming.changed(replica);
  }

  @Override
  public void dropped(ReplicaView last) {
    base.replicas.dropped(last.group());
    base.routes.observe(last);
    announcer.dropped(last.group());
    coming.dropped(last.group());
    if (member != null) {
      member.dropped(last.group());
    }
  }

  /** Delivers the messages that this node has sent to itself. */
  public void deliverLocally() {
    base.transport.deliverToSelf();
    base.messenger.flush();
  }

  /** Sends one frame to each peer that has messages waiting. */
  public void flush() {
    base.messenger.flush();
    base.transport.flush();
  }

  /** Whether {@link #deliverLocally} has something to deliver. */
  public boolean hasWork() {
    return base.messenger.hasWork() || base.transport.hasMessagesForSelf();
  }

  /** A connection to a peer address was closed or could not be made. */
  public void connectionLost(ReplicaHost host, Network.Loss loss) {
    String peerAddress = loss.address();
    for (long peer : base.book.idsAt(peerAddress)) {
      base.book.suspect(peer);
      if (loss.expired()) {
        base.book.showedExpiredCertificate(peer);
      }
      host.peerLost(peer);
    }
  }

  /** A wait that includes a round trip to that node, given as for a near one. */
  public long stretch(long node, long nearMillis) {
    return base.rpc.stretch(node, nearMillis);
  }

  public void admin(AdminRequest request, Consumer<AdminReply> reply) {
    identity.intercept(request, reply, answer -> serve(request, answer));
  }

  private void serve(AdminRequest request, Consumer<AdminReply> reply) {
    if (request instanceof AdminRequest.Init order) {
      init.run(order, reply);
    } else if (member == null) {
      String why = "this node has not joined a cluster yet, and waits for ";
      reply.accept(new AdminReply.Failed(Status.BUSY, why + joinService.waitsFor()));
    } else {
      member.admin(
          request,
          answer ->
              reply.accept(
                  answer instanceof AdminReply.Health health
                      ? identity.explain(withStage(health))
                      : answer));
    }
  }

  private AdminReply.Health withStage(AdminReply.Health health) {
    if (onlyVoters.awaitsInit()) {
      String awaited = onlyVoters.describeWait();
      return health.withEachUnavailable(
          wait -> new AdminReply.Wait(wait.range(), awaited, wait.nodes(), null));
    } else if (member != null && member.joinResponse() == null) {
      return health.founding();
    }
    return isRestoring() ? health.restoring() : health;
  }

  /** Gives the settings as soon as they are known, and after every change. */
  public void watchSettings(Consumer<SortedMap<String, String>> listener) {
    Retry.run(
        base.timers,
        SETTINGS_POLL,
        retry -> {
          if (member != null && member.knowsSettings()) {
            base.settings.watch(changed -> listener.accept(changed.values()));
            listener.accept(base.settings.current().values());
          } else {
            retry.again();
          }
        });
  }

  /**
   * Gives the settings with the reasons to think them current, several times a second. A node that
   * was removed has none, since no revocation waits for it.
   */
  public void watchKnownSettings(Consumer<KnownSettings> listener) {
    base.trust.watch(
        known -> listener.accept(member != null && member.wasRemoved() ? known.doubted() : known));
  }

  /** Gives the routes that this node's callers should hear of unasked. */
  public void watchRoutes(Consumer<RouteAnnouncer.News> listener) {
    routeListener = listener;
  }

  /** Gives the traffic of the ranges that this node is about to lead, before it comes. */
  public void watchComingTraffic(Consumer<Traffic> listener) {
    coming.watch(listener);
  }

  private Traffic traffic(long group) {
    return member == null ? Traffic.NONE : member.traffic(group);
  }

  public boolean isReady() {
    return hasCaughtUp() && !isRestoring();
  }

  public Service service() {
    return member != null && identity.isMember() && !isRestoring()
        ? member.service()
        : Service.IDLE;
  }

  public boolean isBehind() {
    return member != null && member.isBehind();
  }

  public boolean hasCaughtUp() {
    return member != null && identity.isMember() && member.isReady();
  }

  public boolean wasFoundedForRestore() {
    return foundedForRestore;
  }

  /** Whether the cluster was founded for a restore, whose end this node has yet to hear of. */
  public boolean awaitsRestore() {
    return foundedForRestore && restoredAtMs == 0;
  }

  public boolean isRestoring() {
    return awaitsRestore() || RestoreMark.isUnfinished(sharedSettings().values());
  }

  /** Whether it has more requests than it has time for. */
  public boolean isOverloaded() {
    return member != null && member.isOverloaded();
  }

  public long merges() {
    return member == null ? 0 : member.merges();
  }

  public Load load() {
    return member == null ? Load.NONE : member.load();
  }

  public void handOver(Runnable done) {
    if (member == null) {
      done.run();
    } else {
      member.handOver(done);
    }
  }
}
