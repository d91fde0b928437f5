package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.state.PartyAlerts;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Goes round a range's unsent alerts of subjects and members, and keeps them within bounds. */
final class PartyAlertSweeper {
  /** Of one workspace in one range, which is about 40,000 alerts. */
  static final long MOST_BYTES = 8 << 20;

  private static final long MOST_BYTES_WITHOUT_MEMORY = 64 << 10;
  private static final int LOOKS_A_TICK = 512;

  private final LeaderTerm term;
  private final AlertSender sender;
  private Position next = Position.MIN;

  PartyAlertSweeper(LeaderTerm term, AlertSender sender) {
    this.term = term;
    this.sender = sender;
  }

  /** True if it should go on at the next quick tick. */
  boolean sweep() {
    PartyAlerts unsent = term.ledger().partyAlerts();
    List<Position> ids = new ArrayList<>();
    unsent.scan(next, id -> ids.add(id) && ids.size() <= LOOKS_A_TICK);
    boolean hasMore = ids.size() > LOOKS_A_TICK;
    next = hasMore ? ids.removeLast() : Position.MIN;
    Map<Long, Long> bytesByWorkspace = new HashMap<>();
    boolean lacksMemory = !ids.isEmpty() && !term.node().memory().hasRoomForAlerts(term);
    boolean isBusy = false;
    for (Position id : ids) {
      if (sender.isDue(id) && term.pipeline().owns(id)) {
        isBusy = true;
        Alert alert = requireNonNull(unsent.get(id));
        long most = lacksMemory && sender.isRepeat(id) ? MOST_BYTES_WITHOUT_MEMORY : MOST_BYTES;
        if (sender.isTooOld(alert)
            || (unsent.heapBytes() > most
                && bytesByWorkspace.computeIfAbsent(id.workspace(), _ -> unsent.bytesOf(id))
                    > most)) {
          sender.drop(List.of(alert));
        } else {
          sender.offer(alert);
        }
      }
    }
    return isBusy && hasMore;
  }
}
