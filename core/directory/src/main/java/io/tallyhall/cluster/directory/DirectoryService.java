package io.tallyhall.cluster.directory;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryClient.From;
import io.tallyhall.cluster.directory.DirectoryProtocol.Ids;
import io.tallyhall.cluster.directory.DirectoryProtocol.MemberStatus;
import io.tallyhall.cluster.directory.DirectoryProtocol.Outcome;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.ReportReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.StuckReplica;
import io.tallyhall.cluster.directory.DirectoryState.Listed;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.ReplicationPolicy;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers the directory's calls, on the nodes that have one of its replicas. */
public final class DirectoryService {
  /** From a large cluster's leader to the other replicas, from format 6. */
  private static final RpcMethod<Ids, RpcMethod.Nothing> ABSENT =
      new RpcMethod<>("directory.absent", Ids.class, RpcMethod.Nothing.class);

  private static final long ABSENT_GAP_MILLIS = 1_000;

  /**
   * A large cluster's directory rides out a stall this long. No request waits for it, and a new
   * leader knows little until every node has reported.
   */
  private static final int PATIENCE_MILLIS = 3_000;

  private final ReplicaHost host;
  private final AddressBook book;
  private final RouteCache routes;
  private final SharedSettingsCache settings;
  private final DirectoryClient client;
  private final NodeLiveness liveness;
  private final CurrentVersion currentVersion = new CurrentVersion();
  private final ChangeOrder order = new ChangeOrder();
  private final ReplicationPolicy policy;
  private final RationedAnswer<AdminReply.Health> health;

  /** Drains that are proposed and not applied yet, by node. */
  private final Set<Long> drainsInTheLog = new HashSet<>();

  private long leader = Peers.NOBODY;
  private boolean wasWhole;

  public DirectoryService(
      Environment environment,
      RpcEndpoint rpc,
      AddressBook book,
      RouteCache routes,
      SharedSettingsCache settings,
      DirectoryClient client,
      ReplicaHost host,
      ReplicationPolicy policy) {
    this.host = host;
    this.book = book;
    this.routes = routes;
    this.settings = settings;
    this.client = client;
    this.policy = policy;
    RandomGenerator random = environment.random();
    this.liveness = new NodeLiveness(environment.clock(), random);
    Relay relay = new Relay(environment.timers(), random, book, rpc, routes, client);
    this.health = new RationedAnswer<>(environment.clock());
    client.serve(
        DirectoryProtocol.REPORT,
        From.LEADER,
        (report, reply) -> receive(report, Peers.NOBODY, reply),
        new ReportRelay(environment.timers(), book.selfId(), rpc, client)::pass);
    client.serve(ReportBatch.METHOD, From.LEADER, this::receiveAll);
    client.serve(
        CurrentVersion.METHOD, From.ONLY_LEADER, (_, reply) -> currentVersion.ask(state(), reply));
    client.serve(DirectoryProtocol.CHANGE, From.ONLY_LEADER, this::change, relay::change);
    client.serve(
        ChangeOrder.TAKE_TICKET,
        From.ONLY_LEADER,
        (_, reply) -> reply.accept(isLeading() ? order.next(client.stretch(0)) : null));
    client.serve(ChangeOrder.CHANGE, From.ONLY_LEADER, this::changeInOrder);
    client.serve(
        DirectoryProtocol.FIND_RANGES,
        From.ANY_REPLICA,
        reading((view, bounds) -> withholdsRanges() ? null : view.page(bounds)),
        relay::findRanges);
    client.serve(
        DirectoryProtocol.FIND_MEMBERS,
        From.ANY_REPLICA,
        reading((view, asked) -> view.members(asked.ids())),
        relay::findMembers);
    rpc.serve(
        DirectoryProtocol.RANGE_CHANGES,
        (_, cursor, reply) -> {
          DirectoryState state = state();
          reply.accept(
              state == null || withholdsRanges()
                  ? relay.changes(cursor)
                  : state.feed().after(cursor, random, queries(state)::page));
        });
    readRanges(DirectoryProtocol.FIND_GROUP, (view, asked) -> view.page(List.of(asked.group())));
    readRanges(DirectoryProtocol.LIST_RANGES, DirectoryQueries::ranges);
    read(DirectoryProtocol.LIST_NODES, DirectoryQueries::nodes);
    read(DirectoryProtocol.FIND_SEATS, DirectoryQueries::seats);
    LeaderInquiry.serve(rpc, host);
    client.serve(DirectoryProtocol.HEALTH, From.LEADER, (_, reply) -> health(rpc, reply));
    SpareFolderCheck.serve(rpc, client);
    rpc.serve(
        ABSENT,
        absent -> {
          DirectoryState state = state();
          if (state != null) {
            liveness.hearOfAbsent(absent.ids(), state);
          }
          return RpcMethod.NOTHING;
        });
    environment.timers().every(ABSENT_GAP_MILLIS, () -> tellWhoIsAbsent(rpc));
    environment
        .timers()
        .every(
            ABSENT_GAP_MILLIS,
            () -> host.setDirectoryPatience(client.isRelayed() ? PATIENCE_MILLIS : 0));
  }

