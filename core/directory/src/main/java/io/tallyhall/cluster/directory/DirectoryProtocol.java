package io.tallyhall.cluster.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.TokenTerms;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.replication.Arrears;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.storage.Shortage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What can be asked of the directory, through {@link DirectoryClient}. */
public final class DirectoryProtocol {
  /** The most ranges or nodes in one reply, which bounds the time that it takes. */
  public static final int PAGE = 128;

  /** In a larger cluster, each this many nodes call the directory through one of them. */
  public static final int NODES_PER_RELAY = 64;

  /** A larger cluster can spare three nodes, and its directory has work for them. */
  private static final int MOST_NODES_SHARING = 128;

  public static final RpcMethod<Report, ReportReply> REPORT =
      new RpcMethod<>("directory.report", Report.class, ReportReply.class);
  public static final RpcMethod<Proposal, Outcome> CHANGE =
      new RpcMethod<>("directory.change", Proposal.class, Outcome.class);
  public static final RpcMethod<Bounds, RangePage> FIND_RANGES =
      new RpcMethod<>("directory.find-ranges", Bounds.class, RangePage.class);
  public static final RpcMethod<Group, RangePage> FIND_GROUP =
      new RpcMethod<>("directory.find-group", Group.class, RangePage.class);
  public static final RpcMethod<Ids, RangePage> FIND_MEMBERS =
      new RpcMethod<>("directory.find-members", Ids.class, RangePage.class);
  public static final RpcMethod<SeatsOf, Seats> FIND_SEATS =
      new RpcMethod<>("directory.find-seats", SeatsOf.class, Seats.class);
  public static final RpcMethod<Bounds, RangeListing> LIST_RANGES =
      new RpcMethod<>("directory.list-ranges", Bounds.class, RangeListing.class);
  public static final RpcMethod<NodesFrom, NodeListing> LIST_NODES =
      new RpcMethod<>("directory.list-nodes", NodesFrom.class, NodeListing.class);
  public static final RpcMethod<RpcMethod.Nothing, AdminReply.Health> HEALTH =
      new RpcMethod<>("directory.health", RpcMethod.Nothing.class, AdminReply.Health.class);

  /** Asked of one replica or relay, and never passed on. */
  public static final RpcMethod<Cursor, RangeChanges> RANGE_CHANGES =
      new RpcMethod<>("directory.range-changes", Cursor.class, RangeChanges.class);

  /** Asked of a relay, from format 6, and never passed on. */
  public static final RpcMethod<RpcMethod.Nothing, PeerLoads.Overview> LATEST_OVERVIEW =
      new RpcMethod<>("relay.overview", RpcMethod.Nothing.class, PeerLoads.Overview.class);

  private DirectoryProtocol() {}

  /**
   * A node's periodic report to the directory, which also registers it.
   *
   * @param led the active ranges that it serves and some idle ones; all, if it was asked to report
   * @param stuck its replicas that know no leader or may not vote
   * @param stuckAlike those beyond a few hundred, in brief, unless it was asked to report
   * @param silent peers that it does not hear
   * @param shortage null while it has room for key records
   * @param lackingRecords the groups for which it has lost key records, or cannot read them
   * @param arrears of the groups that it leads
   * @param expired its certificate does not hold, so nobody can make a new connection to it
   * @param expiredPeers those that it cannot connect to for that reason
   * @param merging a range that it leads is about to absorb another
   * @param unreached the names of the peers that have long answered none of its heartbeats
   * @param closedPorts the names of the running peers whose binary ports it cannot reach
   * @param clockErrorMillis how far its time of day is ahead of the agreed time; 0 if they agree
   * @param hearsTooFewClocks it has no time, though no clock that it hears disagrees with its own
   * @param refusesWorkspaces it has lately refused a new workspace for want of memory
   * @param rivals the names of the peers whose folders have another history
   */
  public record Report(
      Member member,
      Load load,
      List<RangeLoad> led,
      List<StuckReplica> stuck,
      List<StuckAlike> stuckAlike,
      List<Long> silent,
      boolean knowsTime,
      @Nullable Shortage shortage,
      List<Long> lackingRecords,
      Arrears arrears,
      boolean expired,
      List<Long> expiredPeers,
      boolean merging,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unready,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unreached,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> closedPorts,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long clockErrorMillis,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hearsTooFewClocks,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean refusesWorkspaces,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> rivals) {

    /** The same, with every stuck replica in {@code stuck}. */
    Report spelledOut() {
      List<StuckReplica> all = new ArrayList<>(stuck);
      for (StuckAlike alike : stuckAlike) {
        alike.groups().forEach(group -> all.add(alike.pattern().inBriefAs(group)));
      }
      return new Report(
          member,
          load,
          led,
          all,
          List.of(),
          silent,
          knowsTime,
          shortage,
          lackingRecords,
          arrears,
          expired,
          expiredPeers,
          merging,
          unready,
          unreached,
          closedPorts,
          clockErrorMillis,
          hearsTooFewClocks,
          refusesWorkspaces,
          rivals);
    }
  }

  /** Replicas that differ from the pattern only in their groups and descriptors. */
  public record StuckAlike(StuckReplica pattern, List<Long> groups) {}

  /**
   * A replica that cannot take full part, and the members that it waits for.
   *
   * @param descriptor as the replica knows it, since only leaders publish theirs; null if empty
   * @param electors see {@link ReplicaView#electors}
   */
  public record StuckReplica(
      long group,
      ReplicaView.Wait waitsFor,
      List<Long> unheard,
      boolean damaged,
      @Nullable RangeDescriptor descriptor,
      List<Long> electors) {

    public StuckReplica inBriefAs(long otherGroup) {
      return new StuckReplica(otherGroup, waitsFor, unheard, damaged, null, electors);
    }
  }

