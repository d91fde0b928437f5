package io.tallyhall.cluster.identity;

import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryService;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Timers;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The restart rule for a group's only voter, which has no member to ask whether its disk is old. It
 * asks witnesses whether the group has gained voters since: the nodes that the disk remembers, and
 * the seeds that are new to it. Any one of them may have been down at the time, so all must answer.
 * A node without witnesses admits nobody. Its settings may be as old as its disk, though, so it
 * first listens, and takes any member that calls for a witness. The directory's nodes keep calling
 * each address at which a node was once alone, whatever has become of that node.
 */
public final class SoleReplicaCheck {
  private record Question(Member asker) {}

  /**
   * @param held the groups that it has a replica of, and the directory; null from an empty node
   * @param hasAskerElsewhere another run counts for the asker there, or the witness is not in the
   *     cluster now
   * @param askerRunsAt that run's address; null from a node of 0.4.0
   */
  private record Testimony(
      long witness,
      @Nullable RangePage held,
      boolean hasAskerElsewhere,
      @Nullable String askerRunsAt) {}

  /** To an address at which a node may once have been alone: what the directory is now. */
  private record Growth(RangeDescriptor directory) {}

  private static final Logger LOG = LoggerFactory.getLogger(SoleReplicaCheck.class);
  private static final RpcMethod<Question, Testimony> TESTIFY =
      new RpcMethod<>("testify", Question.class, Testimony.class);
  private static final RpcMethod<Growth, RpcMethod.Nothing> TELL_OF_GROWTH =
      new RpcMethod<>("growth", Growth.class, RpcMethod.Nothing.class);
  private static final long ROUND_MILLIS = 250;

  /** Members call a peer that is down several times a second. */
  private static final int LISTENING_ROUNDS = 8;

  private static final int ROUNDS_PER_WARNING = 40;

  private final Timers timers;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final LocalReplicas replicas;
  private final RouteCache routes;
  private final DirectoryClient directory;
  private final NodeFile file;
  private final BooleanSupplier isMember;

  /** Without this node's address, and the other names for it that have been found. */
  private final Set<String> seeds;

  private final Set<String> callers = new TreeSet<>();
  private final Set<String> answered = new HashSet<>();

  /** Witnesses that run, but whose answer does not count yet. */
  private final Set<String> objecting = new HashSet<>();

  private final Set<Long> confirmed = new HashSet<>();
  private Supplier<Stream<String>> onceAlone = Stream::empty;
  private LongPredicate isLeaving = _ -> false;

  /** The directory's replica here as this run found it, with no witness, until it grows here. */
  private @Nullable ReplicaView startedAlone;

  private @Nullable String replacedAt;
  private boolean outgrown;
  private boolean wentOnItsOwn;
  private int rounds;
  private int roundsToListen;

  public SoleReplicaCheck(
      Timers timers,
      AddressBook book,
      RpcEndpoint rpc,
      LocalReplicas replicas,
      RouteCache routes,
      DirectoryClient directory,
      NodeFile file,
      List<String> seeds,
      BooleanSupplier isMember) {
    this.timers = timers;
    this.book = book;
    this.rpc = rpc;
    this.replicas = replicas;
    this.routes = routes;
    this.directory = directory;
    this.file = file;
    this.isMember = isMember;
    this.roundsToListen = file.isNewIdentity() ? 0 : LISTENING_ROUNDS;
    this.seeds = new TreeSet<>(seeds);
    this.seeds.remove(book.self().peer());
    rpc.serveGuests(TESTIFY, (_, question, reply) -> reply.accept(testify(question.asker())));
    rpc.serveGuests(
        TELL_OF_GROWTH,
        (_, growth, reply) -> {
          hear(growth);
          reply.accept(RpcMethod.NOTHING);
        });
  }

  public void start(DirectoryService listing) {
    onceAlone = () -> whereNodesWereAlone(listing);
    isLeaving = listing::isLeaving;
    startedAlone =
        soleReplicas()
            .filter(view -> view.group() == Groups.DIRECTORY && !hasWitnesses())
            .findAny()
            .orElse(null);
    timers.after(0, this::round);
  }

  public void changed(ReplicaView view) {
    if (view.group() == Groups.DIRECTORY && view.serving() && !view.learners().isEmpty()) {
      startedAlone = null;
    }
  }

