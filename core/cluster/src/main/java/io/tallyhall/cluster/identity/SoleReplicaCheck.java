package io.tallyhall.cluster.identity;

import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The restart rule for a group's only voter, which has no member to ask whether its disk is old. It
 * asks witnesses whether the group has gained voters since: the nodes that the disk remembers or,
 * if there are none, the seeds. A node without either is sure only because it admits nobody.
 */
public final class SoleReplicaCheck {
  private record Question(Member asker) {}

  /**
   * @param held the groups that it has a replica of, and the directory; null from an empty node
   * @param hasAskerElsewhere another run counts for the asker there
   */
  private record Testimony(long witness, @Nullable RangePage held, boolean hasAskerElsewhere) {}

  private static final Logger LOG = LoggerFactory.getLogger(SoleReplicaCheck.class);
  private static final RpcMethod<Question, Testimony> TESTIFY =
      new RpcMethod<>("testify", Question.class, Testimony.class);
  private static final long ROUND_MILLIS = 250;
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

  private final Set<String> answered = new HashSet<>();
  private final Set<Long> membersHeard = new HashSet<>();
  private final Set<Long> confirmed = new HashSet<>();
  private final Set<Long> outgrown = new HashSet<>();
  private int rounds;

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
    this.seeds = new TreeSet<>(seeds);
    this.seeds.remove(book.self().peer());
    rpc.serveGuests(TESTIFY, (_, question, reply) -> reply.accept(testify(question.asker())));
  }

  public void start() {
    timers.after(0, this::round);
  }

  /** Whether this node's replica may end its recovery as the group's only voter. */
  public boolean confirms(long group) {
    return !hasWitnesses() || confirmed.contains(group);
  }

  /** Whether a copy of this folder as it is now could find out that the cluster has grown. */
  public boolean mayAdmitNodes() {
    return !file.content().others().isEmpty()
        || soleReplicas().findAny().isEmpty()
        || seeds.stream().anyMatch(answered::contains);
  }

  public boolean waitsFor(ReplicaView view) {
    return isSole(view) && view.waitsFor() == ReplicaView.Wait.PEERS && !confirms(view.group());
  }

  /** An operator states that the silent witnesses are lost for good. */
  public VouchOutcome vouch(long group) {
    if (outgrown.contains(group) || !isMember.getAsBoolean()) {
      return VouchOutcome.NEWER_MEMBERS;
    }
    confirmed.add(group);
    return VouchOutcome.ACCEPTED;
  }

  private boolean hasWitnesses() {
    return !seeds.isEmpty() || !file.content().others().isEmpty();
  }

  private void round() {
    List<ReplicaView> waiting = soleReplicas().filter(this::waitsFor).toList();
    if (isMember.getAsBoolean() && (!waiting.isEmpty() || !mayAdmitNodes())) {
      unheard().forEach(this::ask);
      if (hasHeardEnough() && outgrown.isEmpty()) {
        waiting.forEach(this::askDirectory);
      }
    }
    if (!waiting.isEmpty() && ++rounds % ROUNDS_PER_WARNING == 0) {
      LOG.warn(
          "This node has the only replica of {} ranges, and {}",
          waiting.size(),
          outgrown.isEmpty()
              ? "waits to hear from %s that its disk is not an old copy".formatted(unheard())
              : "its disk is from before the cluster grew");
    }
    if (hasWitnesses() && soleReplicas().findAny().isPresent()) {
      timers.after(ROUND_MILLIS, this::round);
    }
  }

  private List<String> unheard() {
    List<Long> ids = file.content().others().stream().map(Member::id).toList();
    Stream<String> witnesses =
        ids.isEmpty() ? seeds.stream() : book.members(ids).stream().map(Member::peer);
    return witnesses.filter(address -> !answered.contains(address)).distinct().toList();
  }

  /** One member would know of any growth. A seed that is still empty would not. */
  private boolean hasHeardEnough() {
    return !membersHeard.isEmpty() || unheard().isEmpty();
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
          }
        });
  }

  private void hear(String address, Testimony testimony) {
    RangePage held = testimony.held();
    if (testimony.witness() == book.selfId()) {
      seeds.remove(address);
    } else if (!testimony.hasAskerElsewhere()) {
      answered.add(address);
      if (held != null) {
        compareWith(held);
        membersHeard.add(testimony.witness());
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
            if (outgrown.isEmpty()) {
              confirmed.add(view.group());
            }
          }
        });
  }

  private void compareWith(RangePage page) {
    soleReplicas()
        .filter(view -> page.ranges().stream().anyMatch(range -> outgrows(range, view)))
        .filter(view -> view.waitsFor() == ReplicaView.Wait.PEERS)
        .forEach(view -> outgrown.add(view.group()));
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
      return new Testimony(book.selfId(), null, false);
    }
    Member known = book.member(asker.id());
    List<RangeDescriptor> held =
        Stream.concat(
                Stream.of(routes.get(Groups.DIRECTORY)),
                replicas.all().stream().map(RangeDescriptor::of))
            .filter(Objects::nonNull)
            .toList();
    return new Testimony(
        book.selfId(),
        routes.page(held),
        !isMember.getAsBoolean() || (known != null && !known.peer().equals(asker.peer())));
  }

  private Stream<ReplicaView> soleReplicas() {
    return replicas.all().stream().filter(this::isSole);
  }

  private boolean isSole(ReplicaView view) {
    return view.electors().equals(List.of(book.selfId()));
  }
}
