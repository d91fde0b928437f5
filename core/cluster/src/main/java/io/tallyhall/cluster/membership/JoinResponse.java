package io.tallyhall.cluster.membership;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * What lets a node into a cluster.
 *
 * @param founded the groups that it helps to found; empty for a node that joins later
 * @param contacts the directory's descriptor, and the members that the node must be able to reach
 * @param foundingRanges how many ranges the directory lists once the founding is complete
 * @param relays the nodes to call the directory through, until it names others
 */
public record JoinResponse(
    long cluster,
    int replicas,
    List<RangeDescriptor> founded,
    RangePage contacts,
    int foundingRanges,
    List<Member> relays) {

  /** Where every founder has every group, as with three, all get the same response. */
  boolean isAlsoFor(long founder) {
    return foundingRanges > 0
        && founded.size() == foundingRanges + 1
        && founded.stream().allMatch(group -> group.voters().contains(founder));
  }

  JoinResponse withContact(Member member) {
    UnaryOperator<List<Member>> replace =
        members -> members.stream().map(old -> old.id() == member.id() ? member : old).toList();
    RangePage page = new RangePage(contacts.ranges(), replace.apply(contacts.members()));
    return new JoinResponse(
        cluster, replicas, founded, page, foundingRanges, replace.apply(relays));
  }
}