  /** Or the dead would count as up again after each election, until a whole round of reports. */
  private void tellWhoIsAbsent(RpcEndpoint rpc) {
    DirectoryState state = state();
    if (state != null && state.isLeading() && liveness.hasRelays() && rpc.allReadFormat6()) {
      var absent =
          new Ids(
              state.members().stream()
                  .map(listed -> listed.member().id())
                  .filter(node -> !liveness.isUp(node))
                  .toList());
      for (long voter : requireNonNull(host.view(Groups.DIRECTORY)).voters()) {
        rpc.call(voter, ABSENT, absent, ABSENT_GAP_MILLIS, _ -> {});
      }
    }
  }

  public void changed(ReplicaView view) {
    DirectoryState state = view.group() == Groups.DIRECTORY && view.serving() ? state() : null;
    if (state != null) {
      // A leader's copy counts as current.
      settings.adopt(state.settings());
    }
    if (view.group() == Groups.DIRECTORY) {
      order.inTerm(view.term());
    }
    if (view.group() == Groups.DIRECTORY && view.leader() != leader) {
      leader = view.leader();
      liveness.restart();
      drainsInTheLog.clear();
      currentVersion.leaderChanged();
    }
  }

  /** False unless this node has a replica of the directory. */
  public boolean hasLeft(long node) {
    DirectoryState state = state();
    return state != null && state.isGone(node);
  }

  private void health(RpcEndpoint rpc, Consumer<AdminReply.@Nullable Health> reply) {
    AdminReply.Health kept = health.kept();
    if (kept != null && client.isRelayed()) {
      reply.accept(kept);
      return;
    }
    DirectoryState state = state();
    if (state == null) {
      reply.accept(null);
      return;
    }
    queries(state)
        .findLeaderless(
            rpc,
            leaderless -> {
              DirectoryState later = state();
              reply.accept(
                  later == null
                      ? null
                      : health.renew(() -> queries(later).health(policy, leaderless)));
            });
  }

  private <Q, R> void read(RpcMethod<Q, R> method, BiFunction<DirectoryQueries, Q, R> answer) {
    client.serve(method, From.LEADER, reading(answer));
  }

  private <Q, R> void readRanges(
      RpcMethod<Q, R> method, BiFunction<DirectoryQueries, Q, R> answer) {
    client.serve(
        method,
        From.LEADER,
        reading((view, question) -> withholdsRanges() ? null : answer.apply(view, question)));
  }

  private <Q, R> BiConsumer<Q, Consumer<@Nullable R>> reading(
      BiFunction<DirectoryQueries, Q, @Nullable R> answer) {
    return (question, reply) -> {
      DirectoryState state = state();
      reply.accept(state == null ? null : answer.apply(queries(state), question));
    };
  }

  private boolean withholdsRanges() {
    return routes.isWithheld() && leader == Peers.NOBODY;
  }

  private @Nullable DirectoryState state() {
    return host.machine(Groups.DIRECTORY) instanceof DirectoryState state ? state : null;
  }

  private DirectoryQueries queries(DirectoryState state) {
    return new DirectoryQueries(state, liveness, book, routes.get(Groups.DIRECTORY));
  }

  private void receiveAll(ReportBatch batch, Consumer<ReportBatch.@Nullable Replies> reply) {
    if (state() == null || batch.reports().isEmpty()) {
      reply.accept(null);
      return;
    }
    Map<Integer, ReportReply> replies = new TreeMap<>();
    for (int i = 0; i < batch.reports().size(); i++) {
      int at = i;
      receive(
          batch.reports().get(at),
          batch.relay(),
          one -> {
            replies.put(at, requireNonNull(one));
            if (replies.size() == batch.reports().size()) {
              reply.accept(ReportBatch.Replies.of(List.copyOf(replies.values())));
            }
          });
    }
  }

