package io.tallyhall.ledger.backup;

import io.tallyhall.api.Op;
import io.tallyhall.ledger.limits.Period;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The logs, of which some times are written only to the second or minute. A restore takes such a
 * line at its written time. It also tries the work late, and then the changes and refunds late, and
 * names each period that is billed differently.
 */
public final class RoughLogs {
  /** In place of a workspace's name, for a plan's line. */
  private static final String EVERY_WORKSPACE = "";

  private final List<WorkLine> work;
  private final List<LoggedChange> changes;
  private final Map<String, Long> slacksMs;
  private final long clockErrorMs;

  /** By workspace, the place of its first rough line. */
  private final Map<String, String> examples = new HashMap<>();

  /** By workspace and written time, the latest instant of its rough work. */
  private final Map<String, NavigableMap<Long, Long>> spans = new HashMap<>();

  private long latestMs;

  /**
   * @param slacksMs by a rough line's place, how much later than its time it may have been
   */
  public RoughLogs(
      List<WorkLine> work,
      List<LoggedChange> changes,
      Map<String, Long> slacksMs,
      long clockErrorMs) {
    this.work = work;
    this.changes = changes;
    this.slacksMs = slacksMs;
    this.clockErrorMs = clockErrorMs;
    for (WorkLine line : work) {
      note(line.workspace(), line.place(), line.timeMs());
      if (slackMs(line.place()) > 0) {
        spans
            .computeIfAbsent(line.workspace(), _ -> new TreeMap<>())
            .merge(line.timeMs(), line.timeMs() + slackMs(line.place()), Math::max);
      }
    }
    for (LoggedChange change : changes) {
      switch (change) {
        case ChangeLine it -> note(it.request().workspace(), it.place(), it.timeMs());
        case TakeBackLine it -> note(it.request().workspace(), it.place(), it.timeMs());
        case WorkspaceLine it -> note(it.request().workspace(), it.place(), it.timeMs());
        case LoggedChange.OfOverride it -> note(it.request().workspace(), it.place(), it.timeMs());
        case PlanLine it -> note(EVERY_WORKSPACE, it.place(), it.timeMs());
        case LoggedChange.KnownPeriod _, LoggedChange.Revocation _, LoggedChange.OfFormat _ -> {}
      }
    }
  }

  private void note(String workspace, String place, long timeMs) {
    if (slackMs(place) > 0) {
      examples.putIfAbsent(workspace, place);
      latestMs = Math.max(latestMs, timeMs + slackMs(place));
    }
  }

  private long slackMs(String place) {
    return slacksMs.getOrDefault(place, 0L);
  }

  public boolean areExact() {
    return examples.isEmpty();
  }

  /** No rough line can be from later. */
  public long latestMs() {
    return latestMs;
  }

  /** A refund stays at its written time, unless its own key's work would pass it. */
  public List<WorkLine> lateWork() {
    Map<List<String>, Long> billedMs = new HashMap<>();
    for (WorkLine line : work) {
      if (line.op() != Op.REFUND) {
        billedMs.merge(List.of(line.workspace(), line.key()), late(line).timeMs(), Math::max);
      }
    }
    return work.stream()
        .map(
            line ->
                line.op() == Op.REFUND
                    ? line.notBefore(
                        billedMs.getOrDefault(List.of(line.workspace(), line.key()), 0L))
                    : late(line))
        .toList();
  }

  public List<WorkLine> workWithLateRefunds() {
    return work.stream().map(line -> line.op() == Op.REFUND ? late(line) : line).toList();
  }

  private WorkLine late(WorkLine line) {
    return line.notBefore(line.timeMs() + slackMs(line.place()));
  }

  /** Each counts as sent before the rough work that it may have preceded, so that the two race. */
  public List<LoggedChange> changes() {
    return changes.stream().map(change -> dated(change, Map.of())).toList();
  }

  public List<LoggedChange> lateChanges() {
    return changes.stream().map(change -> dated(change, slacksMs)).toList();
  }

  private LoggedChange dated(LoggedChange change, Map<String, Long> delaysMs) {
    if (change instanceof LoggedChange.OfOverride(String place, var request, long timeMs)) {
      return new LoggedChange.OfOverride(place, request, timeMs + delaysMs.getOrDefault(place, 0L));
    }
    if (!(change instanceof LoggedChange.Timed line)) {
      return change;
    }
    long timeMs = line.timeMs() + delaysMs.getOrDefault(line.place(), 0L);
    return switch (line) {
      case ChangeLine it ->
          new ChangeLine(
              it.place(),
              it.request(),
              racingFromMs(it.request().workspace(), it.sentAtMs()),
              it.isDated() ? timeMs : it.timeMs(),
              it.version(),
              it.periodStartMs(),
              it.periodLimit(),
              it.periodUsed(),
              it.byClustersClock());
      case TakeBackLine(String place, var request, long sentAtMs, _) ->
          new TakeBackLine(place, request, racingFromMs(request.workspace(), sentAtMs), timeMs);
      case WorkspaceLine it ->
          new WorkspaceLine(
              it.place(),
              it.request(),
              racingFromMs(it.request().workspace(), it.sentAtMs()),
              timeMs,
              it.version(),
              it.planVersion(),
              it.usage());
      case PlanLine it ->
          new PlanLine(it.place(), it.request(), it.sentAtMs(), timeMs, it.version());
    };
  }

  private long racingFromMs(String workspace, long sentAtMs) {
    NavigableMap<Long, Long> ofWork = spans.get(workspace);
    Map.Entry<Long, Long> span = ofWork == null ? null : ofWork.floorEntry(sentAtMs - clockErrorMs);
    // The clock's error will be taken off again.
    return span != null && span.getValue() >= sentAtMs - clockErrorMs
        ? span.getKey() + clockErrorMs
        : sentAtMs;
  }

  /** Has a merge that is yet to begin keep the bills that rough lines can affect. */
  public void watch(MergeReport report) {
    report.keepsBillsOf = it -> examples.containsKey(it) || examples.containsKey(EVERY_WORKSPACE);
  }

  /** Names in {@code report} what differs between two watched merges up to {@code endMs}. */
  public void compare(MergeReport asWritten, MergeReport late, long endMs, MergeReport report) {
    asWritten.bills.forEach(
        (workspace, bills) ->
            bills.forEachDifference(
                late.bills.getOrDefault(workspace, new Bills()),
                endMs,
                (limit, period) -> report.undetermined.add(doubt(workspace, limit, period))));
  }

  /** Likewise, what only {@link #lateChanges} leave open, since each then spans its whole time. */
  public void addDoubts(MergeReport asWritten, MergeReport late, MergeReport report) {
    late.undetermined.stream()
        .filter(it -> !asWritten.undetermined.contains(it))
        .forEach(it -> report.undetermined.add(doubt(it.workspace(), it.limit(), it.period())));
  }

  private MergeReport.Undetermined doubt(String workspace, String limit, Period period) {
    return new MergeReport.Undetermined(
        workspace,
        limit,
        period,
        "times to the millisecond, in place of such as that of "
            + examples.getOrDefault(workspace, examples.get(EVERY_WORKSPACE)));
  }
}
