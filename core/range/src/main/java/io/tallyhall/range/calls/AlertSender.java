package io.tallyhall.range.calls;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.command.AlertCommand;
import io.tallyhall.ledger.command.SubjectCommand;
import io.tallyhall.range.leader.AlertLine;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Posts one leader's alerts, repeats those that are not taken, and logs those that are. */
final class AlertSender {
  private static final long SHORTEST_PAUSE_MS = 1_000;
  private static final long LONGEST_PAUSE_MS = 10_000;

  /** In {@link #resendAtMs}, while an alert is being sent or forgotten. */
  private static final long UNDER_WAY = Answer.NEVER;

  private final LeaderTerm term;
  private final AlertLine line;

  /** By id, the alerts that this leader has sent. */
  private final Map<Position, Long> resendAtMs = new HashMap<>();

  AlertSender(LeaderTerm term) {
    this.term = term;
    line = term.node().alerts();
  }

  /** False while it is under way, or waits to be repeated. */
  boolean isDue(Position id) {
    return resendAtMs.getOrDefault(id, 0L) <= term.time().nowMs();
  }

  boolean isRepeat(Position id) {
    return resendAtMs.containsKey(id);
  }

  boolean isTooOld(Alert alert) {
    return isRepeat(alert.id()) && alert.raisedAtMs() + Alert.LIFE_MS < term.time().nowMs();
  }

  /** For one that is due. If the line is full, it is left for a later visit. */
  void offer(Alert alert) {
    Position id = alert.id();
    if (!isRepeat(id)) {
      if (line.hasRoom()) {
        deliver(alert);
      }
    } else if (alert.party().isNone()) {
      line.awaitTurn(alert, () -> repeat(alert));
    } else {
      // These are many, and far smaller while they stay encoded.
      line.awaitTurn(alert, () -> repeat(term.ledger().partyAlerts().get(id)));
    }
  }

  /** Of one workspace. */
  void drop(List<Alert> alerts) {
    if (!alerts.isEmpty()) {
      line.noteDropped(alerts.size());
      forget(alerts);
    }
  }

  void afterSplit() {
    resendAtMs
        .keySet()
        .removeIf(
            id ->
                !term.pipeline().owns(id.firstOfWorkspace())
                    && term.ledger().partyAlerts().get(id) == null);
  }

  /** While it waited, it may have been dropped, or have passed to another leader. */
  private void repeat(@Nullable Alert alert) {
    if (alert != null
        && resendAtMs.getOrDefault(alert.id(), UNDER_WAY) != UNDER_WAY
        && term.pipeline().owns(alert.position())) {
      deliver(alert);
    }
  }

  private void deliver(Alert alert) {
    resendAtMs.put(alert.id(), UNDER_WAY);
    line.send(alert, taken -> term.node().soon(() -> sent(alert, taken)));
  }

  private void sent(Alert alert, boolean taken) {
    if (taken) {
      forget(List.of(alert));
    } else {
      long nowMs = term.time().nowMs();
      resendAtMs.replace(
          alert.id(),
          nowMs
              + Math.clamp((nowMs - alert.raisedAtMs()) / 2, SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS));
    }
  }

  private void forget(List<Alert> alerts) {
    Alert first = alerts.getFirst();
    List<Position> ids = alerts.stream().map(Alert::id).toList();
    if (!term.pipeline().owns(first.position())) {
      // The split may yet fail, and then they must come due again.
      ids.forEach(resendAtMs::remove);
      return;
    }
    ids.forEach(id -> resendAtMs.put(id, UNDER_WAY));
    if (first.party().isNone()) {
      term.pipeline()
          .submit(
              new AlertCommand.Forget(first.position(), first.workspace(), ids),
              _ -> ids.forEach(resendAtMs::remove));
    } else {
      ids.forEach(
          id ->
              term.pipeline()
                  .submit(new SubjectCommand.ForgetAlert(id), _ -> resendAtMs.remove(id)));
    }
    term.pipeline().keepTicking();
  }
}
