package io.tallyhall.cluster.routes;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where one range was at some moment. Its first position never changes. */
public record RangeDescriptor(
    long group,
    Bounds bounds,
    long generation,
    long term,
    long leader,
    List<Long> voters,
    List<Long> learners) {

  /** Null for a replica that is still empty. */
  public static @Nullable RangeDescriptor of(ReplicaView view) {
    Bounds bounds = view.bounds();
    return bounds == null
        ? null
        : new RangeDescriptor(
            view.group(),
            bounds,
            view.generation(),
            view.term(),
            view.leader(),
            view.voters(),
            view.learners());
  }

  public boolean isNewerThan(@Nullable RangeDescriptor other) {
    if (other == null) {
      return true;
    }
    if (generation != other.generation) {
      return generation > other.generation;
    }
    return term != other.term
        ? term > other.term
        : leader != Peers.NOBODY && other.leader == Peers.NOBODY;
  }

  /**
   * Whether this shows that a merge has ended the other range, since it has that one's first
   * position.
   */
  public boolean supersedes(RangeDescriptor other) {
    return group != other.group
        && group != Groups.DIRECTORY
        && other.group != Groups.DIRECTORY
        && generation > other.generation
        && bounds.contains(other.bounds.first());
  }

  /** Voters, then learners. */
  public List<Long> nodes() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** The leader if it seems to answer; otherwise any voter, which may know better. */
  public long contact(AddressBook book, RandomGenerator random) {
    return contactAmong(voters, book, random);
  }

  /** The same, but never this node, which an old descriptor may still name. May be nobody. */
  public long contactElsewhere(AddressBook book, RandomGenerator random) {
    List<Long> others = voters.stream().filter(voter -> voter != book.selfId()).toList();
    return others.isEmpty() ? Peers.NOBODY : contactAmong(others, book, random);
  }

  private long contactAmong(List<Long> nodes, AddressBook book, RandomGenerator random) {
    if (nodes.contains(leader) && book.isReachable(leader)) {
      return leader;
    }
    List<Long> reachable = nodes.stream().filter(book::isReachable).toList();
    List<Long> choices = reachable.isEmpty() ? nodes : reachable;
    return choices.get(random.nextInt(choices.size()));
  }
}