  private void receive(Report report, long relay, Consumer<@Nullable ReportReply> reply) {
    DirectoryState state = state();
    if (state == null) {
      reply.accept(null);
      return;
    }
    Member member = report.member();
    boolean registering =
        !member.equals(state.member(member.id()))
            && !state.wasRemoved(member.id())
            && !isNameTaken(state, member)
            && !awaitsItsFirstLane(state, member)
            && state.propose(
                new DirectoryCommand.Register(member),
                () -> {
                  order.registered(member.id());
                  reply.accept(replyTo(state, report, relay));
                });
    if (!registering) {
      reply.accept(replyTo(state, report, relay));
    }
  }

  /** A name passes to a new identity that has its address, or once its holder is silent. */
  private boolean isNameTaken(DirectoryState state, Member member) {
    Listed holder =
        state.lane(member.name(), awaitsItsFirstLane(state, member) ? 0 : member.lane());
    return holder != null
        && holder.member().id() != member.id()
        && !holder.member().nodeAddress().equals(member.nodeAddress())
        && liveness.isUp(holder.member().id());
  }

  /** Or a folder that has lost its name to a smaller node would keep its last lanes. */
  private static boolean awaitsItsFirstLane(DirectoryState state, Member member) {
    Listed first = state.lane(member.name(), 0);
    return member.lane() > 0
        && state.listed(member.id()) == null
        && (first == null
            || !first.member().nodeAddress().equals(member.nodeAddress())
            || isSurplus(state, member));
  }

  private ReportReply replyTo(DirectoryState state, Report report, long relay) {
    long node = report.member().id();
    Listed listed = state.listed(node);
    if (listed != null) {
      liveness.receive(report, relay, state);
      liveness.pickOverdue().ifPresent(client::remind);
    }
    settings.adopt(state.settings());
    List<Long> groups = new ArrayList<>(List.of(Groups.DIRECTORY));
    if (!withholdsRanges()) {
      report.stuck().forEach(stuck -> groups.add(stuck.group()));
    }
    groups.removeAll(unprovenRemovals(state, report));
    groups.addAll(heirsOfStuckReplicas(state, report));
    wasWhole = wasWhole || state.ranges().isWhole();
    return new ReportReply(
        status(state, report.member()),
        listed == null ? 0 : state.replicasInheritedBy(listed),
        liveness.overview(report.silent().stream().filter(state::isGone).toList()),
        queries(state).page(groups),
        state.ranges().size(),
        wasWhole,
        listed == null ? null : liveness.relaysFor(node),
        // A node would wait for ever for a version that only a trial has reached.
        withholdsRanges() ? 0 : state.settings().version(),
        liveness.reportIntervalMillis());
  }

  /** The ranges which show that some of the node's replicas are left over from merges. */
  private List<Long> heirsOfStuckReplicas(DirectoryState state, Report report) {
    if (withholdsRanges() || requireNonNull(host.view(Groups.DIRECTORY)).mayBeFromATrial()) {
      return List.of();
    }
    return report.stuck().stream()
        .map(StuckReplica::descriptor)
        .filter(Objects::nonNull)
        .filter(state.ranges()::isAbsorbed)
        .map(range -> requireNonNull(state.ranges().owner(range.bounds().first())).group())
        .toList();
  }

  /** The node would drop its replicas of those groups, though only a trial may have moved them. */
  private Set<Long> unprovenRemovals(DirectoryState state, Report report) {
    long node = report.member().id();
    ReplicaView own = requireNonNull(host.view(Groups.DIRECTORY));
    // The directory's own descriptor is hearsay.
    boolean isInDirectory = own.voters().contains(node) || own.learners().contains(node);
    return queries(state)
        .page(report.stuck().stream().map(StuckReplica::group).toList())
        .ranges()
        .stream()
        .filter(range -> !range.nodes().contains(node))
        .map(RangeDescriptor::group)
        .filter(group -> own.mayBeFromATrial() || (group == Groups.DIRECTORY && isInDirectory))
        .collect(Collectors.toSet());
  }

  private MemberStatus status(DirectoryState state, Member member) {
    Listed listed = state.listed(member.id());
    if (listed != null) {
      return listed.draining() ? MemberStatus.DRAINING : MemberStatus.MEMBER;
    }
    if (state.wasRemoved(member.id())) {
      return MemberStatus.REMOVED;
    }
    return isNameTaken(state, member) ? MemberStatus.NAME_TAKEN : MemberStatus.UNLISTED;
  }

  private boolean isLeading() {
    DirectoryState state = state();
    return state != null && state.isLeading();
  }