  /** Whether this node's replica may end its recovery as the group's only voter. */
  public boolean confirms(long group) {
    return isMember.getAsBoolean() && (isOnItsOwn() || confirmed.contains(group));
  }

  /** Whether a copy of this folder as it is now could find out that the cluster has grown. */
  public boolean mayAdmitNodes() {
    return !isAlone() || (hasHeardASeed() && seeds.equals(knownSeeds()));
  }

  public boolean waitsFor(ReplicaView view) {
    return isSole(view) && view.waitsFor() == ReplicaView.Wait.PEERS && !confirms(view.group());
  }

  /** An operator states that the silent witnesses are lost for good. */
  public VouchOutcome vouch(long group) {
    if (outgrown || !isMember.getAsBoolean()) {
      return VouchOutcome.NEWER_MEMBERS;
    } else if (replacedAt != null || unheard().stream().anyMatch(objecting::contains)) {
      return VouchOutcome.PEER_ANSWERS;
    }
    confirmed.add(group);
    return VouchOutcome.ACCEPTED;
  }

  private boolean isOnItsOwn() {
    return !hasWitnesses() && roundsToListen == 0 && callers.isEmpty() && !outgrown;
  }

  private boolean hasWitnesses() {
    return !seeds.isEmpty() || !file.content().others().isEmpty();
  }

  private boolean isAlone() {
    return file.content().others().isEmpty() && soleReplicas().findAny().isPresent();
  }

  private boolean hasHeardASeed() {
    return seeds.stream().anyMatch(answered::contains);
  }

  private @Nullable Set<String> knownSeeds() {
    List<String> known = file.content().knownSeeds();
    return known == null ? null : Set.copyOf(known);
  }

  private void round() {
    if (roundsToListen > 0) {
      roundsToListen--;
      if (!hasWitnesses()) {
        book.membersHeard().stream()
            .filter(caller -> !isLeaving.test(caller.id()))
            .forEach(caller -> callers.add(caller.peer()));
      }
    }
    wentOnItsOwn |= isOnItsOwn();
    onceAlone.get().forEach(this::tellOfGrowth);
    List<ReplicaView> waiting = soleReplicas().filter(this::waitsFor).toList();
    if (isMember.getAsBoolean() && (!waiting.isEmpty() || !mayAdmitNodes())) {
      unheard().forEach(this::ask);
      if (unheard().isEmpty() && !outgrown && (hasWitnesses() || roundsToListen == 0)) {
        waiting.forEach(this::askDirectory);
      }
    }
    if (!waiting.isEmpty() && ++rounds % ROUNDS_PER_WARNING == 0 && isMember.getAsBoolean()) {
      LOG.warn("This node has the only replica of {} ranges, and {}", waiting.size(), whyItWaits());
    }
    // An empty list says that the disk has always been alone, so it never replaces another.
    boolean hasNewSeeds =
        seeds.isEmpty() ? !hasWitnesses() && knownSeeds() == null : !seeds.equals(knownSeeds());
    if (hasNewSeeds
        && waiting.isEmpty()
        && !outgrown
        && (!isAlone() || seeds.isEmpty() || hasHeardASeed())) {
      file.saveKnownSeeds(List.copyOf(seeds));
    }
    // Any node may become an only voter later.
    timers.after(ROUND_MILLIS, this::round);
  }

  /** Release 0.4.0 kept no address of a node that left, but the seeds may still name it. */
  private Stream<String> whereNodesWereAlone(DirectoryService listing) {
    return Stream.concat(
            listing.onceAlone().stream().map(Member::peer),
            listing.hasUnknownFormerMembers() ? seeds.stream() : Stream.empty())
        .filter(address -> !address.equals(book.self().peer()))
        .distinct();
  }

  private void tellOfGrowth(String address) {
    RangeDescriptor now = routes.get(Groups.DIRECTORY);
    if (now != null && isMember.getAsBoolean()) {
      rpc.callAddress(address, TELL_OF_GROWTH, new Growth(now), RollCall.TIMEOUT_MILLIS, _ -> {});
    }
  }

  /** One that has led in the meantime must end: only a restart asks what it has missed. */
  private void hear(Growth growth) {
    if (startedAlone == null || !outgrows(growth.directory(), startedAlone)) {
      return;
    }
    if (wentOnItsOwn) {
      throw new DisplacedException("it is from before the cluster grew");
    }
    outgrown = true;
  }

