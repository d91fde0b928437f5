package io.tallyhall.cluster.operations;

import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.VouchTickets;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.AsyncSteps;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.operations.VouchService.Nodes;
import io.tallyhall.cluster.operations.VouchService.Prepared;
import io.tallyhall.cluster.operations.VouchService.Scope;
import io.tallyhall.cluster.operations.VouchService.Statement;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Carries an operator's vouch to each node's {@link VouchService}. It first calls that node's peers
 * itself, so that none which still answers, or which another of them hears, is taken for lost.
 */
public final class VouchCommand {
  private static final long TIMEOUT_MILLIS = 1_000;

  /** A member is taken for lost once it has missed this many calls, a second apart. */
  private static final int CALLS_MISSED = 3;

  /** Going on alone takes about a second. */
  private static final long VOUCH_TIMEOUT_MILLIS = 3_000 + LostGenerations.TIMEOUT_MILLIS;

  /** The trip to the node, and its question about lost generations. */
  private static final int ROUND_TRIPS = 2;

  /** It then asks the members, the directory and a learner in turn. */
  private static final int ALONE_ROUND_TRIPS = ROUND_TRIPS + 3;

  private static final int AT_ONCE = 32;

  private record Target(Member member, Prepared peers) {}

  private final Timers timers;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final VouchTickets tickets;

  public VouchCommand(Clock clock, Timers timers, AddressBook book, RpcEndpoint rpc) {
    this.timers = timers;
    this.book = book;
    this.rpc = rpc;
    this.tickets = new VouchTickets(clock);
  }

  void vouch(List<Member> members, Scope scope, AdminCaller caller, Consumer<AdminReply> reply) {
    VouchReport report = new VouchReport();
    List<Target> targets = new ArrayList<>();
    Runnable end = () -> reply.accept(report.reply(!targets.isEmpty()));
    Runnable vouch =
        () ->
            inBatches(
                concerned(targets, scope, report),
                (target, next) -> vouch(target, scope, report, next),
                end);
    inBatches(
        members,
        (member, next) -> {
          book.learn(List.of(member));
          prepare(identitiesOf(member), scope, targets, report, next);
        },
        () -> tickets.confirm(runsOf(targets), caller, reply, vouch));
  }

  /** A scope is about a whole node, whose lanes each see only their own replicas. */
  private static List<Target> concerned(List<Target> lanes, Scope scope, VouchReport report) {
    if (scope.range() != null) {
      List<Target> holders =
          lanes.stream().filter(lane -> !lane.peers().ranges().isEmpty()).toList();
      return holders.isEmpty() ? lanes.stream().limit(1).toList() : holders;
    }
    if (scope.alone()
        && lanes.stream().flatMap(lane -> lane.peers().voters().stream()).distinct().count() > 1) {
      lanes.forEach(lane -> refuse(lane, VouchService.LACKS_SEVERAL, report));
      return List.of();
    }
    return lanes;
  }

  private static void refuse(Target lane, String why, VouchReport report) {
    for (long range : lane.peers().ranges()) {
      report.add(lane.member().name(), new VouchService.Result(range, false, why));
    }
  }

  private static List<Long> runsOf(List<Target> targets) {
    return targets.stream().map(target -> target.peers().run()).toList();
  }

  private static <T> void inBatches(List<T> rest, BiConsumer<T, Runnable> step, Runnable done) {
    if (rest.isEmpty()) {
      done.run();
      return;
    }
    List<T> batch = rest.subList(0, Math.min(AT_ONCE, rest.size()));
    AsyncSteps.forAll(
        batch, step, () -> inBatches(rest.subList(batch.size(), rest.size()), step, done));
  }

  /**
   * A wiped node that returns on its old disk has an identity that the directory no longer lists.
   * The operator means whichever one runs under that name and address.
   */
  private List<Member> identitiesOf(Member listed) {
    return Stream.concat(
            Stream.of(listed, book.self()), book.members(book.idsAt(listed.peer())).stream())
        .filter(each -> each.name().equals(listed.name()) && each.peer().equals(listed.peer()))
        .distinct()
        .toList();
  }

  private void prepare(
      List<Member> identities, Scope scope, List<Target> found, VouchReport report, Runnable done) {
    Member member = identities.getFirst();
    rpc.call(
        member.id(),
        VouchService.PREPARE,
        scope,
        TIMEOUT_MILLIS,
        peers -> {
          if (peers == null && identities.size() > 1) {
            prepare(identities.subList(1, identities.size()), scope, found, report, done);
          } else if (peers == null) {
            report.silent(member.name());
            done.run();
          } else {
            found.add(new Target(member, peers));
            done.run();
          }
        });
  }

  private void vouch(Target target, Scope scope, VouchReport report, Runnable done) {
    Prepared peers = target.peers();
    probe(peers, scope, statement -> deliver(target.member(), peers, statement, report, done));
  }

  private void probe(Prepared peers, Scope scope, Consumer<Statement> done) {
    List<Long> silent = new ArrayList<>(peers.ids());
    book.learn(peers.members());
    Runnable state = () -> done.accept(new Statement(peers.run(), scope, silent));
    if (scope.alone()) {
      // A pair has its arbiter, and no majority that could go on past a cut link.
      dropThoseThatAnswer(silent, state);
    } else {
      listen(peers.ids(), silent, CALLS_MISSED, state);
    }
  }

  /** A pause looks like a death, so one missed call proves too little. */
  private void listen(List<Long> peers, List<Long> silent, int callsLeft, Runnable done) {
    long nextMillis = timers.nowMillis() + TIMEOUT_MILLIS;
    Runnable goOn =
        () -> {
          if (silent.isEmpty() || callsLeft == 1) {
            done.run();
          } else {
            timers.after(
                Math.max(0, nextMillis - timers.nowMillis()),
                () -> listen(peers, silent, callsLeft - 1, done));
          }
        };
    dropThoseThatAnswer(silent, () -> dropThoseHeard(peers, silent, goOn));
  }

  private void dropThoseThatAnswer(List<Long> silent, Runnable done) {
    rpc.callAll(
        List.copyOf(silent),
        NodeReporter.REPORT_NOW,
        RpcMethod.NOTHING,
        TIMEOUT_MILLIS,
        (id, _) -> silent.remove(id),
        done);
  }

  private void dropThoseHeard(List<Long> peers, List<Long> silent, Runnable done) {
    var question = new Nodes(List.copyOf(silent));
    rpc.callAll(
        peers.stream().filter(id -> !silent.isEmpty() && !silent.contains(id)).toList(),
        VouchService.HEARD,
        question,
        TIMEOUT_MILLIS,
        (_, heard) -> silent.removeAll(heard.ids()),
        done);
  }

  private void deliver(
      Member member, Prepared peers, Statement statement, VouchReport report, Runnable done) {
    List<Long> involved = Stream.concat(Stream.of(member.id()), peers.ids().stream()).toList();
    rpc.call(
        member.id(),
        VouchService.VOUCH,
        statement,
        rpc.stretch(
            involved,
            statement.scope().alone() ? ALONE_ROUND_TRIPS : ROUND_TRIPS,
            VOUCH_TIMEOUT_MILLIS),
        answer -> {
          if (answer == null) {
            report.inDoubt(member.name());
          } else {
            answer.results().forEach(result -> report.add(member.name(), result));
          }
          done.run();
        });
  }
}
