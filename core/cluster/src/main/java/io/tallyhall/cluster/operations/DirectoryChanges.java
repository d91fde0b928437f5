package io.tallyhall.cluster.operations;

import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryCommand;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.SharedSettings;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.directory.TokenCheck;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.platform.Timers;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Makes an operator's changes to the directory: drains, removals, pins and settings. */
public final class DirectoryChanges {
  private static final long CHANGE_TIMEOUT_MILLIS = 5_000;
  private static final Retry.Policy SETTINGS_POLL = Retry.Policy.every(10).within(1_000);

  private final Timers timers;
  private final RpcEndpoint rpc;
  private final DirectoryClient directory;
  private final SharedSettingsCache sharedSettings;

  public DirectoryChanges(
      Timers timers,
      RpcEndpoint rpc,
      DirectoryClient directory,
      SharedSettingsCache sharedSettings) {
    this.timers = timers;
    this.rpc = rpc;
    this.directory = directory;
    this.sharedSettings = sharedSettings;
  }

  void drain(Member member, boolean draining, Consumer<AdminReply> reply) {
    change(
        new DirectoryCommand.SetDraining(member.id(), draining),
        reply,
        () -> {
          rpc.call(
              member.id(),
              NodeReporter.REPORT_NOW,
              RpcMethod.NOTHING,
              CHANGE_TIMEOUT_MILLIS,
              _ -> {});
          reply.accept(
              new Done(member.name() + (draining ? " is draining" : " takes replicas again")));
        });
  }

  /** Runs {@code then} once the workspace is pinned or not, as the split asks. */
  void pin(AdminRequest.Split split, Consumer<AdminReply> reply, Runnable then) {
    String key = SharedSettingsCache.pinKey(Position.home(split.workspace()));
    boolean pinned = sharedSettings.current().values().containsKey(key);
    Boolean pin = split.pin();
    if (pin == null || pin == pinned) {
      then.run();
    } else {
      change(new DirectoryCommand.SetSetting(key, pin ? split.workspace() : null), reply, then);
    }
  }

  /** Gives {@code saved} a version of the settings that has the change. */
  void put(AdminRequest.PutSetting put, Consumer<AdminReply> reply, LongConsumer saved) {
    var change = new DirectoryCommand.SetSetting(put.key(), put.value());
    var proposal = new DirectoryProtocol.Proposal(change, List.of(), put.terms());
    SharedSettings copy = sharedSettings.current();
    // A leader of an earlier release ignores the terms, so then this node's copy must do.
    DirectoryProtocol.Outcome refused =
        copy.format() < ClusterFormat.RELEASE_0_5 ? TokenCheck.refuse(proposal, copy) : null;
    if (refused != null) {
      conclude(refused, false, reply, saved);
    } else {
      propose(proposal, reply, saved);
    }
  }

  void change(DirectoryCommand change, Consumer<AdminReply> reply, Runnable then) {
    propose(new DirectoryProtocol.Proposal(change), reply, _ -> then.run());
  }

  /** A try that goes unanswered may have made the change, whatever a later one is told. */
  private void propose(
      DirectoryProtocol.Proposal proposal, Consumer<AdminReply> reply, LongConsumer then) {
    directory.call(
        DirectoryProtocol.CHANGE,
        proposal,
        first -> {
          if (first != null) {
            conclude(first, false, reply, then);
          } else {
            directory.callUntilAnswered(
                DirectoryProtocol.CHANGE,
                proposal,
                CHANGE_TIMEOUT_MILLIS,
                later -> conclude(later, true, reply, then));
          }
        });
  }

  private void conclude(
      DirectoryProtocol.@Nullable Outcome outcome,
      boolean inDoubt,
      Consumer<AdminReply> reply,
      LongConsumer then) {
    if (outcome == null) {
      reply.accept(new Failed(Status.UNKNOWN, "the directory has no leader; see status"));
    } else if (outcome.refusal() == null) {
      awaitSettings(outcome.settingsVersion(), () -> then.accept(outcome.settingsVersion()));
    } else if (inDoubt) {
      reply.accept(
          new Failed(
              Status.UNKNOWN,
              "an earlier try may have taken effect, though a later one was refused: "
                  + outcome.refusal()));
    } else {
      Status status = outcome.unauthorized() ? Status.UNAUTHORIZED : Status.CONFLICT;
      reply.accept(new Failed(status, outcome.refusal()));
    }
  }

  /** So that the caller's next request to this node meets the setting that it made. */
  void awaitSettings(long version, Runnable then) {
    Retry.run(
        timers,
        SETTINGS_POLL,
        retry -> {
          if (sharedSettings.current().version() >= version) {
            then.run();
          } else {
            sharedSettings.hear(version, directory.firstHop());
            retry.again();
          }
        },
        then);
  }
}
