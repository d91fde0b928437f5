package io.tallyhall.cluster;

import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

final class Callers {
  private Callers() {}

  /** A caller that has asked for a ticket for that change, and brings it. */
  static AdminCaller withTicket(
      TestCluster cluster, TestNode asked, AdminRequest.TicketedChange change) {
    List<Long> taken = new ArrayList<>();
    AdminCaller asking =
        (ticket, waits) -> {
          taken.add(ticket);
          waits.accept(false);
        };
    cluster.admin(asked, new AdminRequest.FromCaller(change, asking), Failed.class);
    return new AdminCaller() {
      @Override
      public void confirm(long ticket, Consumer<Boolean> waits) {
        waits.accept(true);
      }

      @Override
      public long ticket() {
        return taken.getFirst();
      }
    };
  }
}
