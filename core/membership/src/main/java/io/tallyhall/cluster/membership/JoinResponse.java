package io.tallyhall.cluster.membership;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What lets a node into a cluster.
 *
 * @param kind null if an earlier release founded the cluster, until its kind is settled
 * @param founded the groups that it helps to found; empty for a node that joins later. The first
 *     lane of a single cluster has those of all its lanes.
 * @param contacts the directory's descriptor, and the members that the node must be able to reach
 * @param foundingRanges how many ranges the directory lists once the founding is complete
 * @param relays the nodes to call the directory through, until it names others
 * @param adoptions the name of each {@link Adoption} that has led to this cluster
 * @param purpose null if an earlier release founded the cluster
 */
public record JoinResponse(
    long cluster,
    @Nullable ClusterKind kind,
    int replicas,
    List<RangeDescriptor> founded,
    RangePage contacts,
    int foundingRanges,
    List<Member> relays,
    List<String> adoptions,
    @Nullable Purpose purpose) {

  JoinResponse withKind(ClusterKind settled) {
    return new JoinResponse(
        cluster, settled, replicas, founded, contacts, foundingRanges, relays, adoptions, purpose);
  }

  JoinResponse withoutFounded() {
    return new JoinResponse(
        cluster, kind, replicas, List.of(), contacts, 0, relays, adoptions, purpose);
  }

  JoinResponse adoptedAs(long id, List<String> names) {
    return new JoinResponse(
        id, kind, replicas, founded, contacts, foundingRanges, relays, names, purpose);
  }

  JoinResponse withContact(Member member) {
    UnaryOperator<List<Member>> replace =
        members -> members.stream().map(old -> old.id() == member.id() ? member : old).toList();
    RangePage page = new RangePage(contacts.ranges(), replace.apply(contacts.members()));
    return new JoinResponse(
        cluster,
        kind,
        replicas,
        founded,
        page,
        foundingRanges,
        replace.apply(relays),
        adoptions,
        purpose);
  }
}
