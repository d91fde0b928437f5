package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.PartyAlerts;
import io.tallyhall.ledger.subjects.Destination;
import io.tallyhall.ledger.subjects.PartyThresholds;
import io.tallyhall.ledger.subjects.SubjectRow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Brings the rows of a workspace's subjects and members to {@link PartyThresholds}. */
record PartyLooks(LedgerState ledger, Account account) {
  private static final int ROWS_AT_ONCE = 512;
  private static final int ALERT_BYTES_AT_ONCE = 32 << 10;

  /** A holder may adopt a change of cluster format 9 before its own log has that format. */
  boolean goByMarksOn(Limit limit) {
    return ledger.usesFormat9() || !limit.alertPast().stints().isEmpty();
  }

  /** Makes a change of the row's counter there, if it has one. The caller stores the row. */
  void around(Party party, SubjectRow row, @Nullable Destination in, Runnable change) {
    if (in != null && PartyThresholds.concern(in.limit()) && goByMarksOn(in.limit())) {
      raise(thresholdsOf(party, row).around(in.limit(), in.period(), change).raised());
    } else {
      change.run();
    }
  }

  /** Where work of that period counts. A successor's counter knows only the end of its period. */
  Destination destinationOf(Limit met, Period metIn) {
    Destination counted = Destination.of(account.limitSet(), met, metIn);
    int limit = counted.limit().id();
    long endMs = counted.period().endMs();
    if (limit == met.id() && endMs == metIn.endMs()) {
      return counted;
    }
    return new Destination(
        counted.limit(),
        account.hasPeriod(limit, endMs - 1)
            ? account.peek(limit, endMs - 1).period()
            : new Period(metIn.startMs(), endMs));
  }

  /** Before a change of the whole row. Returns whether it must be stored. */
  boolean catchUp(Party party, SubjectRow row) {
    if (!ledger.usesFormat9()) {
      return false;
    }
    PartyThresholds thresholds = thresholdsOf(party, row).catchUp();
    raise(thresholds.raised());
    return thresholds.hasNews();
  }

  /** One step of the sweep that follows a change of a limit. The account must be edited. */
  void sweepSome() {
    List<SubjectRow> rows = new ArrayList<>();
    ledger
        .subjects()
        .scan(
            requireNonNull(account.untoldFrom()),
            row ->
                row.position().workspace() == account.slot().workspace()
                    && rows.add(row)
                    && rows.size() <= ROWS_AT_ONCE);
    long bytes = 0;
    int next = 0;
    while (next < Math.min(rows.size(), ROWS_AT_ONCE) && bytes < ALERT_BYTES_AT_ONCE) {
      bytes += sweep(rows.get(next++));
    }
    account.setUntoldFrom(next < rows.size() ? rows.get(next).position() : null);
  }

  /** That drops old counters, which the sweep may not have reached. The caller stores the row. */
  void beforeTidying(SubjectRow row) {
    Party party = account.untoldFrom() == null ? Party.NONE : partyOf(row);
    if (!party.isNone()) {
      row.follow(account.limitSet());
      catchUp(party, row);
    }
  }

  /** Returns the bytes of the alerts that it raised. */
  private long sweep(SubjectRow row) {
    if (row.rank() != account.rank() || !row.isRememberedBy(account.limitSet())) {
      return 0;
    }
    Party party = partyOf(row);
    if (party.isNone()) {
      return 0;
    }
    row.follow(account.limitSet());
    PartyThresholds thresholds = thresholdsOf(party, row).catchUp();
    if (thresholds.hasNews()) {
      ledger.subjects().store(row, account.limitSet(), ledger);
    }
    return raise(thresholds.raised());
  }

  /**
   * None for a member that has had no call since cluster format 9 began, if its subject has no row.
   * Such a member is judged at its next call.
   */
  private Party partyOf(SubjectRow row) {
    Party own = row.party();
    if (!own.isNone() || row.name() == null) {
      return own;
    }
    Position at = row.position();
    List<Party> found = new ArrayList<>(1);
    ledger
        .subjects()
        .scan(
            new Position(at.workspace(), at.keyHigh() & ~1L, 0),
            subject -> {
              if (subject.position().keyHigh() != (at.keyHigh() & ~1L)) {
                return false;
              }
              Party party = Party.of(subject.name(), row.name());
              return !SubjectRow.positionOf(account, party, row.level()).equals(at)
                  || !found.add(party);
            });
    return found.isEmpty() ? Party.NONE : found.getFirst();
  }

  private PartyThresholds thresholdsOf(Party party, SubjectRow row) {
    return new PartyThresholds(account.name(), party, account.limitSet(), row, ledger.timeMs());
  }

  /** Returns their bytes. */
  long raise(List<Alert> alerts) {
    long bytes = 0;
    for (Alert alert : alerts) {
      ledger.partyAlerts().add(alert);
      bytes +=
          PartyAlerts.heapBytesFor(
              account.name(), alert.party(), alert.usage().name(), alert.usage().meter());
    }
    new AlertWork(ledger, account).charge(bytes);
    return bytes;
  }
}
