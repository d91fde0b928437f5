package io.tallyhall.raft;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A group's nodes, each list ascending, as set by the entry {@code since}. */
public record Membership(LogId since, List<Long> voters, List<Long> learners) {
  /** What an empty replica knows. */
  public static final Membership NONE = new Membership(LogId.NONE, List.of(), List.of());

  /** One step. A node becomes a voter only by way of being a learner. */
  public enum Change {
    ADD_LEARNER,
    PROMOTE,
    REMOVE
  }

  public Membership {
    voters = voters.stream().sorted().toList();
    learners = learners.stream().sorted().toList();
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

  int majority() {
    return voters.size() / 2 + 1;
  }

  Membership after(Change change, long node, LogId entry) {
    List<Long> newVoters = new ArrayList<>(voters);
    List<Long> newLearners = new ArrayList<>(learners);
    newVoters.removeIf(voter -> voter == node);
    newLearners.removeIf(learner -> learner == node);
    switch (change) {
      case ADD_LEARNER -> newLearners.add(node);
      case PROMOTE -> newVoters.add(node);
      case REMOVE -> {}
    }
    return new Membership(entry, newVoters, newLearners);
  }

  public void write(ByteWriter out) {
    since.write(out);
    out.list(voters, (node, to) -> to.fixed64(node));
    out.list(learners, (node, to) -> to.fixed64(node));
  }

  public static Membership read(ByteReader in) {
    return new Membership(
        LogId.read(in), in.list(ByteReader::fixed64), in.list(ByteReader::fixed64));
  }
}
