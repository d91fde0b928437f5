package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryCommand;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.DirectoryProtocol.ListedNode;
import io.tallyhall.cluster.directory.SettingsCopy;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.operations.VouchService.Scope;
import io.tallyhall.cluster.placement.Move;
import io.tallyhall.cluster.placement.Mover;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out {@link AdminRequest}s. */
public final class AdminService {
  private static final int MAX_AT_ONCE = 1_024;
  private static final long CHANGE_PATIENCE_MILLIS = 5_000;
  private static final long LONGEST_WAIT_MILLIS = 170_000;
  private static final long SETTINGS_POLL_MILLIS = 10;
  private static final int SETTINGS_POLLS = 100;
  private static final long PUBLICATION_MILLIS = 50;

  private final Wiring node;
  private final Mover mover;
  private final ClusterListings inventory;
  private final Vouching vouching;
  private final boolean testing;
  private final Map<Long, Consumer<AdminReply>> unanswered = new HashMap<>();
  private long received;

  public AdminService(
      Wiring node,
      ReplicaHost host,
      NodeLoadMeter meter,
      PeerLoads peerLoads,
      Mover mover,
      boolean testing) {
    this.node = node;
    this.mover = mover;
    this.inventory = new ClusterListings(node, meter, peerLoads);
    this.vouching = new Vouching(node);
    new VouchService(node, host).serve();
    this.testing = testing;
  }

  public void handle(AdminRequest request, Consumer<AdminReply> caller) {
    if (unanswered.size() >= MAX_AT_ONCE) {
      caller.accept(
          new Failed(Status.BUSY, MAX_AT_ONCE + " admin calls are already under way here"));
      return;
    }
    long number = received++;
    unanswered.put(number, caller);
    Consumer<AdminReply> reply =
        answer -> Optional.ofNullable(unanswered.remove(number)).ifPresent(to -> to.accept(answer));
    switch (request) {
      case AdminRequest.Split split -> split(split, reply);
      case AdminRequest.Move move -> move(move, reply);
      case AdminRequest.ListRanges list ->
          inventory.ranges(
              list.workspace() == null
                  ? Bounds.ALL
                  : Bounds.ofWorkspace(Position.home(list.workspace())),
              reply::accept);
      case AdminRequest.ListNodes _ ->
          inventory.nodes(
              all ->
                  reply.accept(
                      new AdminReply.Nodes(
                          all.nodes().stream().map(ListedNode::info).toList(), all.leader())));
      case AdminRequest.ReadStatus _ -> inventory.health(reply::accept);
      case AdminRequest.Vouch vouch -> vouch(vouch.node(), new Scope(vouch.range(), false), reply);
      case AdminRequest.VouchAlone alone ->
          vouch(alone.node(), new Scope(alone.range(), true), reply);
      case AdminRequest.Drain drain ->
          named(drain.node(), reply, member -> drain(member, !drain.undo(), reply));
      case AdminRequest.Remove remove ->
          named(
              remove.node(),
              reply,
              member ->
                  change(
                      new DirectoryCommand.Remove(member.id()),
                      reply,
                      () -> reply.accept(new Done("removed " + member.name()))));
      case AdminRequest.PutSetting put ->
          change(
              new DirectoryCommand.SetSetting(put.key(), put.value()),
              reply,
              () -> reply.accept(new Done("saved")));
    }
  }

  private void split(AdminRequest.Split split, Consumer<AdminReply> reply) {
    if (!allows(split.stallMs(), reply)) {
      return;
    }
    Runnable run = new SplitCommand(node, inventory, split, reply)::run;
    String key = SettingsCopy.pinKey(Position.home(split.workspace()));
    boolean pinned = node.settings().current().values().containsKey(key);
    Boolean pin = split.pin();
    if (pin == null || pin == pinned) {
      run.run();
    } else {
      change(new DirectoryCommand.SetSetting(key, pin ? split.workspace() : null), reply, run);
    }
  }

  private void move(AdminRequest.Move move, Consumer<AdminReply> reply) {
    if (!allows(move.stallMs(), reply)) {
      return;
    }
    node.directory()
        .call(
            DirectoryProtocol.FIND_GROUP,
            new DirectoryProtocol.Group(move.range()),
            page -> {
              if (page != null) {
                node.routes().learn(page);
              }
              if (node.routes().get(move.range()) == null) {
                reply.accept(
                    new Failed(Status.NOT_FOUND, "no range " + move.range() + " is known"));
              } else {
                named(
                    move.from(),
                    reply,
                    from -> named(move.to(), reply, to -> move(move, from, to, reply)));
              }
            });
  }

