package io.tallyhall.cluster.identity;

import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.ReplicaView;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The restart rule for a group's only voter, which has no member to ask whether its disk is old. In
 * a {@link ClusterKind#SINGLE single} cluster it goes on. Anywhere else the group may have gained
 * voters since, so it waits for them to call, or for an operator.
 */
public final class OnlyVoters {
  private static final String INIT =
      "word that this is the newest disk of a cluster of one or two nodes: if so, run `tallyhall init --existing` on each node";

  private final AddressBook book;
  private final LocalReplicas replicas;
  private final RouteCache routes;
  private final NodeFile file;
  private final List<String> seeds;
  private final BooleanSupplier isMember;
  private final Set<Long> vouchedFor = new HashSet<>();

  public OnlyVoters(
      AddressBook book,
      LocalReplicas replicas,
      RouteCache routes,
      NodeFile file,
      List<String> seeds,
      BooleanSupplier isMember) {
    this.seeds = seeds;
    this.book = book;
    this.replicas = replicas;
    this.routes = routes;
    this.file = file;
    this.isMember = isMember;
  }

  /** Whether this node's replica may end its recovery as the group's only voter. */
  public boolean confirms(long group) {
    return isMember.getAsBoolean() && ((isSingle() && isAccepted()) || vouchedFor.contains(group));
  }

  public boolean waitsFor(ReplicaView view) {
    return isOnlyVoter(view)
        && view.waitsFor() == ReplicaView.Wait.PEERS
        && !confirms(view.group());
  }

  /** An operator states that the group has had no other voter since this disk was its newest. */
  public VouchOutcome vouch(ReplicaView view) {
    if (view.damaged()) {
      return VouchOutcome.DAMAGED;
    } else if (!isMember.getAsBoolean() || hasMovedOn(view)) {
      return VouchOutcome.NEWER_MEMBERS;
    }
    vouchedFor.add(view.group());
    return VouchOutcome.ACCEPTED;
  }

  public void forgetVouches() {
    vouchedFor.clear();
  }

  /**
   * Whether this is a folder of an earlier release, and all that it knows fits a cluster of one or
   * two. So would an old disk of one that has grown, which is why an operator must say so.
   */
  public boolean mayBecomeSingle() {
    if (file.content().admission() == null || file.content().kind() != null) {
      return false;
    }
    Stream<Long> met = othersMet().map(Member::id);
    long others =
        Stream.concat(met, replicas.peers().stream())
            .filter(id -> id != book.selfId())
            .distinct()
            .count();
    return 1 + others < ClusterKind.FEWEST_REPLICATED
        && replicas.all().stream().noneMatch(view -> isOnlyVoter(view) && hasMovedOn(view));
  }

  /** Why such a folder cannot be the newest, whatever an operator says; null if it can. */
  public @Nullable String objectionToInit() {
    if (replicas.all().stream().anyMatch(ReplicaView::damaged)) {
      return "this data folder is an old copy: put the newest one back or start the other nodes. If they are lost for good, salvage";
    }
    List<String> met =
        Stream.concat(Stream.of(book.self()), othersMet()).map(Member::peer).toList();
    List<String> strangers = seeds.stream().filter(seed -> !met.contains(seed)).toList();
    // The folder of an early release does not list the other node of its pair.
    return strangers.isEmpty()
            || Stream.concat(met.stream(), seeds.stream()).distinct().count()
                < ClusterKind.FEWEST_REPLICATED
        ? null
        : "this data folder has never met its seeds %s, so it may be an old copy: start those nodes or, if they never joined, take them out of the seeds"
            .formatted(String.join(", ", strangers));
  }

  /** What ranges wait for while {@link #awaitsInit}. */
  public String describeWait() {
    String objection = objectionToInit();
    return objection == null ? INIT : "the newest data, since " + objection;
  }

  /** Whether ranges here wait for the cluster's kind to be settled. */
  public boolean awaitsInit() {
    return mayBecomeSingle() && replicas.all().stream().anyMatch(this::waitsFor);
  }

  private Stream<Member> othersMet() {
    return Stream.concat(file.content().others().stream(), book.membersHeard().stream());
  }

  private boolean isSingle() {
    return file.content().kind() == ClusterKind.SINGLE;
  }

  /** The other node of a pair speaks to only one run of this one, so a copy cannot go on too. */
  private boolean isAccepted() {
    List<Long> heard = book.membersHeard().stream().map(Member::id).toList();
    return file.content().others().stream().allMatch(other -> heard.contains(other.id()));
  }

  private boolean isOnlyVoter(ReplicaView view) {
    return view.electors().equals(List.of(book.selfId()));
  }

  private boolean hasMovedOn(ReplicaView view) {
    RangeDescriptor known = routes.get(view.group());
    return known != null
        && known.generation() > view.generation()
        && !known.voters().equals(view.electors());
  }
}
