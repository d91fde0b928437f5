package io.tallyhall.cluster.operations;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryCommand;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.SharedSettings;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.platform.Timers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes an operator's changes to the directory: drains, removals, pins and settings. */
public final class DirectoryChanges {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryChanges.class);

  /** The rest is left for tokens and pins. */
  private static final int MOST_SETTINGS_TO_KEEP = SharedSettings.MAX_ENTRIES / 2;

  private static final long KEEP_PATIENCE_MILLIS = 500;
  private static final long REPORT_TIMEOUT_MILLIS = 5_000;
  private static final Retry.Policy SETTINGS_POLL = Retry.Policy.every(10);
  private static final long SETTINGS_TIMEOUT_MILLIS = 1_000;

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

  void drain(List<Member> lanes, boolean draining, AdminCaller caller, Consumer<AdminReply> reply) {
    Member member = lanes.getFirst();
    change(
        new DirectoryCommand.SetDraining(member.id(), draining),
        caller,
        reply,
        () -> {
          for (Member lane : lanes) {
            rpc.call(
                lane.id(),
                NodeReporter.REPORT_NOW,
                RpcMethod.NOTHING,
                REPORT_TIMEOUT_MILLIS,
                _ -> {});
          }
          reply.accept(
              new Done(member.name() + (draining ? " is draining" : " takes replicas again")));
        });
  }

  /** Runs {@code then} once the settings have what the split asks for. */
  void noteSplit(
      AdminRequest.Split split, AdminCaller caller, Consumer<AdminReply> reply, Runnable then) {
    Runnable rest =
        split.ways() > 1
            ? () -> spread(split, caller, reply, () -> keepCuts(split, caller, _ -> then.run()))
            : () -> keepCuts(split, caller, noted -> endSpread(split, noted, caller, reply, then));
    pin(split, caller, reply, rest);
  }

  private void spread(
      AdminRequest.Split split, AdminCaller caller, Consumer<AdminReply> reply, Runnable then) {
    if (split.servers() == null) {
      then.run();
    } else {
      change(serversOf(split, String.valueOf(split.servers())), caller, reply, then);
    }
  }

  /** Only a change that the directory has just taken shows that this node knows of any spread. */
  private void endSpread(
      AdminRequest.Split split,
      boolean afterAChange,
      AdminCaller caller,
      Consumer<AdminReply> reply,
      Runnable then) {
    if (afterAChange
        && sharedSettings.isUpToDate()
        && sharedSettings.serversOf(Position.home(split.workspace())) == 0) {
      then.run();
    } else {
      change(serversOf(split, null), caller, reply, then);
    }
  }

  private static DirectoryCommand serversOf(AdminRequest.Split split, @Nullable String value) {
    return new DirectoryCommand.SetSetting(
        SharedSettingsCache.serversKey(Position.home(split.workspace())), value);
  }

  private void pin(
      AdminRequest.Split split, AdminCaller caller, Consumer<AdminReply> reply, Runnable then) {
    String key = SharedSettingsCache.pinKey(Position.home(split.workspace()));
    Boolean pin = split.pin();
    if (pin == null) {
      then.run();
    } else {
      change(
          new DirectoryCommand.SetSetting(key, pin ? split.workspace() : null),
          caller,
          reply,
          then);
    }
  }

  /**
   * Notes that no merge may undo the split, or with one way that any may. A split needs no
   * directory, so {@code then} runs soon even if that is down, and is told if the note was made.
   */
  private void keepCuts(AdminRequest.Split split, AdminCaller caller, Consumer<Boolean> then) {
    Queue<Consumer<Boolean>> waiting = new ArrayDeque<>(List.of(then));
    Consumer<Boolean> goOn =
        noted ->
            Optional.ofNullable(waiting.poll())
                .ifPresent(task -> timers.after(0, () -> task.accept(noted)));
    timers.after(directory.stretch(KEEP_PATIENCE_MILLIS), () -> goOn.accept(false));
    Consumer<Object> failed =
        why -> {
          LOG.warn(
              "Cannot note whether the ranges of {} may merge, so repeat the split: {}",
              split.workspace(),
              why);
          goOn.accept(false);
        };
    String key = SharedSettingsCache.keptKey(Position.home(split.workspace()));
    Map<String, String> known = sharedSettings.current().values();
    if (split.ways() > 1 && known.size() >= MOST_SETTINGS_TO_KEEP && !known.containsKey(key)) {
      failed.accept("the cluster already has " + known.size() + " tokens, pins and settings");
    } else {
      change(
          new DirectoryCommand.SetSetting(key, split.ways() > 1 ? split.workspace() : null),
          caller,
          failed::accept,
          () -> goOn.accept(true));
    }
  }

  void remove(Member member, AdminCaller caller, Consumer<AdminReply> reply) {
    change(
        new DirectoryCommand.Remove(member.id()),
        caller,
        reply,
        () -> reply.accept(new Done("removed " + member.name())));
  }

  /** Gives {@code saved} a version of the settings that has the change. */
  void put(
      AdminRequest.PutSetting put,
      AdminCaller caller,
      Consumer<AdminReply> reply,
      LongConsumer saved) {
    var change = new DirectoryCommand.SetSetting(put.key(), put.value());
    var proposal = new DirectoryProtocol.Proposal(change, List.of(), put.terms(), put.replaces());
    senderOf(proposal, caller, reply, saved).start(timers);
  }

  private void change(
      DirectoryCommand change, AdminCaller caller, Consumer<AdminReply> reply, Runnable then) {
    senderOf(new DirectoryProtocol.Proposal(change), caller, reply, _ -> then.run()).start(timers);
  }

  private ChangeSender senderOf(
      DirectoryProtocol.Proposal proposal,
      AdminCaller caller,
      Consumer<AdminReply> reply,
      LongConsumer then) {
    return new ChangeSender(
        directory,
        proposal,
        caller,
        reply,
        version -> awaitSettings(version, () -> then.accept(version)));
  }

  /** So that the caller's next request to this node meets the setting that it made. */
  void awaitSettings(long version, Runnable then) {
    Retry.run(
        timers,
        SETTINGS_POLL.within(directory.stretch(SETTINGS_TIMEOUT_MILLIS)),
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
