package io.tallyhall.replication.local;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.raft.Membership;
import io.tallyhall.replication.Overbooking;
import io.tallyhall.replication.PartyRows;
import io.tallyhall.replication.Spread;
import io.tallyhall.replication.StateBudget;
import io.tallyhall.replication.state.AppliedState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the replicas on this node and on its peers take, against each node's budget. Only
 * leaders and receivers of snapshots look at it. What is logged is applied whatever it says.
 */
public final class StateMemory implements StateBudget {
  /** One node's figures. A peer of release 0.8.0 reserves nothing. */
  public record Use(long usedBytes, long budgetBytes, long reservedBytes) {
    private long freeBytes(double share, boolean countsAllReserved) {
      boolean counts = countsAllReserved || usedBytes + reservedBytes <= budgetBytes;
      return (long) (share * budgetBytes) - usedBytes - (counts ? reservedBytes : 0);
    }
  }

  /** Keeps a report small. The workspaces that it leaves out take a 32nd of the use at most. */
  private static final int REPORTED_WORKSPACES = 32;

  /** Large enough to be no bound, and small enough to calculate with. */
  private static final long UNBOUNDED = 1L << 60;

  /** A repair may take a node past its budget, as far as the heap's margin allows. */
  private static final double MOST_FOR_SNAPSHOTS = 1.5;

  /** A move that only evens out load leaves the workspaces here room to grow. */
  private static final double MOST_FOR_BALANCE = 0.75;

  /** Longer than a refused caller is told to wait. */
  private static final long LATELY_MILLIS = 60_000;

  private record Heard(Use use, Map<Long, Long> slices, Use own) {}

  /** A replica's part in the sums. {@code slice} is the workspace that it lies wholly inside. */
  private record Counted(long bytes, long reservedBytes, @Nullable Long slice) {}

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final NodeRoom recordRoom;
  private final Map<LocalReplica, Counted> counted = new HashMap<>();
  private final WorkspaceRanges workspaces;
  private final Map<Long, Heard> peers = new HashMap<>();
  private final Map<Long, Long> slicesByWorkspace = new HashMap<>();
  private final Map<Long, Long> reservedByWorkspace = new HashMap<>();
  private final Overbooking overbooking = new Overbooking();
  private long budgetBytes = UNBOUNDED;
  private long usedBytes;
  private long reservedBytes;
  private long reservedByOtherLanes;
  private long usedByOtherLanes;
  private @Nullable Long refusedAtNanos;

  public StateMemory(HostContext host, ReplicaRegistry replicas, NodeRoom recordRoom) {
    this.host = host;
    this.recordRoom = recordRoom;
    this.replicas = replicas;
    workspaces = new WorkspaceRanges(replicas, this);
  }

  @Override
  public boolean followersTakeNewKeys(long group) {
    if (!recordRoom.somePeerIsShort()) {
      return true;
    }
    LocalReplica replica = replicas.get(group);
    return replica == null || !recordRoom.isStarved(replica);
  }

  @Override
  public void noteRefusedWorkspace() {
    refusedAtNanos = host.nanos();
  }

  public boolean hasLatelyRefusedAWorkspace() {
    return refusedAtNanos != null && !host.hasPassed(LATELY_MILLIS, refusedAtNanos);
  }

  public void setBudget(long bytes) {
    budgetBytes = Math.min(bytes, UNBOUNDED);
  }

  @Override
  public boolean isOverbooked() {
    measure();
    return overbooking.follow(
        usedBytes + usedByOtherLanes,
        reservedBytes + reservedByOtherLanes,
        budgetBytes + usedByOtherLanes);
  }

  public Use use() {
    // A node that only follows must notice it too, since it may lead later.
    isOverbooked();
    return new Use(usedBytes, budgetBytes, reservedBytes + reservedByOtherLanes);
  }

  /** {@code exchange} is told what this lane has reserved, and returns what the others have. */
  public void shareWithLanes(long usedByOthers, LongUnaryOperator exchange) {
    measure();
    usedByOtherLanes = usedByOthers;
    reservedByOtherLanes = exchange.applyAsLong(reservedBytes);
  }

