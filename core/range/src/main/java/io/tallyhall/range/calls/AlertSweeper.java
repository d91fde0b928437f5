package io.tallyhall.range.calls;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.command.AlertCommand;
import io.tallyhall.ledger.state.Accounts;
import io.tallyhall.ledger.state.AlertTimes;
import io.tallyhall.range.leader.AlertLine;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Goes round the workspaces that have alerts to send, or a period with alerts that has ended. An
 * alert stays in the ledger until it is taken, so a new leader sends it again.
 */
public final class AlertSweeper {
  /** Of one workspace. Beyond this the oldest are dropped. */
  static final int MOST_UNSENT = 4_096;

  private static final int MOST_UNSENT_WITHOUT_MEMORY = 8;

  /** Workspaces and alerts that one tick looks at, unless one workspace has more. */
  private static final int LOOKS_A_TICK = 512;

  private static final int MOST_COMMANDS = 512;

  private final LeaderTerm term;
  private final Accounts accounts;
  private final AlertLine line;
  private final AlertSender sender;
  private final PartyAlertSweeper ofParties;

  /** The slots of the accounts whose look is being logged. */
  private final Set<Position> looking = new HashSet<>();

  /** Those whose look waits for the lane's pace; at most {@link #MOST_COMMANDS}. */
  private final SequencedSet<Position> toLookAt = new LinkedHashSet<>();

  private int looksLeft;
  private boolean awaitsItsTurn;

  public AlertSweeper(LeaderTerm term) {
    this.term = term;
    accounts = term.ledger().accounts();
    line = term.node().alerts();
    sender = new AlertSender(term);
    ofParties = new PartyAlertSweeper(term, sender);
  }

  public long soonestDueMs() {
    return term.ledger().partyAlerts().size() > 0 ? 0 : accounts.soonestAlertMs();
  }

  /** True if it should go on at the next quick tick. */
  public boolean sweep() {
    if (term.time().isKnown()) {
      ofParties.dropTheExcess();
    }
    if (soonestDueMs() > term.time().nowMs()
        || !term.time().isKnown()
        || term.pipeline().isCongested()) {
      return false;
    }
    looksLeft = LOOKS_A_TICK;
    accounts.scanAlertsUnderWay(this::visit);
    if (toLookAt.isEmpty()) {
      accounts.scanEndedWatches(term.time().nowMs(), this::visit);
    }
    lookInTurn();
    boolean hasMore = ofParties.sweep();
    return line.giveTurns() || looksLeft <= 0 || !toLookAt.isEmpty() || hasMore;
  }

  public void afterSplit() {
    sender.afterSplit();
  }

  private boolean visit(Account account) {
    looksLeft -= 1 + account.alerts().unsent().size();
    if (term.pipeline().owns(account.first())) {
      term.guard().runChoreOf(account.first(), () -> lookAndSend(account));
    }
    return looksLeft > 0;
  }

  private void lookAndSend(Account account) {
    if (needsALook(account) && toLookAt.size() < MOST_COMMANDS) {
      toLookAt.add(account.slot());
    }
    send(account);
    ofParties.sweepRowsOf(account);
  }

  private boolean needsALook(Account account) {
    return account.isHome()
        && AlertTimes.nextLookMs(account) <= term.time().nowMs()
        && !looking.contains(account.slot());
  }

  private void lookInTurn() {
    while (!toLookAt.isEmpty() && term.time().isKnown() && !awaitsItsTurn) {
      Position slot = toLookAt.getFirst();
      Account account = accounts.inSlot(slot);
      if (account == null || !term.pipeline().owns(account.first()) || !needsALook(account)) {
        toLookAt.removeFirst();
      } else if (term.node().tryChore()) {
        toLookAt.removeFirst();
        term.guard().runChoreOf(account.first(), () -> look(account));
      } else {
        awaitsItsTurn = true;
        term.node().nextMillisecond(this::takeTurn);
      }
    }
  }

  private void takeTurn() {
    awaitsItsTurn = false;
    lookInTurn();
  }

  private void look(Account account) {
    term.periods().openWatched(account);
    term.periods().openMissed(term.ledger(), account, _ -> true);
    Position slot = account.slot();
    if (account.alerts().watches().stream()
            .anyMatch(watch -> watch.lookAtMs() <= term.time().nowMs())
        && looking.add(slot)) {
      term.pipeline()
          .submit(
              new AlertCommand.Look(account.first(), account.name(), 0, List.of()),
              _ -> looking.remove(slot));
    }
  }

  private void send(Account account) {
    List<Alert> unsent = account.alerts().unsent();
    boolean lacksMemory =
        unsent.size() > MOST_UNSENT_WITHOUT_MEMORY && !term.node().memory().hasRoomForAlerts(term);
    int mostUnsent =
        lacksMemory
            ? Math.clamp(
                term.node().memory().marginForAlerts(term) / Alerts.ALERT_BYTES,
                MOST_UNSENT_WITHOUT_MEMORY,
                MOST_UNSENT)
            : MOST_UNSENT;
    List<Alert> dropped = new ArrayList<>();
    for (int i = 0; i < unsent.size(); i++) {
      Alert alert = unsent.get(i);
      if (!sender.isDue(alert.id())) {
        continue;
      }
      int most =
          sender.isRepeat(alert.id()) && lacksMemory ? MOST_UNSENT_WITHOUT_MEMORY : mostUnsent;
      if (unsent.size() - i > most || sender.isTooOld(alert)) {
        dropped.add(alert);
      } else {
        sender.offer(alert);
      }
    }
    sender.drop(dropped);
  }
}
