package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryProtocol.ListedNode;
import io.tallyhall.cluster.directory.SharedSettings;
import io.tallyhall.cluster.operations.VouchService.Scope;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries out {@link AdminRequest}s. */
public final class AdminService {
  private static final int MAX_AT_ONCE = 1_024;

  private final ClusterListings listings;
  private final SurveyedListings surveyed;
  private final DirectoryChanges changes;
  private final Revocations revocations;
  private final SplitCommand splits;
  private final MoveCommand moves;
  private final VouchCommand vouchCommand;
  private final Map<Long, Consumer<AdminReply>> unanswered = new HashMap<>();
  private long received;

  public AdminService(
      ClusterListings listings,
      SurveyedListings surveyed,
      DirectoryChanges changes,
      Revocations revocations,
      SplitCommand splits,
      MoveCommand moves,
      VouchCommand vouchCommand) {
    this.listings = listings;
    this.surveyed = surveyed;
    this.changes = changes;
    this.revocations = revocations;
    this.splits = splits;
    this.moves = moves;
    this.vouchCommand = vouchCommand;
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
      case AdminRequest.Move move -> moves.run(move, reply);
      case AdminRequest.ListRanges list ->
          surveyed.ranges(
              list.workspace() == null
                  ? Bounds.ALL
                  : Bounds.ofWorkspace(Position.home(list.workspace())),
              reply);
      case AdminRequest.Init _ ->
          throw new AssertionError("it is served before a node is a member");
      case AdminRequest.ListNodes _ -> surveyed.nodes(reply);
      case AdminRequest.ReadStatus _ -> surveyed.health(reply);
      case AdminRequest.TicketedChange change -> change(change, AdminCaller.LOCAL, reply);
      case AdminRequest.FromCaller from -> change(from.change(), from.caller(), reply);
    }
  }

  private void change(
      AdminRequest.TicketedChange change, AdminCaller caller, Consumer<AdminReply> reply) {
    switch (change) {
      case AdminRequest.Vouch vouch ->
          vouch(vouch.node(), new Scope(vouch.range(), false), caller, reply);
      case AdminRequest.VouchAlone alone ->
          vouch(alone.node(), new Scope(alone.range(), true), caller, reply);
      case AdminRequest.Split split ->
          changes.noteSplit(split, caller, reply, () -> splits.run(split, reply));
      case AdminRequest.Drain drain ->
          listings.named(
              drain.node(), reply, lanes -> changes.drain(lanes, !drain.undo(), caller, reply));
      case AdminRequest.Remove remove ->
          listings.named(
              remove.node(), reply, lanes -> changes.remove(lanes.getFirst(), caller, reply));
      case AdminRequest.PutSetting put when put.terms() != null && put.value() == null ->
          revocations.revoke(put, caller, reply);
      case AdminRequest.PutSetting put when put.key().equals(SharedSettings.WEBHOOK) ->
          revocations.putEverywhere(put, caller, reply);
      case AdminRequest.PutSetting put ->
          changes.put(put, caller, reply, _ -> reply.accept(new Done("saved")));
    }
  }

  private void vouch(
      @Nullable String name, Scope scope, AdminCaller caller, Consumer<AdminReply> reply) {
    if (name != null) {
      listings.named(name, reply, lanes -> vouchCommand.vouch(lanes, scope, caller, reply));
    } else {
      listings.nodes(
          all ->
              vouchCommand.vouch(
                  all.nodes().stream().map(ListedNode::member).toList(), scope, caller, reply));
    }
  }
}
