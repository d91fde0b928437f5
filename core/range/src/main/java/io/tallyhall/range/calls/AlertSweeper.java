package io.tallyhall.range.calls;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.command.AlertCommand;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.rules.WatchChain;
import io.tallyhall.ledger.state.Accounts;
import io.tallyhall.ledger.state.AlertTimes;
import io.tallyhall.range.leader.AlertLine;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.PeriodOpener;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
  private static final long SHORTEST_PAUSE_MS = 1_000;
  private static final long LONGEST_PAUSE_MS = 10_000;

  /** In {@link #resendAtMs}, while an alert is being sent or forgotten. */
  private static final long UNDER_WAY = Answer.NEVER;

  private final LeaderTerm term;
  private final Accounts accounts;
  private final AlertLine line;

  /** By id, the alerts that this leader has sent. */
  private final Map<Position, Long> resendAtMs = new HashMap<>();

  /** The slots of the accounts whose look is being logged. */
  private final Set<Position> looking = new HashSet<>();

  private int looksLeft;

  public AlertSweeper(LeaderTerm term) {
    this.term = term;
    accounts = term.ledger().accounts();
    line = term.node().alerts();
  }

  /** True if it should go on at the next quick tick. */
  public boolean sweep() {
    if (accounts.soonestAlertMs() > term.time().nowMs()
        || !term.time().isKnown()
        || term.pipeline().isCongested()) {
      return false;
    }
    looksLeft = LOOKS_A_TICK;
    accounts.scanAlertsDue(term.time().nowMs(), this::visit);
    return line.giveTurns() || looksLeft <= 0;
  }

  public void afterSplit() {
    resendAtMs.keySet().removeIf(id -> !term.pipeline().owns(id.firstOfWorkspace()));
  }

  private boolean visit(Account account) {
    looksLeft -= 1 + account.alerts().unsent().size();
    if (term.pipeline().owns(account.first())) {
      term.guard().runChoreOf(account.first(), () -> lookAndSend(account));
    }
    return looksLeft > 0;
  }

  private void lookAndSend(Account account) {
    if (AlertTimes.nextLookMs(account) <= term.time().nowMs() && looking.size() < MOST_COMMANDS) {
      look(account);
    }
    send(account);
  }

  /** It opens the next periods, so that even one without work is told as final. */
  private void look(Account account) {
    for (Limit limit : account.limitSet().live()) {
      if (limit.hasAlerts()) {
        term.periods().openCurrent(account, limit.id(), PeriodOpener.AHEAD_MS);
      }
    }
    for (AlertWatch watch : account.alerts().watches()) {
      if (WatchChain.lacksItsNextPeriod(account, watch, term.time().nowMs())) {
        term.periods()
            .openReadableSince(
                account, watch.budget().limit(), WatchChain.resumesAtMs(account, watch));
      }
    }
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
    long nowMs = term.time().nowMs();
    List<Alert> unsent = account.alerts().unsent();
    boolean lacksMemory =
        unsent.size() > MOST_UNSENT_WITHOUT_MEMORY && !term.node().memory().hasRoomForAlerts(term);
    List<Position> dropped = new ArrayList<>();
    for (int i = 0; i < unsent.size(); i++) {
      Alert alert = unsent.get(i);
      Long resendMs = resendAtMs.get(alert.id());
      if (resendMs != null && resendMs > nowMs) {
        continue;
      }
      boolean isRepeat = resendMs != null;
      int most = isRepeat && lacksMemory ? MOST_UNSENT_WITHOUT_MEMORY : MOST_UNSENT;
      if (unsent.size() - i > most || (isRepeat && alert.raisedAtMs() + Alert.LIFE_MS < nowMs)) {
        dropped.add(alert.id());
      } else if (isRepeat) {
        line.awaitTurn(alert, () -> repeat(alert));
      } else if (line.hasRoom()) {
        deliver(alert);
      }
    }
    if (!dropped.isEmpty()) {
      line.noteDropped(dropped.size());
      forget(account.name(), dropped);
    }
  }

  /** While it waited, it may have been dropped, or have passed to another leader. */
  private void repeat(Alert alert) {
    if (resendAtMs.getOrDefault(alert.id(), UNDER_WAY) != UNDER_WAY
        && term.pipeline().owns(Position.home(alert.workspace()))) {
      deliver(alert);
    }
  }

  private void deliver(Alert alert) {
    resendAtMs.put(alert.id(), UNDER_WAY);
    line.send(alert, taken -> term.node().soon(() -> sent(alert, taken)));
  }

  private void sent(Alert alert, boolean taken) {
    if (taken) {
      forget(alert.workspace(), List.of(alert.id()));
    } else {
      long nowMs = term.time().nowMs();
      resendAtMs.replace(
          alert.id(),
          nowMs
              + Math.clamp((nowMs - alert.raisedAtMs()) / 2, SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS));
    }
  }

  private void forget(String workspace, List<Position> ids) {
    Position home = Position.home(workspace);
    if (term.pipeline().owns(home)) {
      ids.forEach(id -> resendAtMs.put(id, UNDER_WAY));
      term.pipeline()
          .submit(
              new AlertCommand.Forget(home, workspace, ids), _ -> ids.forEach(resendAtMs::remove));
      term.pipeline().keepTicking();
    }
  }
}
