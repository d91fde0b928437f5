package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.List;

/** Where a replica may go among the lanes of the nodes. These rules bend for no repair or drain. */
final class LaneRules {
  private LaneRules() {}

  /**
   * A node has one vote in a group. Two of its lanes share it only while one replaces the other in
   * joint consensus, which takes an odd number of voters. The directory keeps to first lanes, whose
   * addresses are the ones that seeds name.
   */
  static boolean mayJoin(Member to, long leaving, ReplicaView view, AddressBook book) {
    if (view.group() == Groups.DIRECTORY) {
      return to.lane() == 0;
    }
    return book.members(view.voters()).stream()
        .filter(to::isSiblingOf)
        .allMatch(sibling -> sibling.id() == leaving && view.voters().size() % 2 == 1);
  }

  /** The voters that share a node. One of them must go before any other voter does. */
  static List<Long> twins(ReplicaView view, AddressBook book) {
    List<Member> voters = book.members(view.voters());
    return voters.stream()
        .filter(voter -> voters.stream().anyMatch(voter::isSiblingOf))
        .map(Member::id)
        .toList();
  }
}
