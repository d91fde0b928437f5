package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.SubjectCommand;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Sizes;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.Subjects;
import io.tallyhall.ledger.subjects.SubjectRow;

/** Applies a {@link SubjectCommand}. */
record SubjectChanges(LedgerState ledger) {
  private static final long PUT_OFF_MS = 60_000;

  Outcome apply(SubjectCommand command) {
    Position position = command.position();
    if (ledger.restoreState().isLoading() || !ledger.bounds().contains(position)) {
      return Outcome.Plain.MOVED;
    }
    switch (command) {
      case SubjectCommand.Bind bind ->
          ledger
              .pinnedBindings()
              .bind(position, new KeyRecord.Bound(bind.untilMs(), bind.offset()), ledger);
      case SubjectCommand.Unpin _ -> {
        KeyRecord.Bound pinned = ledger.pinnedBindings().get(position);
        if (pinned != null) {
          ledger.pinnedBindings().bind(position, pinned, ledger);
        }
      }
      case SubjectCommand.UnpinEnded _ -> ledger.pinnedBindings().unpin(position, ledger);
      case SubjectCommand.ForgetAlert _ -> ledger.partyAlerts().forget(position);
      case SubjectCommand.Tidy _ -> {
        SubjectRow row = ledger.subjects().get(position);
        if (row != null) {
          tidy(row);
        }
      }
      case SubjectCommand.Resize resize -> {
        return resize(resize);
      }
    }
    return Outcome.Plain.DONE;
  }

  private void tidy(SubjectRow row) {
    LimitSet limitSet = Subjects.limitsOf(row, ledger);
    if (limitSet == null) {
      ledger.subjects().drop(row);
      return;
    }
    Account account = ledger.accounts().get(row.position(), row.rank());
    if (ledger.usesFormat9() && account.changeDueAtMs() <= ledger.timeMs()) {
      // That change applies as of its instant, and may take an old counter over a threshold.
      ledger.subjects().putOff(row, ledger.timeMs() + PUT_OFF_MS, limitSet);
    } else {
      new PartyLooks(ledger, account).beforeTidying(row);
      Rulebook.of(ledger).tidy(row, limitSet, ledger.timeMs());
      ledger.subjects().store(row, limitSet, ledger);
    }
  }

  private Outcome resize(SubjectCommand.Resize resize) {
    SetOverride request = resize.request();
    Account account = ledger.accounts().find(resize.position(), request.workspace());
    Limit limit = account == null ? null : account.limitSet().live(request.name());
    if (account != null && account.changeDueAtMs() <= ledger.timeMs()) {
      return Outcome.Plain.SHORT;
    } else if (limit != null && limit.id() != resize.limit()) {
      return Outcome.Plain.NO_PERIOD;
    }
    Answer answer =
        account == null || limit == null
            ? LimitChanges.noSuchLimit(request.name())
            : resize(account, limit, request, resize.periodStartMs());
    Position recordAt = PastChange.positionOf(request);
    if (recordAt != null) {
      var past = new PastChange(request.changeId(), answer);
      ledger
          .records()
          .put(recordAt, ledger.timeMs(), new KeyRecord.LimitChange(ledger.timeMs(), past, 0));
    }
    return new Outcome.Changed(answer, 0);
  }

  private Answer resize(Account account, Limit limit, SetOverride request, long periodStartMs) {
    Per level = limit.spec().per();
    if (level != request.party().level()) {
      return new Answer.Refused(
          Status.INVALID,
          "name: the limit %s is per %s, not per %s"
              .formatted(limit.name(), level, request.party().level()));
    }
    SubjectRow row = ledger.subjects().of(account, request.party(), level);
    if (request.size() == null && !row.overrides(limit)) {
      return new Answer.Refused(
          Status.NOT_FOUND, "this %s has no override of %s".formatted(level, limit.name()));
    }
    var looks = new PartyLooks(ledger, account);
    looks.catchUp(request.party(), row);
    row.repay(account.limitSet(), ledger.claims().ofParties());
    row.dropEndedOverrides(account.limitSet(), ledger.timeMs(), Rulebook.of(ledger).changeRule());
    looks.around(
        request.party(),
        row,
        row.counterSince(limit, periodStartMs),
        () -> row.override(limit, requireNonNullElse(request.size(), Sizes.UNSET), periodStartMs));
    ledger.subjects().store(row, account.limitSet(), ledger);
    return new Answer.Limit(
        limit.name(), limit.spec(), row.size(limit, Answer.NEVER), limit.version());
  }
}
