package io.tallyhall.server.http;

import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.server.runtime.RunningNode;
import io.tallyhall.server.security.Webhook;
import java.util.function.Consumer;

/** Hands an HTTP caller's admin change to the node, unless the caller has given it up. */
final class AdminChanges implements AdminCaller {
  private final RunningNode node;
  private final HttpCall call;
  private final boolean getsTicket;
  private final long ticket;

  /** Once the caller has been answered here, the node's reply is dropped. */
  private boolean answered;

  private AdminChanges(RunningNode node, HttpCall call, AdminRequest request) {
    this.node = node;
    this.call = call;
    this.ticket = CallerTickets.brought(call);
    this.getsTicket =
        CallerTickets.isWanted(call.headers()) || (ticket == NO_TICKET && needsTicket(request));
  }

  /** {@code reply} runs on the call's thread. */
  static void make(
      RunningNode node, HttpCall call, AdminRequest request, Consumer<AdminReply> reply) {
    new AdminChanges(node, call, request).start(request, reply);
  }

  /** A late copy of these could lose data or let someone in. */
  private static boolean needsTicket(AdminRequest request) {
    return request instanceof AdminRequest.Vouch
        || request instanceof AdminRequest.VouchAlone
        || request instanceof AdminRequest.Remove
        || (request instanceof AdminRequest.PutSetting put && !put.key().equals(Webhook.SETTING));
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
              if (getsTicket) {
                answered = true;
                call.reply(CallerTickets.resendWith(call, taken));
                onNode.accept(false);
              } else {
                call.forwarded().whetherCallerWaits(onNode);
              }
            });
  }
}
