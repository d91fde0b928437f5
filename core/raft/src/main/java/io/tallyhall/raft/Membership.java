package io.tallyhall.raft;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * A group's nodes, each list ascending, as set by the entry {@code since}.
 *
 * @param swapping none, or the voter that is leaving and the one that replaces it. That is joint
 *     consensus: a quorum is a majority with either one of the two left out.
 * @param fullSize 0, or the five or more voters that the group had before a repair removed some
 */
public record Membership(
    LogId since, List<Long> voters, List<Long> learners, List<Long> swapping, int fullSize) {
  /** What an empty replica knows. */
  public static final Membership NONE = new Membership(LogId.NONE, List.of(), List.of());

  /** One step. A node becomes a voter only by way of being a learner. */
  public enum Change {
    ADD_LEARNER,
    PROMOTE,
    REMOVE
  }

  public Membership {
    voters = ascending(voters);
    learners = ascending(learners);
    swapping = ascending(swapping);
  }

  public Membership(LogId since, List<Long> voters, List<Long> learners, List<Long> swapping) {
    this(since, voters, learners, swapping, 0);
  }

  public Membership(LogId since, List<Long> voters, List<Long> learners) {
    this(since, voters, learners, List.of());
  }

  /** The membership of a new group. */
  public static Membership first(List<Long> voters) {
    return new Membership(LogId.FIRST, voters, List.of());
  }

  public boolean isVoter(long node) {
    return voters.contains(node);
  }

  public boolean contains(long node) {
    return isVoter(node) || learners.contains(node);
  }

  /** Voters, then learners. */
  public List<Long> nodes() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** The members that a child of a split starts with. A learner stays with the parent alone. */
  public Membership ofChild() {
    return new Membership(LogId.FIRST, voters, List.of(), swapping, fullSize);
  }

  public boolean isQuorum(LongPredicate nodes) {
    int all = 0;
    int staying = 0;
    for (int i = 0; i < voters.size(); i++) {
      if (nodes.test(voters.get(i))) {
        all++;
        staying += swapping.contains(voters.get(i)) ? 0 : 1;
      }
    }
    return 2 * all > voters.size() || (!swapping.isEmpty() && 2 * staying >= voters.size());
  }

  /** Whether these can vouch for a time. A minority of the full group never can. */
  public boolean areWitnesses(LongPredicate nodes) {
    return isQuorum(nodes)
        && (fullSize == 0
            || voters.stream().filter(nodes::test).count()
                >= Math.min(voters.size(), fullSize / 2 + 1));
  }

  /** This membership as the successor of that one, whose size it remembers while it is smaller. */
  Membership following(Membership last) {
    // An even number has a voter that is only passing through. Of three, any quorum is two.
    int full = Math.max(last.fullSize, (last.voters.size() - 1) | 1);
    return new Membership(
        since, voters, learners, swapping, full > Math.max(3, voters.size()) ? full : 0);
  }

  /** Promotes {@code learner} to take the place of {@code voter}, among an odd number of voters. */
  Membership afterSwap(long learner, long voter, LogId entry) {
    Membership promoted = after(Change.PROMOTE, learner, entry);
    return new Membership(entry, promoted.voters, promoted.learners, List.of(learner, voter));
  }

  Membership after(Change change, long node, LogId entry) {
    boolean changesVoters = change == Change.PROMOTE || isVoter(node);
    if (changesVoters && !swapping.isEmpty() && !swapping.contains(node)) {
      // The new quorums might not overlap the joint ones, so this step only ends the swap.
      return new Membership(entry, voters, learners);
    }
    List<Long> newVoters = new ArrayList<>(voters);
    List<Long> newLearners = new ArrayList<>(learners);
    newVoters.removeIf(voter -> voter == node);
    newLearners.removeIf(learner -> learner == node);
    switch (change) {
      case ADD_LEARNER -> newLearners.add(node);
      case PROMOTE -> newVoters.add(node);
      case REMOVE -> {}
    }
    return new Membership(entry, newVoters, newLearners, changesVoters ? List.of() : swapping);
  }

  /** Keeps a list that is in order, so a split's children share one that stays in the cache. */
  private static List<Long> ascending(List<Long> nodes) {
    List<Long> sorted = nodes.stream().sorted().toList();
    return List.copyOf(sorted.equals(nodes) ? nodes : sorted);
  }

  /**
   * Identities are positive, so a negative one marks a voter that is being swapped, and among the
   * learners stands for the full size.
   */
  public void write(ByteWriter out) {
    since.write(out);
    out.list(voters, (node, to) -> to.fixed64(swapping.contains(node) ? -node : node));
    Stream<Long> size = fullSize == 0 ? Stream.empty() : Stream.of((long) -fullSize);
    out.list(Stream.concat(learners.stream(), size).toList(), (node, to) -> to.fixed64(node));
  }

  public static Membership read(ByteReader in) {
    LogId since = LogId.read(in);
    List<Long> marked = in.list(ByteReader::fixed64);
    List<Long> rest = in.list(ByteReader::fixed64);
    return new Membership(
        since,
        marked.stream().map(Math::abs).toList(),
        rest.stream().filter(node -> node >= 0).toList(),
        marked.stream().filter(node -> node < 0).map(Math::abs).toList(),
        fullSizeAmong(rest));
  }

  private static int fullSizeAmong(List<Long> learners) {
    long marked = learners.stream().reduce(0L, Math::min);
    if (marked < -Integer.MAX_VALUE) {
      throw new MalformedException("a membership has the full size " + -marked);
    }
    return (int) -marked;
  }
}
