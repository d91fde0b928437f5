package io.tallyhall.cluster.identity;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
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
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node may take its identity's place unaided. The other process may be running behind
 * a partition or a firewall, so each of its groups, and the directory, needs a majority on this
 * side, of voters that are not moving themselves.
 */
final class StayingVoters {
  /** A node of release 0.6.0 sends no {@code bounds}. */
  private record Voters(long group, long generation, List<Long> nodes, @Nullable Bounds bounds) {}

  private record Witness(Member member, boolean hasTakenTheClaim, long millis) {}

  private record Listed(List<Voters> groups) {}

  /** Answers with those of the groups that it has, or has merged, at a later generation. */
  private static final RpcMethod<Listed, Listed> LATER_VOTERS =
      new RpcMethod<>("later-voters", Listed.class, Listed.class);

  private static final int MAX_GROUPS_ASKED = 256;

  /** Less than the other must be unheard for, or a witness that is cut off with it would count. */
  private static final long FRESH_MILLIS = 2_000;

  private final RpcEndpoint rpc;
  private final Timers timers;
  private final AddressBook book;
  private final RollCall rollCall;
  private final LocalReplicas replicas;
  private final NodeFile file;
  private final Map<Long, Witness> witnesses = new HashMap<>();
  private final Map<Long, List<List<Long>>> ownGroupsByWitness = new HashMap<>();

  /** Where the witnesses have this node's fellow voters. The book takes no move on hearsay. */
  private final Map<Long, Member> reported = new HashMap<>();

  /** For the groups that have changed since this disk last ran. */
  private final Map<Long, Voters> laterVoters = new HashMap<>();

  StayingVoters(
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

  /** The other voters, where they were last known. */
  Stream<Member> members() {
    return fellows().flatMap(this::find);
  }

  /** This node's disk may be older than some of its groups, and than its fellow voters' moves. */
  void hear(String address, RollCall.Answer answer) {
    long id = answer.self().id();
    boolean hasTakenTheClaim =
        answer.known().stream().anyMatch(known -> known.place() == book.self().place());
    if (answer.isFromASettledMember()) {
      witnesses.put(id, new Witness(answer.self(), hasTakenTheClaim, timers.nowMillis()));
    }
    ownGroupsByWitness.put(id, answer.askersGroups());
    askForLaterVoters(address, answer);
    rollCall.ask(
        address,
        fellows().toList(),
        null,
        told -> told.known().forEach(one -> reported.merge(one.id(), one, StayingVoters::later)));
  }

  void forgetAnswers() {
    witnesses.clear();
  }

  boolean anyAnswers() {
    return witnesses.keySet().stream().anyMatch(this::answers);
  }

  boolean haveAnswered() {
    return groups().allMatch(voters -> hasMajority(voters, this::answers));
  }

  boolean anyHasTakenTheClaim() {
    return witnesses.keySet().stream().anyMatch(this::hasTakenTheClaim);
  }

  boolean haveTakenTheClaim() {
    return groups().allMatch(voters -> hasMajority(voters, this::hasTakenTheClaim));
  }

  /**
   * A replica that is changing lanes here has two votes, which move together. Half of the votes
   * then leave the other process no majority, and more may not exist.
   */
  private boolean hasMajority(List<Long> voters, LongPredicate counts) {
    boolean changesLanes =
        voters.contains(book.selfId())
            && book.members(voters).stream().anyMatch(book.self()::isSiblingOf);
    return 2 * voters.stream().filter(counts::test).count() + (changesLanes ? 1 : 0)
        > voters.size();
  }

  /** A folder that a move has left behind may not know it yet. */
  private boolean answers(long voter) {
    Witness witness = witnesses.get(voter);
    return witness != null
        && timers.nowMillis() - witness.millis() < FRESH_MILLIS
        && find(voter).noneMatch(known -> known.supersedes(witness.member()));
  }

  private boolean hasTakenTheClaim(long voter) {
    return answers(voter) && requireNonNull(witnesses.get(voter)).hasTakenTheClaim();
  }

  private void askForLaterVoters(String address, RollCall.Answer witness) {
    List<Voters> lacking =
        ownGroups()
            .filter(
                group ->
                    witness.isFromASettledMember() || group.nodes().contains(witness.self().id()))
            .filter(group -> !hasMajority(group.nodes(), this::answers))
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
      view = view == null ? absorberOf(group) : view;
      if (view != null && view.generation() > group.generation() && !view.voters().isEmpty()) {
        later.add(new Voters(group.group(), view.generation(), view.voters(), group.bounds()));
      }
    }
    return new Listed(later);
  }

  /** A range keeps its first position for life, so a later one that has it has absorbed it. */
  private @Nullable ReplicaView absorberOf(Voters range) {
    Bounds had = range.bounds();
    if (had == null || range.group() == Groups.DIRECTORY) {
      return null;
    }
    return replicas.all().stream()
        .filter(view -> view.group() != Groups.DIRECTORY && view.generation() > range.generation())
        .filter(view -> view.bounds() != null && view.bounds().contains(had.first()))
        .findAny()
        .orElse(null);
  }

  private Voters latest(Voters group) {
    Voters later = laterVoters.get(group.group());
    return later != null && later.generation() > group.generation() ? later : group;
  }

  private static Voters votersOf(ReplicaView view) {
    return new Voters(view.group(), view.generation(), view.voters(), view.bounds());
  }

  private Stream<Member> find(long id) {
    return Stream.concat(Stream.ofNullable(book.member(id)), Stream.ofNullable(reported.get(id)))
        .reduce(StayingVoters::later)
        .stream();
  }

  private static Member later(Member known, Member other) {
    return other.place() > known.place() ? other : known;
  }

  private Stream<Long> fellows() {
    return groups().flatMap(List::stream).distinct().filter(id -> id != book.selfId());
  }

  /** The voters of each group that must have a majority. */
  private Stream<List<Long>> groups() {
    Stream<List<Long>> newer = ownGroupsByWitness.values().stream().flatMap(List::stream);
    return Stream.concat(ownGroups().map(Voters::nodes), newer).distinct();
  }

  /** The directory, and the groups here in which this node votes. */
  private Stream<Voters> ownGroups() {
    long node = book.selfId();
    JoinResponse admission = requireNonNull(file.content().admission());
    Stream<Voters> directory =
        admission.contacts().ranges().stream()
            .map(
                range ->
                    new Voters(range.group(), range.generation(), range.voters(), range.bounds()));
    Stream<Voters> held =
        replicas.all().stream()
            .filter(view -> view.voters().contains(node))
            .map(StayingVoters::votersOf);
    return Stream.concat(directory, held)
        .map(this::latest)
        .filter(group -> group.group() == Groups.DIRECTORY || group.nodes().contains(node));
  }
}