  /** What the directory lists a node as. */
  public enum MemberStatus {
    MEMBER,
    DRAINING,
    /** Not registered yet, because the directory has no leader. */
    UNLISTED,
    /** Another running node has its name. */
    NAME_TAKEN,
    REMOVED;

    /** Its peers replace only a node that is silent, so one that runs has to leave by itself. */
    public boolean keepsNoReplicas() {
      return this == DRAINING || this == NAME_TAKEN || this == REMOVED;
    }
  }

  /**
   * The reply to a {@link Report}. Its size does not depend on the size of the cluster.
   *
   * @param inherited replicas that still name the identity that this node replaced
   * @param page the directory's own descriptor, and those of the stuck replicas
   * @param whole the directory has known an owner for every position; splits can raise {@code
   *     ranges} before that
   * @param relays the nodes to send calls through, best first; null to keep the present ones
   */
  public record ReportReply(
      MemberStatus status,
      int inherited,
      PeerLoads.Overview overview,
      RangePage page,
      int ranges,
      boolean whole,
      @Nullable List<Member> relays,
      long settingsVersion,
      long reportIntervalMillis) {}

  /** How far a reader has come in one node's {@link RangeFeed}. */
  public record Cursor(long edition, long change) {
    static final Cursor START = new Cursor(0, 0);
  }

  /** Ranges that have changed since a cursor. */
  public record RangeChanges(RangePage page, Cursor next, boolean more) {}

  /**
   * @param members those that it names, which a relay or the directory may not know
   * @param replaces the value that its setting must have, if that matters; "" stands for none
   */
  public record Proposal(
      DirectoryCommand change,
      List<Member> members,
      @Nullable TokenTerms terms,
      @Nullable String replaces) {
    public Proposal(DirectoryCommand change, List<Member> members) {
      this(change, members, null, null);
    }

    public Proposal(DirectoryCommand change) {
      this(change, List.of());
    }

    /** A repeat of a change that has been made is not. */
    boolean isOvertakenIn(SharedSettings settings) {
      if (replaces == null || !(change instanceof DirectoryCommand.SetSetting set)) {
        return false;
      }
      String stored = settings.values().getOrDefault(set.key(), "");
      return !stored.equals(replaces) && !stored.equals(set.value());
    }
  }

  /** {@code refusal} says why nothing was changed, or is null once the change is committed. */
  public record Outcome(@Nullable String refusal, long settingsVersion, boolean unauthorized) {
    Outcome(@Nullable String refusal, long settingsVersion) {
      this(refusal, settingsVersion, false);
    }
  }

  public record Group(long group) {}

  public record Ids(List<Long> ids) {}

  /**
   * Asks where that node votes, and for the descriptors of up to a page of groups.
   *
   * @param witnesses nodes whose word the asker awaits
   */
  public record SeatsOf(long node, List<Long> described, List<Long> witnesses) {}

  /**
   * The groups in which a node votes, and the descriptors that it asked for.
   *
   * @param gone from the directory: the witnesses that are no members, or down with no replicas
   */
  public record Seats(List<Long> groups, RangePage described, List<Long> gone) {}

  /**
   * @param leaderless ranges whose last known leader is down or no longer leads
   * @param stale it comes from a replica that does not lead, or still waits for its first reports
   */
  public record RangeListing(
      RangePage page, List<RangeLoad> loads, List<Long> leaderless, boolean stale) {}

  /** Asks for the members from that name on: {@code max}, and the rest of the last one's lanes. */
  public record NodesFrom(String name, int max) {}

  public record ListedNode(Member member, AdminReply.NodeInfo info) {
    public static ListedNode of(Member member, String state, Load load) {
      return new ListedNode(
          member,
          new AdminReply.NodeInfo(
              member.name(),
              state,
              member.http(),
              member.binary(),
              member.peer(),
              member.zone(),
              member.host(),
              load.replicas(),
              load.leaders(),
              Math.rint(load.led()),
              Math.rint(load.applied())));
    }

    /** One node's lanes as operators see them. It is no further on than its last lane. */
    public static AdminReply.NodeInfo merge(List<ListedNode> lanes) {
      Member first = lanes.getFirst().member();
      List<AdminReply.NodeInfo> all = lanes.stream().map(ListedNode::info).toList();
      List<String> states = all.stream().map(AdminReply.NodeInfo::state).toList();
      return new AdminReply.NodeInfo(
          first.name(),
          Stream.of("down", "draining", "up", "drained")
              .filter(states::contains)
              .findFirst()
              .orElseThrow(),
          first.http(),
          first.binary(),
          first.nodeAddress(),
          first.zone(),
          first.host(),
          all.stream().mapToInt(AdminReply.NodeInfo::replicas).sum(),
          all.stream().mapToInt(AdminReply.NodeInfo::leaders).sum(),
          all.stream().mapToDouble(AdminReply.NodeInfo::requestsPerS).sum(),
          all.stream().mapToDouble(AdminReply.NodeInfo::appliedPerS).sum());
    }
  }

  /** {@code stale} is as for a {@link RangeListing}. */
  public record NodeListing(List<ListedNode> nodes, @Nullable String leader, boolean stale) {}

  /** Whether that member keeps no range while it has a replica of the directory of so many. */
  public static boolean takesTheWhole(Member member, int nodes) {
    return nodes > MOST_NODES_SHARING && member.lanes() == 1;
  }
}