  private String whyItWaits() {
    if (outgrown) {
      return "its disk is from before the cluster grew";
    }
    return replacedAt != null
        ? "has been replaced by the node at " + replacedAt
        : "waits to hear from %s that its disk is not an old copy".formatted(unheard());
  }

  /**
   * Settings are kept apart from data, so a seed may have been added after this disk was copied.
   */
  private List<String> unheard() {
    List<Long> ids = file.content().others().stream().map(Member::id).toList();
    Set<String> known = new HashSet<>();
    if (!ids.isEmpty()) {
      known.addAll(Objects.requireNonNullElse(knownSeeds(), seeds));
      known.addAll(file.content().formerAddresses());
    }
    return Stream.of(
            book.members(ids).stream().map(Member::peer),
            seeds.stream().filter(seed -> !known.contains(seed)),
            callers.stream())
        .flatMap(addresses -> addresses)
        .filter(address -> !answered.contains(address))
        .distinct()
        .toList();
  }

  private void ask(String address) {
    long deadline = timers.nowMillis() + RollCall.TIMEOUT_MILLIS;
    rpc.callAddress(
        address,
        TESTIFY,
        new Question(book.self()),
        RollCall.TIMEOUT_MILLIS,
        testimony -> {
          if (testimony != null) {
            hear(address, testimony);
          } else if (timers.nowMillis() < deadline) {
            // Release 0.3.0 declines.
            answered.add(address);
          } else {
            objecting.remove(address);
          }
        });
  }

  private void hear(String address, Testimony testimony) {
    RangePage held = testimony.held();
    if (testimony.witness() == book.selfId()) {
      seeds.remove(address);
    } else if (testimony.hasAskerElsewhere()) {
      objecting.add(address);
      // The witness has yet to accept a node that is moving.
      if (testimony.askerRunsAt() != null && !file.content().hasMoved()) {
        replacedAt = testimony.askerRunsAt();
      }
    } else {
      answered.add(address);
      if (held != null) {
        // A lone node notes its seeds before it admits anybody, so a later run admitted this one.
        outgrown |= isAlone() && Set.of().equals(knownSeeds());
        compareWith(held);
      }
    }
  }

  /** A large cluster's witness may have none of this node's ranges. */
  private void askDirectory(ReplicaView view) {
    if (view.group() == Groups.DIRECTORY) {
      confirmed.add(view.group());
      return;
    }
    directory.call(
        DirectoryProtocol.FIND_GROUP,
        new DirectoryProtocol.Group(view.group()),
        page -> {
          if (page != null) {
            compareWith(page);
            if (!outgrown) {
              confirmed.add(view.group());
            }
          }
        });
  }

  private void compareWith(RangePage page) {
    outgrown |=
        soleReplicas()
            .filter(view -> view.waitsFor() == ReplicaView.Wait.PEERS)
            .anyMatch(view -> page.ranges().stream().anyMatch(range -> outgrows(range, view)));
    routes.learn(page);
  }

  private boolean outgrows(RangeDescriptor range, ReplicaView view) {
    boolean related =
        (range.group() == Groups.DIRECTORY || view.group() == Groups.DIRECTORY)
            ? range.group() == view.group()
            : view.bounds() != null && view.bounds().contains(range.bounds().first());
    return related
        && range.generation() > view.generation()
        && !range.voters().equals(view.electors());
  }

  private Testimony testify(Member asker) {
    if (file.content().admission() == null) {
      return new Testimony(book.selfId(), null, false, null);
    }
    Member known = book.member(asker.id());
    String elsewhere = known == null || known.peer().equals(asker.peer()) ? null : known.peer();
    List<RangeDescriptor> held =
        Stream.concat(
                Stream.of(routes.get(Groups.DIRECTORY)),
                replicas.all().stream().map(RangeDescriptor::of))
            .filter(Objects::nonNull)
            .toList();
    return new Testimony(
        book.selfId(), routes.page(held), !isMember.getAsBoolean() || elsewhere != null, elsewhere);
  }

  private Stream<ReplicaView> soleReplicas() {
    return replicas.all().stream().filter(this::isSole);
  }

  private boolean isSole(ReplicaView view) {
    return view.electors().equals(List.of(book.selfId()));
  }
}
