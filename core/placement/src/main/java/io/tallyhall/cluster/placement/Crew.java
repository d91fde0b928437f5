package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.Traffic;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.Optional;

/**
 * A workspace that has ranges of its own, as one node sees it, and how many servers should lead it.
 * journal/crews.md has the reasons for the figures.
 *
 * @param slices its replicas on this node, in key order
 * @param traffic of the whole workspace, judged from those
 * @param voters how many a range has
 * @param ordered the servers that an operator has asked for; 0 if none has
 * @param kept whether an operator has split it
 * @param fairRate with this many requests a second, it has earned a replica set to itself
 * @param amongIdleServers whether other workspaces leave a mean server most of its time
 */
record Crew(
    Position home,
    List<ReplicaView> slices,
    Traffic traffic,
    int voters,
    int ordered,
    boolean kept,
    double fairRate,
    boolean amongIdleServers) {
  /** Widths that differ by less are equal. */
  static final double ROUNDING = 1e-6;

  /** Requests a second that one replica set applies, and that two of its servers can lead. */
  private static final double MOST_RATE_OF_A_SET = 200_000;

  /** What a claim adds to that. */
  private static final double CLAIM_IN_REQUESTS = 2.5;

  /** Of {@link Traffic#leading}. With very many callers, frames fill a server before calls do. */
  private static final double MOST_WORK_OF_A_SERVER = 25_000;

  /**
   * Of the rate that makes it hot. In between it stays as it is, so a wavering rate moves nothing.
   */
  static final double STILL_HOT = 0.75;

  static double widthOf(ReplicaView slice) {
    return requireNonNull(slice.bounds()).width();
  }

  static boolean isHome(ReplicaView slice) {
    Position first = requireNonNull(slice.bounds()).first();
    return first.equals(first.firstOfWorkspace());
  }

  /** If every lane of the cluster led as much. */
  static double evenPart(Site site) {
    return 1.0 / Math.max(1, site.peerLoads().overview().members() * site.book().self().lanes());
  }

  Bounds bounds() {
    return Bounds.ofWorkspace(home);
  }

  Optional<ReplicaView> homeReplica() {
    return slices.stream().findFirst().filter(Crew::isHome);
  }

  boolean isUnsplit() {
    return widthOf(slices.getFirst()) == 1;
  }

  boolean isHot() {
    return traffic.rate() >= hotRate();
  }

  boolean isWarm() {
    return traffic.rate() >= STILL_HOT * hotRate();
  }

  /** Whether these rules place its slices. Otherwise they are balanced like any other range. */
  boolean isInForce() {
    return ordered > 1 || isWarm();
  }

  /** One replica set, doubled until that is enough. */
  int serversForLoad() {
    int servers = voters;
    while (isWarm()
        && (rateWithClaims() * voters / servers > MOST_RATE_OF_A_SET
            || (traffic.callers() > 0 && part(1.0 / servers).leading() > MOST_WORK_OF_A_SERVER))) {
      servers *= 2;
    }
    return servers;
  }

  boolean hasOutgrownItsSet() {
    return serversForLoad() > voters;
  }

  /** Whether home's replicas have more of it than a set can apply, less what is on its way out. */
  boolean overfillsItsSet() {
    List<Long> members = homeReplica().map(ReplicaView::voters).orElse(List.of());
    double width =
        slices.stream()
            .filter(slice -> members.contains(slice.leader()) && slice.learners().isEmpty())
            .mapToDouble(Crew::widthOf)
            .sum();
    return width * rateWithClaims() > MOST_RATE_OF_A_SET;
  }

  /** Whether it is split, and needs more servers than its home has. */
  boolean isWide() {
    return !isUnsplit() && servers() > voters;
  }

  /** The most of its keys that one server should lead. */
  double mostWidth() {
    return 1.0 / servers() + ROUNDING;
  }

  /**
   * Of a server that leads that much of it. Calls that share a frame in a crew each take their own
   * in a thin spread, so a busy cluster spreads no further than it must.
   */
  Need needAt(double width) {
    int needed = Math.max(ordered, serversForLoad());
    if (!isWide()) {
      return Need.NONE;
    } else if (overfillsItsSet()) {
      return Need.LOAD;
    } else if (needed <= voters || width <= 1.0 / needed + ROUNDING) {
      return amongIdleServers ? Need.CHOICE : Need.NONE;
    }
    return hasOutgrownItsSet() ? Need.LOAD : Need.ORDER;
  }

  Parts.Terms terms(ReplicaView slice, double most, Need need) {
    return new Parts.Terms(home, widthOf(slice), most, need == Need.LOAD);
  }

  /**
   * An operator's split that names no number gets a server for each slice. Claims take three times
   * the work, and it is too late to copy records when the budget has become scarce.
   */
  private int servers() {
    double narrowest = slices.stream().mapToDouble(Crew::widthOf).min().orElseThrow();
    int wanted = ordered == 0 && kept && isWarm() ? (int) Math.round(1 / narrowest) : ordered;
    return Math.max(wanted, serversForLoad());
  }

  Traffic part(double width) {
    return new Traffic(width * traffic.rate(), traffic.callers(), 0);
  }

  private double rateWithClaims() {
    return traffic.rate() + CLAIM_IN_REQUESTS * traffic.claims();
  }

  private double hotRate() {
    return Math.max(NodeLoadMeter.LEAST_HOT_RATE, fairRate);
  }
}
