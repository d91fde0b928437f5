package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.state.LedgerState;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes a caller's change once, however many copies of it come. */
final class RecordedChange {
  private RecordedChange() {}

  /**
   * Its record lasts for the retention. If it changed the limit set, the account remembers it too,
   * by count.
   *
   * @param make gives the answer, or null if the change cannot be judged yet and must be logged
   *     again
   * @param alwaysRemembered as in version 1
   */
  static Outcome.@Nullable Changed apply(
      LedgerState ledger,
      Account before,
      Request.OnWorkspace request,
      boolean alwaysRemembered,
      Supplier<@Nullable Answer> make) {
    Answer earlier = before.changes().answerTo(request);
    if (earlier != null) {
      return outcomeOf(earlier, before);
    }
    long limitSetVersion = before.limitSet().version();
    Answer answer = make.get();
    if (answer == null) {
      return null;
    }
    Account after =
        requireNonNullElse(ledger.accounts().find(before.slot(), before.name()), before);
    Outcome.Changed changed = outcomeOf(answer, after);
    Position recordAt = PastChange.positionOf(request);
    boolean isGrant = request instanceof Request.Grant;
    if (recordAt != null && (!isGrant || isNewGrant(answer))) {
      PastChange past = Rulebook.of(ledger).pastOf(request, answer);
      if (!isGrant && (alwaysRemembered || after.limitSet().version() != limitSetVersion)) {
        ledger.accounts().edit(after).remember(List.of(past));
      }
      long nowMs = ledger.timeMs();
      ledger
          .records()
          .put(recordAt, nowMs, new KeyRecord.LimitChange(nowMs, past, changed.limitSetVersion()));
    }
    return changed;
  }

  private static Outcome.Changed outcomeOf(Answer answer, Account account) {
    boolean bindsHolders =
        !(answer instanceof Answer.Refused
            || answer instanceof Answer.Conflict
            || answer instanceof PlanView);
    return new Outcome.Changed(answer, bindsHolders ? account.limitSet().version() : 0);
  }

  private static boolean isNewGrant(Answer answer) {
    return answer instanceof Answer.Granted granted && !granted.replayed();
  }
}
