package io.tallyhall.cluster.operations;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.placement.Move;
import io.tallyhall.cluster.placement.MoveRequester;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.ReplicationPolicy;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Timers;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out an operator's move of a replica or of leadership. */
public final class MoveCommand {
  static final long LONGEST_WAIT_MILLIS = 170_000;
  private static final long PUBLICATION_MILLIS = 50;

  private final Timers timers;
  private final RandomGenerator random;
  private final RouteCache routes;
  private final DirectoryClient directory;
  private final ClusterListings listings;
  private final MoveRequester moveRequester;
  private final ReplicationPolicy policy;

  public MoveCommand(
      Timers timers,
      RandomGenerator random,
      RouteCache routes,
      DirectoryClient directory,
      ClusterListings listings,
      MoveRequester moveRequester,
      ReplicationPolicy policy) {
    this.timers = timers;
    this.random = random;
    this.routes = routes;
    this.directory = directory;
    this.listings = listings;
    this.moveRequester = moveRequester;
    this.policy = policy;
  }

  void run(AdminRequest.Move move, Consumer<AdminReply> reply) {
    directory.call(
        DirectoryProtocol.FIND_GROUP,
        new DirectoryProtocol.Group(move.range()),
        page -> {
          if (page != null) {
            routes.learn(page);
          }
          if (routes.get(move.range()) == null) {
            reply.accept(new Failed(Status.NOT_FOUND, "no range " + move.range() + " is known"));
          } else {
            listings.named(
                move.from(),
                reply,
                from -> listings.named(move.to(), reply, to -> move(move, from, to, reply)));
          }
        });
  }

  private void move(
      AdminRequest.Move move, List<Member> giver, List<Member> taker, Consumer<AdminReply> reply) {
    if (policy.isSingle()) {
      reply.accept(new Failed(Status.CONFLICT, ReplicationPolicy.MOVES_NOTHING));
      return;
    }
    timers.after(
        LONGEST_WAIT_MILLIS,
        () -> reply.accept(new Failed(Status.UNKNOWN, "the move is still under way")));
    RangeDescriptor range = routes.get(move.range());
    Member from = laneWith(range, giver).orElse(giver.getFirst());
    Member to = laneWith(range, taker).orElse(taker.get(from.lane() % taker.size()));
    if (range != null && move.leaderOnly() && !range.voters().contains(to.id())) {
      reply.accept(new Failed(Status.CONFLICT, move.to() + " has no replica of that range"));
      return;
    }
    moveRequester.order(
        new Move(
            random.nextLong(),
            move.range(),
            move.leaderOnly() ? Peers.NOBODY : from.id(),
            to.id(),
            move.leaderOnly() || (range != null && range.leader() == from.id())),
        state -> timers.after(PUBLICATION_MILLIS, () -> reply.accept(outcome(move, state))));
  }

  /** The leader before another voter, and that before a learner. */
  private static Optional<Member> laneWith(@Nullable RangeDescriptor range, List<Member> lanes) {
    return Stream.ofNullable(range)
        .flatMap(known -> Stream.concat(Stream.of(known.leader()), known.nodes().stream()))
        .flatMap(id -> lanes.stream().filter(lane -> lane.id() == id))
        .findFirst();
  }

  private AdminReply outcome(AdminRequest.Move move, Move.State state) {
    return switch (state) {
      case DONE ->
          new AdminReply.Ranges(
              Stream.ofNullable(routes.get(move.range()))
                  .map(range -> listings.describe(range, null))
                  .toList());
      case NO_REPLICA_TO_MOVE ->
          new Failed(Status.CONFLICT, move.from() + " has no replica of that range");
      case ALREADY_A_REPLICA ->
          new Failed(
              Status.CONFLICT,
              move.to()
                  + " already has a replica of that range, so "
                  + move.from()
                  + " keeps its own");
      case UNDER_WAY, BLOCKED, ABANDONED ->
          new Failed(
              Status.UNKNOWN,
              "the move was given up, because "
                  + move.to()
                  + " is silent, behind, draining or still being rebuilt; a step that was under way may still take effect");
    };
  }
}
