package io.tallyhall.range.escrow;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Runs a task at home after a census. */
public final class CensusTask extends CensusListener {
  private final Consumer<Census> task;
  private final Runnable failed;
  private final boolean takesAny;

  private CensusTask(LeaderTerm term, Consumer<Census> task, Runnable failed, boolean takesAny) {
    super(term);
    this.task = task;
    this.failed = failed;
    this.takesAny = takesAny;
  }

  /** {@code failed} runs instead if no census is complete in time, or home is elsewhere. */
  public static CensusTask afterNext(LeaderTerm term, Consumer<Census> task, Runnable failed) {
    return new CensusTask(term, task, failed, true);
  }

  /** The same, but it waits for expired holds, and for keys that an earlier close has put off. */
  public static CensusTask beforeAClose(LeaderTerm term, Runnable task, Runnable failed) {
    return new CensusTask(term, _ -> task.run(), failed, false);
  }

  @Override
  protected List<PeriodRef> periodRefs(Account account, long timeMs) {
    return List.of();
  }

  @Override
  protected long holdsEndedByMs(Account account) {
    return 0;
  }

  @Override
  boolean mayCloseASpan() {
    return !takesAny;
  }

  @Override
  boolean tryAnswer(Account account, Census census, long timeMs, Map<Object, Answer> given) {
    boolean suits = takesAny || sinceMs <= census.holdsEndedThroughMs();
    if (suits) {
      term.node().soon(() -> task.accept(census));
    }
    return suits;
  }

  @Override
  void refuse(String reason) {
    giveUp();
  }

  @Override
  protected void giveUp() {
    term.node().soon(failed);
  }

  @Override
  protected void evict() {
    giveUp();
  }
}
