package io.tallyhall.range.plans;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.command.PlanCommand;
import io.tallyhall.ledger.command.StoredPlan;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * At the range that has the plans: takes each apply through the keyspace, one step at a time. Only
 * its end is logged. A new leader begins again, and passes over the workspaces that are done.
 */
final class PlanApplier {
  private static final long SEND_AGAIN_NANOS = 200_000_000;

  private static final class Run {
    final StoredPlan stored;
    @Nullable Position cursor = Position.MIN;
    long stepId;
    long sentAtNanos;
    long skipped;

    Run(StoredPlan stored) {
      this.stored = stored;
    }
  }

  private final LeaderTerm term;
  private final LeaderContext node;
  private @Nullable Run run;

  PlanApplier(LeaderTerm term) {
    this.term = term;
    node = term.node();
  }

  /**
   * True while a plan is being applied. They take turns in the order in which they were asked for.
   */
  boolean tick() {
    StoredPlan oldest = term.ledger().plans().oldestRun();
    if (oldest == null) {
      run = null;
    } else if (run == null || run.stored.run() != oldest.run()) {
      run = new Run(oldest);
      run.stepId = newId();
      send(run);
    } else if (node.nanos() - run.sentAtNanos >= SEND_AGAIN_NANOS) {
      send(run);
    }
    return oldest != null;
  }

  void receive(PlanMessage.Progress progress) {
    Run current = run;
    if (current == null || current.stepId != progress.id()) {
      return;
    }
    boolean advanced = !Objects.equals(progress.next(), current.cursor);
    current.cursor = progress.next();
    current.skipped += progress.skipped();
    current.stepId = newId();
    if (current.cursor == null) {
      term.pipeline()
          .submit(
              new PlanCommand.Applied(
                  current.stored.plan().name(), current.stored.run(), current.skipped));
    } else if (advanced) {
      send(current);
    }
  }

  private void send(Run current) {
    current.sentAtNanos = node.nanos();
    if (current.cursor != null) {
      node.messenger()
          .send(
              current.cursor,
              new PlanMessage.Apply(current.stepId, requireNonNull(current.stored.applied()))
                  .encode());
    }
  }

  private long newId() {
    return node.random().nextLong(Long.MAX_VALUE);
  }
}
