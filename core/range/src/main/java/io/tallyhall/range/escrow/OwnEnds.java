package io.tallyhall.range.escrow;

import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.range.leader.ProposalPipeline;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A run of the late ends in home's own range, which are judged as they are logged. */
final class OwnEnds extends ClaimLine {
  private final ProposalPipeline pipeline;
  private final ArrayDeque<LateEnds.End> ends;
  private final Runnable logged;

  OwnEnds(ProposalPipeline pipeline, List<LateEnds.End> run, RunMark mark, Runnable logged) {
    this.pipeline = pipeline;
    this.logged = logged;
    ends = new ArrayDeque<>(run);
    note(mark, true);
    run.forEach(end -> add(end.endMs()));
  }

  @Override
  void submit(int count, @Nullable DenialGrounds inTurn) {
    for (int i = 0; i < count; i++) {
      ends.remove().claim(inTurn);
    }
    if (count > 0 && ends.isEmpty()) {
      pipeline.afterLog(logged);
    }
  }

  /** After a split some of them lie elsewhere, so the mark no longer holds. */
  void abandon() {
    miss(0);
    while (!isEmpty()) {
      take();
    }
    submit(ends.size(), null);
  }
}