  private void move(AdminRequest.Move move, Member from, Member to, Consumer<AdminReply> reply) {
    node.after(
        LONGEST_WAIT_MILLIS,
        () -> reply.accept(new Failed(Status.UNKNOWN, "the move is still under way")));
    RangeDescriptor range = node.routes().get(move.range());
    if (range != null && move.leaderOnly() && !range.voters().contains(to.id())) {
      reply.accept(new Failed(Status.CONFLICT, move.to() + " has no replica of that range"));
      return;
    }
    mover.order(
        new Move(
            node.environment().random().nextLong(),
            move.range(),
            move.leaderOnly() ? Peers.NOBODY : from.id(),
            to.id(),
            move.leaderOnly() || (range != null && range.leader() == from.id()),
            move.stallMs()),
        state -> node.after(PUBLICATION_MILLIS, () -> reply.accept(outcome(move, state))));
  }

  private AdminReply outcome(AdminRequest.Move move, Move.State state) {
    return switch (state) {
      case DONE ->
          new AdminReply.Ranges(
              Stream.ofNullable(node.routes().get(move.range()))
                  .map(range -> inventory.describe(range, null))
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
              "the move was given up, because " + move.to() + " is silent or behind");
    };
  }

  private void vouch(@Nullable String name, Scope scope, Consumer<AdminReply> reply) {
    if (name != null) {
      named(name, reply, member -> vouching.vouch(List.of(member), scope, reply));
    } else {
      inventory.nodes(
          all ->
              vouching.vouch(all.nodes().stream().map(ListedNode::member).toList(), scope, reply));
    }
  }

  private void drain(Member member, boolean draining, Consumer<AdminReply> reply) {
    change(
        new DirectoryCommand.SetDraining(member.id(), draining),
        reply,
        () -> {
          node.calls()
              .call(
                  member.id(),
                  NodeReporter.NUDGE,
                  RpcMethod.NOTHING,
                  CHANGE_PATIENCE_MILLIS,
                  _ -> {});
          reply.accept(
              new Done(member.name() + (draining ? " is draining" : " takes replicas again")));
        });
  }

  private void named(String name, Consumer<AdminReply> reply, Consumer<Member> then) {
    inventory.member(
        name,
        member -> {
          if (member == null) {
            reply.accept(new Failed(Status.NOT_FOUND, "no node is named " + name));
          } else {
            then.accept(member);
          }
        });
  }

  /** A try that goes unanswered may have made the change, whatever a later one is told. */
  private void change(DirectoryCommand change, Consumer<AdminReply> reply, Runnable then) {
    var proposal = new DirectoryProtocol.Proposal(change);
    node.directory()
        .call(
            DirectoryProtocol.CHANGE,
            proposal,
            first -> {
              if (first != null) {
                conclude(first, false, reply, then);
              } else {
                node.directory()
                    .insist(
                        DirectoryProtocol.CHANGE,
                        proposal,
                        CHANGE_PATIENCE_MILLIS,
                        later -> conclude(later, true, reply, then));
              }
            });
  }

  private void conclude(
      DirectoryProtocol.@Nullable Outcome outcome,
      boolean inDoubt,
      Consumer<AdminReply> reply,
      Runnable then) {
    if (outcome == null) {
      reply.accept(new Failed(Status.UNKNOWN, "the directory has no leader; see status"));
    } else if (outcome.refusal() == null) {
      awaitSettings(outcome.settingsVersion(), SETTINGS_POLLS, then);
    } else if (inDoubt) {
      reply.accept(
          new Failed(
              Status.UNKNOWN,
              "an earlier try may have taken effect, though a later one was refused: "
                  + outcome.refusal()));
    } else {
      reply.accept(new Failed(Status.CONFLICT, outcome.refusal()));
    }
  }

  /** So that the caller's next request to this node meets the setting that it made. */
  private void awaitSettings(long version, int polls, Runnable then) {
    if (node.settings().current().version() >= version || polls == 0) {
      then.run();
    } else {
      node.settings().hear(version, node.directory().firstHop());
      node.after(SETTINGS_POLL_MILLIS, () -> awaitSettings(version, polls - 1, then));
    }
  }

  private boolean allows(long stallMillis, Consumer<AdminReply> reply) {
    if (stallMillis > 0 && !testing) {
      reply.accept(new Failed(Status.FORBIDDEN, "stall_ms needs a node started with --testing"));
    }
    return stallMillis == 0 || testing;
  }
}
