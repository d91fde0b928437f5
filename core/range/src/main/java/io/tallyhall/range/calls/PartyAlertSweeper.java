package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.AlertCommand;
import io.tallyhall.ledger.state.PartyAlerts;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Goes round a range's unsent alerts of subjects and members, and keeps them within bounds. */
final class PartyAlertSweeper {
  private static final int LOOKS_A_TICK = 512;
  private static final int DROPS_AT_ONCE = 8_192;
  private static final int SWEEPS_AT_ONCE = 32;

  private final LeaderTerm term;
  private final AlertSender sender;

  /** The slots of the accounts whose rows are being judged. */
  private final Set<Position> sweeping = new HashSet<>();

  private Position next = Position.MIN;
  private boolean isDropping;

  /** Of those that apply has had no room for. */
  private long droppedAndCounted;

  PartyAlertSweeper(LeaderTerm term, AlertSender sender) {
    this.term = term;
    this.sender = sender;
    droppedAndCounted = term.ledger().partyAlerts().dropped();
  }

  /** This goes on while the log is congested, since that is when they pile up. */
  void dropTheExcess() {
    PartyAlerts unsent = term.ledger().partyAlerts();
    if (unsent.dropped() > droppedAndCounted) {
      term.node().alerts().noteDropped((int) (unsent.dropped() - droppedAndCounted));
      droppedAndCounted = unsent.dropped();
    }
    if (isDropping || unsent.size() == 0 || !term.pipeline().owns(term.ledger().bounds().first())) {
      return;
    }
    long keptBytes = new PartyAlertRoom(term).keptBytes();
    List<Position> ids = new ArrayList<>();
    for (Position workspace :
        unsent.heapBytes() > keptBytes ? unsent.workspacesBeyond(keptBytes) : List.<Position>of()) {
      ids.addAll(unsent.excessOf(workspace, keptBytes, DROPS_AT_ONCE - ids.size()));
      if (ids.size() == DROPS_AT_ONCE) {
        break;
      }
    }
    ids.removeIf(id -> !term.pipeline().owns(id));
    if (!ids.isEmpty()) {
      isDropping = true;
      ids.forEach(id -> sender.drop(List.of(requireNonNull(unsent.get(id)))));
      term.pipeline().afterLog(() -> isDropping = false);
    }
  }

  /** Has the rows judged that a change of their limit may have taken over thresholds. */
  void sweepRowsOf(Account account) {
    Position slot = account.slot();
    if (account.untoldFrom() != null
        && term.node().usesFormat9()
        && term.pipeline().owns(account.first())
        && new PartyAlertRoom(term).hasRoomForASweep(account)
        && sweeping.size() < SWEEPS_AT_ONCE
        && sweeping.add(slot)) {
      term.pipeline()
          .submit(
              new AlertCommand.TellParties(slot.firstOfWorkspace(), account.name()),
              _ -> sweeping.remove(slot));
    }
  }

  /** True if it should go on at the next quick tick. */
  boolean sweep() {
    PartyAlerts unsent = term.ledger().partyAlerts();
    List<Position> ids = new ArrayList<>();
    unsent.scan(next, id -> ids.add(id) && ids.size() <= LOOKS_A_TICK);
    boolean hasMore = ids.size() > LOOKS_A_TICK;
    next = hasMore ? ids.removeLast() : Position.MIN;
    boolean isBusy = false;
    for (Position id : ids) {
      if (sender.isDue(id) && term.pipeline().owns(id)) {
        isBusy = true;
        Alert alert = requireNonNull(unsent.get(id));
        if (sender.isTooOld(alert)) {
          sender.drop(List.of(alert));
        } else {
          sender.offer(alert);
        }
      }
    }
    return isBusy && hasMore;
  }
}
