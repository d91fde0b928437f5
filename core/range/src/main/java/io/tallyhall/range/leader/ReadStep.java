package io.tallyhall.range.leader;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.command.Outcome;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A read that takes a place in the log, which makes its answer linearizable. */
public final class ReadStep extends AttemptStep {
  private final Supplier<@Nullable Answer> read;

  private ReadStep(LeaderTerm term, RangeAttempt attempt, Supplier<@Nullable Answer> read) {
    super(term, attempt, false);
    this.read = read;
  }

  /** If {@code read} returns null it has taken the call over. */
  public static void submit(
      LeaderTerm term, RangeAttempt attempt, Supplier<@Nullable Answer> read) {
    term.pipeline().submit(null, new ReadStep(term, attempt, read));
  }

  @Override
  public void applied(Outcome outcome) {
    if (!term.pipeline().owns(attempt.position())) {
      term.node().redispatch(attempt);
      return;
    }
    Answer answer = read.get();
    if (answer != null) {
      attempt.reply(answer);
    }
  }
}
