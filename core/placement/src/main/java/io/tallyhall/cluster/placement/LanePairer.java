package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.replication.ReplicaView;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Moves each follower of the ranges that this lane leads to the same lane of its own node. A lane
 * then has one peer on each node, and a node sends no more frames in a turn than one without lanes.
 */
public final class LanePairer {
  private record Lanes(List<Member> members) {}

  private static final RpcMethod<RpcMethod.Nothing, Lanes> LANES =
      new RpcMethod<>("lanes", RpcMethod.Nothing.class, Lanes.class);

  private static final int MOVES_AT_ONCE = 3;
  private static final long TIMEOUT_MILLIS = 500;

  private final Site site;
  private final Offers offers;
  private final MoveRequester moveRequester;
  private final Relocations relocations;
  private final Regrouper regrouper;
  private final Set<Long> asking = new HashSet<>();

  public LanePairer(
      Site site,
      Offers offers,
      MoveRequester moveRequester,
      Relocations relocations,
      Regrouper regrouper) {
    this.site = site;
    this.offers = offers;
    this.moveRequester = moveRequester;
    this.relocations = relocations;
    this.regrouper = regrouper;
  }

  /** Tells leaders the lanes of this node. */
  public static void serve(RpcEndpoint rpc, Supplier<List<Member>> lanes) {
    rpc.serve(LANES, _ -> new Lanes(lanes.get()));
  }

  void tick() {
    for (ReplicaView view : site.meter().inFocus()) {
      if (view.serving()
          && !asking.contains(view.group())
          && relocations.underWay() + asking.size() < MOVES_AT_ONCE) {
        strayFollower(view)
            .filter(_ -> isMovable(view))
            .ifPresent(stray -> ask(view.group(), stray));
      }
    }
  }

  /** Only where both nodes have both lanes, or each new leader would undo what the last one did. */
  private Optional<Member> strayFollower(ReplicaView view) {
    Member self = site.book().self();
    if (self.lanes() == 1) {
      return Optional.empty();
    }
    return site.book().members(view.voters()).stream()
        .filter(voter -> voter.lane() != self.lane())
        .filter(voter -> self.lane() < voter.lanes() && voter.lane() < self.lanes())
        .findFirst();
  }

  private boolean isMovable(ReplicaView view) {
    return view.serving()
        && relocations.isHealthy(view)
        && !relocations.isBusy(view.group())
        && !regrouper.isPending(view.group());
  }

  private void ask(long group, Member stray) {
    asking.add(group);
    site.rpc()
        .call(
            stray.id(),
            LANES,
            RpcMethod.NOTHING,
            TIMEOUT_MILLIS,
            lanes -> {
              asking.remove(group);
              int own = site.book().self().lane();
              if (lanes != null && own < lanes.members().size()) {
                move(group, stray, lanes.members().get(own));
              }
            });
  }

  private void move(long group, Member from, Member to) {
    ReplicaView view = site.replicas().view(group);
    if (view != null && isMovable(view) && !offers.seemsFull(to.id())) {
      site.book().learn(List.of(to));
      offers.make(
          to.id(),
          offers.of(view, false, true, Offer.Reason.REGROUP, site.meter().actual()),
          () -> moveRequester.start(group, from.id(), to.id(), false, _ -> {}));
    }
  }
}