  private void changeInOrder(ChangeOrder.Ticketed asked, Consumer<@Nullable Outcome> reply) {
    if (isLeading() && !order.admits(asked)) {
      reply.accept(ChangeOrder.OVERTAKEN);
    } else {
      change(asked.proposal(), reply);
    }
  }

  private void change(DirectoryProtocol.Proposal asked, Consumer<@Nullable Outcome> reply) {
    DirectoryState state = state();
    if (state == null || !state.isLeading()) {
      reply.accept(null);
      return;
    }
    DirectoryCommand change = asked.change();
    Outcome unmet = TokenCheck.refuse(asked, state.proposedSettings());
    if (unmet != null) {
      reply.accept(unmet);
      return;
    }
    if (change instanceof DirectoryCommand.Publish) {
      asked.members().forEach(member -> registerIfUnknown(state, member));
    }
    String refusal =
        asked.isOvertakenIn(state.proposedSettings())
            ? "another call has just changed this setting"
            : refusal(state, change);
    long drained =
        change instanceof DirectoryCommand.SetDraining(long node, boolean draining)
                && draining
                && refusal == null
            ? node
            : Peers.NOBODY;
    Runnable answer =
        () -> {
          drainsInTheLog.remove(drained);
          settings.adopt(state.settings());
          reply.accept(
              new Outcome(
                  change instanceof DirectoryCommand.GoOnAlone ? refusal(state, change) : refusal,
                  state.settings().version()));
        };
    if (refusal != null) {
      answer.run();
    } else if (!state.propose(change, answer)) {
      reply.accept(null);
    } else if (drained != Peers.NOBODY) {
      drainsInTheLog.add(drained);
    }
  }

  /** A founder has replicas before it reports, and a node that takes its name must inherit them. */
  private static void registerIfUnknown(DirectoryState state, Member member) {
    if (state.listed(member.id()) == null
        && !state.isGone(member.id())
        && state.lane(member.name(), member.lane()) == null
        && !isSurplus(state, member)) {
      state.propose(new DirectoryCommand.Register(member), () -> {});
    }
  }

  private static boolean isSurplus(DirectoryState state, Member member) {
    Listed first = state.lane(member.name(), 0);
    return first != null && member.lane() >= first.member().lanes();
  }

  private @Nullable String refusal(DirectoryState state, DirectoryCommand change) {
    return switch (change) {
      case DirectoryCommand.Register _, DirectoryCommand.Publish _ -> null;
      // Asked again once applied, since the other voter's claim may have been ahead in the log.
      case DirectoryCommand.GoOnAlone claim ->
          state.allows(claim) ? null : "the other voter goes on alone";
      case DirectoryCommand.SetDraining(long node, boolean draining) ->
          draining ? refusalToDrain(state, node) : null;
      case DirectoryCommand.Remove(long node) when liveness.isBehindASilentRelay(node) ->
          "the node may be running, since its relay is silent too; try again in a minute";
      case DirectoryCommand.Remove(long node) ->
          idsWith(state, node).stream()
                  .anyMatch(lane -> liveness.isUp(lane) && !queries(state).isDrained(lane))
              ? "the node is running and not drained; drain or stop it first"
              : null;
      case DirectoryCommand.SetSetting set ->
          set.value() != null
                  && state.proposedSettings().values().size() >= SharedSettings.MAX_ENTRIES
                  && !state.proposedSettings().values().containsKey(set.key())
              ? "the cluster already has "
                  + SharedSettings.MAX_ENTRIES
                  + " tokens, pins and settings"
              : null;
    };
  }

  private static List<Long> idsWith(DirectoryState state, long node) {
    return state.lanesWith(node).stream().map(lane -> lane.member().id()).toList();
  }

  private @Nullable String refusalToDrain(DirectoryState state, long node) {
    if (policy.isSingle()) {
      return ReplicationPolicy.MOVES_NOTHING;
    }
    List<Long> leaving = idsWith(state, node);
    long staying =
        state.members().stream()
            .filter(other -> other.member().lane() == 0)
            .filter(other -> !leaving.contains(other.member().id()) && !other.draining())
            .filter(other -> !drainsInTheLog.contains(other.member().id()))
            .filter(other -> liveness.isUp(other.member().id()))
            .count();
    // A range keeps its size when members are removed.
    int needed =
        state.ranges().all().stream()
            .filter(range -> !Collections.disjoint(range.voters(), leaving))
            .mapToInt(range -> Math.min(policy.configured(), range.voters().size()))
            .reduce(policy.wanted(state.names().size()), Math::max);
    return staying >= needed
        ? null
        : "only %d nodes would be left for %d replicas; first add a node, or start any that is down"
            .formatted(staying, needed);
  }
}
