package io.tallyhall.restore;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.WorkspaceSettings;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the logs say of the beginning of a workspace that had no limit in the backup. It got the
 * default plan if a call came before its first PUT, and that call may be in no log.
 */
final class SignUp {
  enum Verdict {
    GOT_THE_PLAN,

    WENT_WITHOUT,
    UNKNOWN,

    /** It ended with limits of its own, and nothing says since when it had them. */
    UNDATED
  }

  /** Of the first logged work or release; {@link Answer#NEVER} if there is none. */
  final long firstCallMs;

  /** Whether an answer since the backup has a version that only the default plan gives. */
  final boolean isShownByAVersion;

  private final MissingChanges.Clocks clocks;
  private final List<WorkLine> calls;

  /** Of single limits, since the backup, and in the order in which they were sent. */
  private final List<ChangeLine> changes;

  /** The limits that it had in the end, if they were given without their times. */
  private final List<ChangeLine> undated;

  private final boolean hasAWorkspaceLine;
  private final long firstOverrideMs;

  SignUp(List<WorkLine> calls, List<LoggedChange> log, MissingChanges.Clocks clocks) {
    this.calls = calls;
    this.clocks = clocks;
    long sinceMs = Math.max(clocks.imageMs(), clocks.restoredAtMs()) - clocks.errorMs();
    firstCallMs = calls.stream().mapToLong(WorkLine::timeMs).min().orElse(Answer.NEVER);
    changes =
        LoggedChange.only(ChangeLine.class, log)
            .filter(line -> line.isDated() && line.timeMs() >= sinceMs)
            .sorted(Comparator.comparingLong(ChangeLine::sentAtMs))
            .toList();
    undated = LoggedChange.only(ChangeLine.class, log).filter(line -> !line.isDated()).toList();
    hasAWorkspaceLine =
        LoggedChange.only(WorkspaceLine.class, log).anyMatch(line -> line.timeMs() >= sinceMs);
    isShownByAVersion =
        LongStream.concat(
                changes.stream().mapToLong(ChangeLine::version),
                LoggedChange.only(WorkspaceLine.class, log)
                    .filter(line -> line.timeMs() >= sinceMs)
                    .mapToLong(WorkspaceLine::version))
            .anyMatch(version -> version >= WorkspaceSettings.VERSION_OF_THE_DEFAULT);
    firstOverrideMs =
        LoggedChange.only(LoggedChange.OfOverride.class, log)
            .mapToLong(LoggedChange.OfOverride::timeMs)
            .filter(timeMs -> timeMs >= sinceMs)
            .min()
            .orElse(Answer.NEVER);
  }

  /** When it got the plan, if it did; {@link Answer#NEVER} if no line can have needed it. */
  long atMs() {
    if (hasOnlyRows()) {
      return clocks.imageMs();
    }
    return beganWithALoggedCall()
        ? firstCallMs
        : Math.max(clocks.imageMs(), firstChangeMs() - clocks.errorMs());
  }

  /** By the logs' times, which may be off. */
  boolean beganWithALoggedCall() {
    return !hasOnlyRows() && firstCallMs <= firstChangeMs();
  }

  /** A call that billed nothing may have signed it up. */
  private boolean hasOnlyRows() {
    return !undated.isEmpty()
        && !hasAWorkspaceLine
        && Math.min(firstCallMs, firstChangeMs()) == Answer.NEVER;
  }

  /** {@code editions} are the default plans that it can have got, and their later applies. */
  Verdict verdictOn(Plan plan, List<Plan> editions, ChangeRule rule) {
    if (isShownByAVersion) {
      return Verdict.GOT_THE_PLAN;
    } else if (hasOnlyRows()) {
      return editions.stream().anyMatch(this::endedWith)
          ? Verdict.GOT_THE_PLAN
          : Verdict.WENT_WITHOUT;
    } else if (changes.stream().anyMatch(line -> rulesOut(plan, line, rule))) {
      return Verdict.WENT_WITHOUT;
    } else if (mayHaveBegunUndated(plan) && editions.stream().noneMatch(this::endedWith)) {
      return hasAWorkspaceLine && rule != ChangeRule.FORMAT_6
          ? Verdict.WENT_WITHOUT
          : Verdict.UNDATED;
    } else if (changes.isEmpty()) {
      return Verdict.GOT_THE_PLAN;
    }
    ChangeLine first = changes.getFirst();
    boolean metItsLimit =
        plan.limit(first.name()) != null
            && changes.stream()
                .filter(line -> line.name().equals(first.name()))
                .noneMatch(
                    line -> line.request() instanceof Request.PutLimit && line.version() <= 1);
    if (metItsLimit
        || Math.min(firstCallMs, firstOverrideMs) < first.sentAtMs() - clocks.errorMs()
        || plan.limits().stream().anyMatch(limit -> isNeeded(limit.spec().meter()))) {
      return Verdict.GOT_THE_PLAN;
    }
    // Before format 7 no answer shows the plan, and a denied call is in no log.
    return Verdict.UNKNOWN;
  }

  /** Whether a limit that no dated line has can have come first, and no call needed the plan. */
  private boolean mayHaveBegunUndated(Plan plan) {
    return undated.stream()
            .anyMatch(row -> changes.stream().noneMatch(line -> line.name().equals(row.name())))
        && plan.limits().stream()
            .map(limit -> limit.spec().meter())
            .filter(
                meter ->
                    Stream.concat(undated.stream(), changes.stream())
                        .noneMatch(it -> caps(it, meter)))
            .noneMatch(meter -> isUsedBefore(meter, Answer.NEVER));
  }

  private boolean endedWith(Plan plan) {
    return undated.stream().filter(row -> changesNothingOf(plan, row)).count()
        >= plan.limits().size();
  }

  private static boolean caps(ChangeLine line, String meter) {
    return line.request() instanceof Request.PutLimit put && put.spec().meter().equals(meter);
  }

  private static boolean rulesOut(Plan plan, ChangeLine line, ChangeRule rule) {
    return rule == ChangeRule.FORMAT_6
        ? line.version() == 1 && plan.limit(line.name()) != null && !changesNothingOf(plan, line)
        : line.version() > 0;
  }

  /** The workspace may have given the plan's limit a calendar of its own. */
  private static boolean changesNothingOf(Plan plan, ChangeLine line) {
    PlanLimit own = plan.limit(line.name());
    return own != null
        && line.request() instanceof Request.PutLimit put
        && put.terms()
            .equals(
                own.with(own.spec().withCalendar(put.spec().timeZone(), put.spec().anchorMs())));
  }

  /** Whether a call used that meter before any logged PUT can have capped it. */
  private boolean isNeeded(String meter) {
    long cappedMs =
        changes.stream()
            .filter(line -> caps(line, meter))
            .mapToLong(line -> line.sentAtMs() - clocks.errorMs())
            .findFirst()
            .orElse(changes.getFirst().timeMs() + clocks.errorMs());
    return isUsedBefore(meter, cappedMs);
  }

  private boolean isUsedBefore(String meter, long timeMs) {
    return calls.stream()
        .anyMatch(call -> call.timeMs() < timeMs && call.amounts().toMap().containsKey(meter));
  }

  private long firstChangeMs() {
    return Math.min(
        firstOverrideMs, changes.isEmpty() ? Answer.NEVER : changes.getFirst().sentAtMs());
  }
}
