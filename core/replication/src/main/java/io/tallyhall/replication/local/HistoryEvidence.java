package io.tallyhall.replication.local;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.replication.local.HistoryMessage.Answer;
import io.tallyhall.replication.local.HistoryMessage.Claim;
import io.tallyhall.replication.local.HistoryMessage.Question;
import io.tallyhall.replication.local.HistoryMessage.Signed;
import io.tallyhall.replication.state.GroupConfig;
import io.tallyhall.replication.state.RangeSignature;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** What a node's replicas show of the claims in one question of a {@link HistoryCheck}. */
final class HistoryEvidence {
  private final List<Claim> refuted = new ArrayList<>();
  private final Set<Claim> earlier = new LinkedHashSet<>();
  private final Set<Long> confirmed = new LinkedHashSet<>();
  private final Set<Long> endedOtherwise = new LinkedHashSet<>();

  private HistoryEvidence() {}

  static Question question(ReplicaRegistry replicas, long number, boolean accuses) {
    List<Claim> claims = new ArrayList<>();
    List<Signed> signed = new ArrayList<>();
    for (LocalReplica replica : replicas.all()) {
      replica.raft().marks().forEach(mark -> claims.add(new Claim(replica.group(), mark)));
      RangeSignature last = replica.lastSignature();
      if (last != null) {
        signed.add(new Signed(replica.group(), last));
      }
    }
    return new Question(replicas.peerNodes().ownRun(), number, accuses, claims, signed);
  }

  static Answer answer(ReplicaRegistry replicas, Question question, List<Long> lanes) {
    var found = new HistoryEvidence();
    for (Claim claim : question.claims()) {
      LocalReplica replica = replicas.get(claim.group());
      if (replica != null && replica.state() != null) {
        found.compare(claim, replica);
      }
    }
    NavigableMap<Position, List<Signed>> byFirst = new TreeMap<>();
    for (Signed signed : question.signed()) {
      byFirst.computeIfAbsent(signed.last().first(), _ -> new ArrayList<>()).add(signed);
    }
    for (LocalReplica owner : replicas.all()) {
      Bounds bounds = owner.positions();
      if (bounds != null) {
        byFirst.subMap(bounds.first(), true, bounds.last(), true).values().stream()
            .flatMap(List::stream)
            .filter(signed -> signed.group() != owner.group())
            .forEach(signed -> found.compare(signed, requireNonNull(owner.state()).config()));
      }
    }
    return new Answer(
        question.askerRun(),
        question.number(),
        replicas.peerNodes().ownRun(),
        found.refuted,
        List.copyOf(found.earlier),
        List.copyOf(found.confirmed),
        List.copyOf(found.endedOtherwise),
        lanes);
  }

  private void compare(Claim claim, LocalReplica replica) {
    if (replica.raft().refutes(claim.mark())) {
      refuted.add(claim);
    } else if (replica.raft().committed() < claim.mark().entry().index()) {
      earlier.add(new Claim(claim.group(), replica.raft().marks().getFirst()));
    } else {
      confirmed.add(claim.group());
    }
  }

  private void compare(Signed signed, GroupConfig owner) {
    if (owner.supersedes(signed.last())) {
      (owner.refutes(signed.last()) ? endedOtherwise : confirmed).add(signed.group());
    }
  }
}
