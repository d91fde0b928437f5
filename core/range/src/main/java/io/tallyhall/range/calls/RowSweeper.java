package io.tallyhall.range.calls;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.SubjectCommand;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.TablePart;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Logs the end of subjects' rows that have gone stale, and of pins that have run out. */
public final class RowSweeper {
  private static final int LEAST_AT_ONCE = 64;

  /**
   * All rows may fall due at one midnight. At a batch a tick, they are then gone within a minute.
   */
  private static final int BATCHES_PER_TABLE = 2_000;

  private final LeaderTerm term;
  private final LedgerState ledger;
  private boolean logging;

  public RowSweeper(LeaderTerm term) {
    this.term = term;
    ledger = term.ledger();
  }

  public long soonestDueMs() {
    return Math.min(ledger.subjects().soonestDueMs(), ledger.pinnedBindings().soonestDueMs());
  }

  /** True while there may be more to do. */
  public boolean sweep() {
    if (!logging
        && soonestDueMs() <= term.time().nowMs()
        && term.pipeline().owns(ledger.bounds().first())) {
      int rows = sweep(ledger.subjects(), SubjectCommand.Tidy::new);
      int pins = sweep(ledger.pinnedBindings(), SubjectCommand.Unpin::new);
      if (rows + pins > 0) {
        logging = true;
        term.pipeline().submit(null, _ -> logging = false);
      }
    }
    return logging;
  }

  private int sweep(TablePart<?> part, Function<Position, Command> end) {
    int most = LEAST_AT_ONCE + part.size() / BATCHES_PER_TABLE;
    List<Position> due = new ArrayList<>();
    part.scanDue(term.time().nowMs(), position -> due.add(position) && due.size() < most);
    due.forEach(position -> term.pipeline().submit(end.apply(position)));
    return due.size();
  }
}