  /** By workspace, for the largest: what the replicas take that lie wholly inside it. */
  public Map<Long, Long> largestSlices() {
    measure();
    return slicesByWorkspace.entrySet().stream()
        .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
        .limit(REPORTED_WORKSPACES)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  public void hear(long node, Use use, Map<Long, Long> largestSlices) {
    peers.put(node, new Heard(use, largestSlices, use()));
  }

  @Override
  public long freeBytes(long group, double share) {
    return freeBytes(group, share, false);
  }

  @Override
  public long unreservedBytes(long group, double share) {
    return freeBytes(group, share, true);
  }

  private long freeBytes(long group, double share, boolean countsAllReserved) {
    long free = use().freeBytes(share, countsAllReserved);
    LocalReplica replica = replicas.get(group);
    if (replica == null) {
      return free;
    }
    Membership members = replica.raft().membership();
    return Math.min(
        free,
        Math.min(
            leastFree(members.voters(), share, countsAllReserved),
            leastFree(members.learners(), share, countsAllReserved)));
  }

  @Override
  public long reservedBytes(long group, Position position, long inRange) {
    measure();
    LocalReplica replica = replicas.get(group);
    Bounds bounds = replica == null ? null : replica.positions();
    long inSlices = reservedByWorkspace.getOrDefault(position.workspace(), 0L);
    return bounds != null && bounds.withinOneWorkspace() ? inSlices : inSlices + inRange;
  }

  @Override
  public long workspaceBytes(long group, Position position, long inRange) {
    LocalReplica replica = replicas.get(group);
    Bounds bounds = replica == null ? null : replica.positions();
    if (replica == null || bounds == null || isInterior(bounds, position)) {
      return inRange;
    }
    measure();
    Long workspace = position.workspace();
    Membership members = replica.raft().membership();
    long inSlices =
        Math.max(
            slicesByWorkspace.getOrDefault(workspace, 0L),
            Math.max(
                mostInSlices(members.voters(), workspace),
                mostInSlices(members.learners(), workspace)));
    return bounds.withinOneWorkspace() ? Math.max(inSlices, inRange) : inSlices + inRange;
  }

  @Override
  public long spareBytes() {
    Use own = use();
    long mostUsed = own.usedBytes() + own.reservedBytes();
    for (Heard heard : peers.values()) {
      mostUsed = Math.max(mostUsed, heard.use().usedBytes() + heard.use().reservedBytes());
    }
    long leastFree =
        Math.min(own.freeBytes(1, true), leastFree(List.copyOf(peers.keySet()), 1, true));
    return leastFree - 2 * mostUsed;
  }

  @Override
  public Spread spread(long group, Position position) {
    LocalReplica replica = replicas.get(group);
    Bounds bounds = replica == null ? null : replica.positions();
    return replica == null
            || bounds == null
            || (isInterior(bounds, position) && !replica.reshaping().isUnderWay())
        ? new Spread(1, 1, 0, freeBytes(group, 1), rowsOf(replica, position))
        : workspaces.spread(group, position);
  }

  /** Whether the range's nodes have room for those cuts, and each workspace stays in its share. */
  public boolean fitsSplit(long group, List<Position> points) {
    LocalReplica replica = replicas.get(group);
    return replica != null && workspaces.fitsSplit(replica, points);
  }

  /** Proposes the split unless it does not {@link #fitsSplit fit}. */
  public boolean proposeSplit(LocalReplica replica, List<Position> points) {
    return workspaces.split(replica, points);
  }

  /** What this node's replica of the group takes; 0 if it has none. */
  public long bytesOf(long group) {
    LocalReplica replica = replicas.get(group);
    return replica == null ? 0 : bytesOf(replica);
  }

  /** Whether one more replica of that size may come, for a repair or else for balance. */
  public boolean fitsReplica(long bytes, boolean repair) {
    measure();
    return usedBytes + bytes <= (repair ? MOST_FOR_SNAPSHOTS : MOST_FOR_BALANCE) * budgetBytes;
  }

  /** Whether a state of that size may take the place of the replica's own. */
  public boolean fitsSnapshot(LocalReplica replica, long heapBytes) {
    long growth = Spread.REPLICA_BYTES + heapBytes - bytesOf(replica);
    return growth <= 0 || fitsReplica(growth, true);
  }

  /** A peer is taken to have grown as this node has since its report, since they share ranges. */
  private long leastFree(List<Long> nodes, double share, boolean countsAllReserved) {
    long least = UNBOUNDED;
    for (int i = 0; i < nodes.size(); i++) {
      Heard heard = peers.get(nodes.get(i));
      if (heard != null) {
        long reserved = reservedBytes + reservedByOtherLanes - heard.own().reservedBytes();
        var now =
            new Use(
                heard.use().usedBytes() + usedBytes - heard.own().usedBytes(),
                heard.use().budgetBytes(),
                Math.max(0, heard.use().reservedBytes() + reserved));
        least = Math.min(least, now.freeBytes(share, countsAllReserved));
      }
    }
    return least;
  }

  private long mostInSlices(List<Long> nodes, Long workspace) {
    long most = 0;
    for (int i = 0; i < nodes.size(); i++) {
      Heard heard = peers.get(nodes.get(i));
      if (heard != null) {
        most = Math.max(most, heard.slices().getOrDefault(workspace, 0L));
      }
    }
    return most;
  }

  private void measure() {
    replicas.drainChanged(this::recount);
  }

  private void recount(LocalReplica replica) {
    Counted before = counted.remove(replica);
    if (before != null) {
      add(before, -1);
    }
    if (!replica.isRetired()) {
      Bounds bounds = replica.positions();
      Long slice =
          bounds != null && bounds.withinOneWorkspace() ? bounds.first().workspace() : null;
      AppliedState state = replica.state();
      var now =
          new Counted(bytesOf(replica), state == null ? 0 : state.machine().reservedBytes(), slice);
      counted.put(replica, now);
      add(now, 1);
    }
  }

  private void add(Counted part, int sign) {
    usedBytes += sign * part.bytes();
    reservedBytes += sign * part.reservedBytes();
    if (part.slice() != null) {
      add(slicesByWorkspace, part.slice(), sign * part.bytes());
      add(reservedByWorkspace, part.slice(), sign * part.reservedBytes());
    }
  }

  private static void add(Map<Long, Long> sums, Long workspace, long bytes) {
    if (bytes != 0 && sums.merge(workspace, bytes, Long::sum) == 0) {
      sums.remove(workspace);
    }
  }

  private static PartyRows rowsOf(@Nullable LocalReplica replica, Position position) {
    AppliedState state = replica == null ? null : replica.state();
    return state == null ? PartyRows.NONE : state.machine().rowsOf(position);
  }

  /** Only the workspaces at a range's two ends can have other ranges. */
  private static boolean isInterior(Bounds bounds, Position position) {
    return bounds.first().workspace() != position.workspace()
        && bounds.last().workspace() != position.workspace();
  }

  private static long bytesOf(LocalReplica replica) {
    AppliedState state = replica.state();
    return Spread.REPLICA_BYTES + (state == null ? 0 : state.machine().heapBytes());
  }
}
