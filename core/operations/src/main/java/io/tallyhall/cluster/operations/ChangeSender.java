package io.tallyhall.cluster.operations;

import static io.tallyhall.cluster.admin.AdminCaller.NO_TICKET;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.directory.ChangeOrder;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol.Outcome;
import io.tallyhall.cluster.directory.DirectoryProtocol.Proposal;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.platform.Timers;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets one change to the directory. Each try has a ticket that was taken while the caller still
 * waited, so whatever the caller does next has a later one, and no try can undo that. Once a try
 * may have been made, the rest have its ticket, or they could undo another caller's reply to it.
 */
final class ChangeSender {
  private static final Retry.Policy RETRY = Retry.Policy.every(100);
  private static final long TIMEOUT_MILLIS = 5_000;

  private final DirectoryClient directory;
  private final Proposal proposal;
  private final AdminCaller caller;
  private final Consumer<AdminReply> reply;
  private final LongConsumer made;

  /** A try that goes unanswered may have made the change, whatever a later one is told. */
  private boolean inDoubt;

  private long lastTicket;

  /** {@code made} gets a version of the settings from after the change. */
  ChangeSender(
      DirectoryClient directory,
      Proposal proposal,
      AdminCaller caller,
      Consumer<AdminReply> reply,
      LongConsumer made) {
    this.directory = directory;
    this.proposal = proposal;
    this.caller = caller;
    this.reply = reply;
    this.made = made;
    lastTicket = caller.ticket();
  }

  void start(Timers timers) {
    Retry.run(
        timers,
        RETRY.within(directory.stretch(TIMEOUT_MILLIS)),
        this::attempt,
        () -> fail(Status.BUSY, "the directory has no leader; see status"));
  }

  private void conclude(Outcome outcome) {
    if (outcome.refusal() == null) {
      made.accept(outcome.settingsVersion());
    } else {
      fail(outcome.unauthorized() ? Status.UNAUTHORIZED : Status.CONFLICT, outcome.refusal());
    }
  }

  private void attempt(Retry retry) {
    if (keepsItsTicket()) {
      confirm(lastTicket, retry);
      return;
    }
    directory.call(
        ChangeOrder.TAKE_TICKET,
        RpcMethod.NOTHING,
        ticket -> {
          if (ticket == null) {
            retry.again();
          } else {
            confirm(ticket.number(), retry);
          }
        });
  }

  private boolean keepsItsTicket() {
    return inDoubt || caller.ticket() != NO_TICKET;
  }

  private void confirm(long ticket, Retry retry) {
    lastTicket = ticket;
    Consumer<@Nullable Outcome> answered = outcome -> hear(outcome, retry);
    caller.confirm(
        ticket,
        waits -> {
          if (!waits) {
            fail(Status.INVALID, "the caller no longer waits");
          } else {
            directory.call(
                ChangeOrder.CHANGE, new ChangeOrder.Ticketed(ticket, proposal), answered);
          }
        });
  }

  private void hear(@Nullable Outcome outcome, Retry retry) {
    if (outcome == null) {
      inDoubt = true;
      retry.again();
    } else if (!outcome.equals(ChangeOrder.OVERTAKEN)) {
      conclude(outcome);
    } else if (!keepsItsTicket()) {
      retry.again();
    } else {
      fail(Status.BUSY, outcome.refusal() + (inDoubt ? "" : "; take a new ticket"));
    }
  }

  private void fail(Status status, String why) {
    reply.accept(
        inDoubt
            ? new Failed(Status.UNKNOWN, "an earlier try may have taken effect, but " + why)
            : new Failed(status, why));
  }
}
