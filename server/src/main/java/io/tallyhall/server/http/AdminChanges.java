package io.tallyhall.server.http;

import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.server.runtime.RunningNode;
import java.util.function.Consumer;

/** Hands an HTTP caller's admin change to the node, unless the caller has given it up. */
final class AdminChanges implements AdminCaller {
  private final RunningNode node;
  private final HttpCall call;
  private final boolean wantsTicket;
  private final long ticket;

  /** Once the caller has been answered here, the node's reply is dropped. */
  private boolean answered;

  private AdminChanges(RunningNode node, HttpCall call) {
    this.node = node;
    this.call = call;
    this.wantsTicket = CallerTickets.isWanted(call);
    this.ticket = CallerTickets.brought(call);
  }

  /** {@code reply} runs on the call's thread. */
  static void make(
      RunningNode node, HttpCall call, AdminRequest request, Consumer<AdminReply> reply) {
    new AdminChanges(node, call).start(request, reply);
  }

  private void start(AdminRequest request, Consumer<AdminReply> reply) {
    AdminRequest asked =
        request instanceof AdminRequest.TicketedChange change
            ? new AdminRequest.FromCaller(change, this)
            : request;
    call.forwarded()
        .whetherCallerWaits(
            waits -> {
              if (!waits) {
                call.reply(Responses.of(ForwardedCalls.CALLER_GONE));
              } else {
                node.admin(
                    asked,
                    call.thread(),
                    answer -> {
                      if (!answered) {
                        reply.accept(answer);
                      }
                    });
              }
            });
  }

  @Override
  public long ticket() {
    return ticket;
  }

  @Override
  public void confirm(long taken, Consumer<Boolean> waits) {
    Consumer<Boolean> onNode = answer -> node.execute(() -> waits.accept(answer));
    call.thread()
        .execute(
            () -> {
              if (wantsTicket && taken != NO_TICKET) {
                answered = true;
                call.reply(CallerTickets.resendWith(taken));
                onNode.accept(false);
              } else {
                call.forwarded().whetherCallerWaits(onNode);
              }
            });
  }
}
