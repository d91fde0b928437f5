package io.tallyhall.cluster.admin;

import java.util.function.Consumer;

/** Who asks for a change of the cluster. One that has given up may have made a later change. */
public interface AdminCaller {
  long NO_TICKET = 0;

  /** Code of this node, which awaits every answer. */
  AdminCaller LOCAL = (_, waits) -> waits.accept(true);

  /** Says, on the node's thread, whether the caller still waits now that it has this ticket. */
  void confirm(long ticket, Consumer<Boolean> waits);

  /** The ticket that the caller has brought. */
  default long ticket() {
    return NO_TICKET;
  }
}
