package io.tallyhall.cluster.identity;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.membership.JoinResponse;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * When a node may be replaced unaided. It may be running behind a partition or a firewall, so each
 * of its groups, and the directory, needs a majority on this side, of voters that are not moving
 * themselves.
 */
final class SettledVoters {
  private record Voters(long group, long generation, List<Long> nodes) {}

  private record Listed(List<Voters> groups) {}

  /** Answers with those of the groups that it has at a later generation. */
  private static final RpcMethod<Listed, Listed> LATER_VOTERS =
      new RpcMethod<>("later-voters", Listed.class, Listed.class);

  private static final int MAX_GROUPS_ASKED = 256;

  private final RpcEndpoint rpc;
  private final Timers timers;
  private final AddressBook book;
  private final RollCall rollCall;
  private final LocalReplicas replicas;
  private final NodeFile file;
  private final Map<Long, Long> answeredMillis = new HashMap<>();
  private final Map<Long, List<List<Long>>> ownGroupsByWitness = new HashMap<>();

  /** Where the witnesses have this node's fellow voters. The book takes no move on hearsay. */
  private final Map<Long, Member> reported = new HashMap<>();

  /** For the groups that have changed since this disk last ran. */
  private final Map<Long, Voters> laterVoters = new HashMap<>();

  SettledVoters(
      Timers timers,
      AddressBook book,
      RpcEndpoint rpc,
      RollCall rollCall,
      LocalReplicas replicas,
      NodeFile file) {
    this.rpc = rpc;
    this.timers = timers;
    this.book = book;
    this.rollCall = rollCall;
    this.replicas = replicas;
    this.file = file;
    rpc.serveGuests(LATER_VOTERS, (_, asked, reply) -> reply.accept(laterThan(asked)));
  }

  /** The voters of each group here in which that node votes. */
  List<List<Long>> groupsOf(long node) {
    return replicas.all().stream()
        .map(ReplicaView::voters)
        .filter(voters -> voters.contains(node))
        .distinct()
        .toList();
  }

  /** This node's disk may be older than some of its groups, and than its fellow voters' moves. */
  void learnFrom(String address, RollCall.Answer witness) {
    ownGroupsByWitness.put(witness.self().id(), witness.askersGroups());
    List<Long> missing = othersBeside(book.selfId()).filter(id -> !isHere(id)).toList();
    if (!missing.isEmpty()) {
      askForLaterVoters(address, witness.self().id());
      rollCall.ask(
          address,
          missing,
          null,
          answer ->
              answer.known().forEach(one -> reported.merge(one.id(), one, SettledVoters::later)),
          () -> {});
    }
  }

  /** Calls the voters that {@link #outvote} counts. */
  void ask(long silent) {
    answeredMillis
        .values()
        .removeIf(answered -> timers.nowMillis() - answered >= RollCall.TIMEOUT_MILLIS);
    for (Member voter : othersBeside(silent).flatMap(this::find).toList()) {
      rollCall.ask(
          voter.peer(),
          List.of(),
          null,
          answer -> {
            if (answer.self().id() == voter.id() && answer.isFromASettledMember()) {
              answeredMillis.put(voter.id(), timers.nowMillis());
            }
          },
          () -> answeredMillis.put(voter.id(), timers.nowMillis()));
    }
  }

  /** By the recent answers to {@link #ask}. */
  boolean outvote(long silent) {
    return votersBeside(silent).allMatch(voters -> hasMajority(voters, silent));
  }

  private boolean hasMajority(List<Long> voters, long silent) {
    return 2 * voters.stream().filter(id -> id != silent && isHere(id)).count() > voters.size();
  }

  private void askForLaterVoters(String address, long witness) {
    List<Voters> lacking =
        groupsBeside(book.selfId())
            .filter(group -> group.nodes().contains(witness))
            .filter(group -> !hasMajority(group.nodes(), book.selfId()))
            .limit(MAX_GROUPS_ASKED)
            .toList();
    if (!lacking.isEmpty()) {
      rpc.callAddress(
          address,
          LATER_VOTERS,
          new Listed(lacking),
          RollCall.TIMEOUT_MILLIS,
          later -> {
            if (later != null) {
              later.groups().forEach(group -> laterVoters.put(group.group(), latest(group)));
            }
          });
    }
  }

  private Listed laterThan(Listed asked) {
    List<Voters> later = new ArrayList<>();
    for (Voters group : asked.groups()) {
      ReplicaView view = replicas.view(group.group());
      if (view != null && view.generation() > group.generation() && !view.voters().isEmpty()) {
        later.add(votersOf(view));
      }
    }
    return new Listed(later);
  }

  private Voters latest(Voters group) {
    Voters later = laterVoters.get(group.group());
    return later != null && later.generation() > group.generation() ? later : group;
  }

  private static Voters votersOf(ReplicaView view) {
    return new Voters(view.group(), view.generation(), view.voters());
  }

  private Stream<Member> find(long id) {
    return Stream.concat(Stream.ofNullable(book.member(id)), Stream.ofNullable(reported.get(id)))
        .reduce(SettledVoters::later)
        .stream();
  }

  private static Member later(Member known, Member other) {
    return other.revision() > known.revision() ? other : known;
  }

  private Stream<Long> othersBeside(long node) {
    return votersBeside(node)
        .flatMap(List::stream)
        .distinct()
        .filter(id -> id != node && id != book.selfId());
  }

  private boolean isHere(long voter) {
    if (voter == book.selfId()) {
      return file.content().holdsItsPlace();
    }
    Long answered = answeredMillis.get(voter);
    return answered != null && timers.nowMillis() - answered < RollCall.TIMEOUT_MILLIS;
  }

  private Stream<List<Long>> votersBeside(long node) {
    Stream<List<Long>> newer =
        node == book.selfId()
            ? ownGroupsByWitness.values().stream().flatMap(List::stream)
            : Stream.empty();
    return Stream.concat(groupsBeside(node).map(Voters::nodes), newer).distinct();
  }

  /** The directory, and the groups here in which that node votes. */
  private Stream<Voters> groupsBeside(long node) {
    JoinResponse admission = requireNonNull(file.content().admission());
    Stream<Voters> directory =
        admission.contacts().ranges().stream()
            .map(range -> new Voters(range.group(), range.generation(), range.voters()));
    Stream<Voters> held =
        replicas.all().stream()
            .filter(view -> view.voters().contains(node))
            .map(SettledVoters::votersOf);
    return Stream.concat(directory, held)
        .map(this::latest)
        .filter(group -> group.group() == Groups.DIRECTORY || group.nodes().contains(node));
  }
}
