package io.tallyhall.restore;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.command.StoredPlan;
import io.tallyhall.ledger.limits.FilledPut;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.state.Plans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives the fields that logged PUTs left out the values that the old cluster gave them. */
final class FilledLines {
  /** What stays of a line however it is filled. */
  private record Id(String place, String name, long timeMs, long version) {
    static Id of(ChangeLine line) {
      return new Id(line.place(), line.name(), line.timeMs(), line.version());
    }
  }

  private record Put(Request.PutLimit given, FilledPut filled) {}

  private final List<LoggedChange> log;
  private final Map<Id, Put> puts = new HashMap<>();

  /** As if only single limits had changed since the image. {@link #refill} adds the rest. */
  FilledLines(
      List<LoggedChange> log, LimitSet imaged, long imageMs, Formats formats, Doubts doubts) {
    this.log = log;
    var since = new LimitHistory(imaged);
    List<ChangeLine> lines = LoggedChange.only(ChangeLine.class, log).toList();
    boolean versioned = lines.stream().allMatch(line -> line.isGrant() || line.version() > 0);
    Comparator<ChangeLine> order =
        Comparator.comparingLong((ChangeLine line) -> versioned ? line.version() : 0)
            .thenComparingLong(ChangeLine::timeMs);
    for (ChangeLine line : lines.stream().sorted(order).toList()) {
      boolean isLater =
          line.version() > 0
              ? line.version() > imaged.versionOf(line.name())
              : line.timeMs() > imageMs;
      if (line.request() instanceof Request.PutLimit logged) {
        Limit live = since.latest().live(line.name());
        // An undated line does not say that it replaced a limit, but its period may show it.
        boolean isAnother =
            !line.isDated()
                && live != null
                && live.spec().period() != logged.spec().period()
                && !logged.replace();
        Request.PutLimit put =
            isAnother || formats.at(line.isDated() ? line.timeMs() : Answer.NEVER) < 7
                ? logged.withDefaults()
                : logged;
        FilledPut filled =
            isLater
                ? FilledPut.of(put, since.latest())
                : FilledPut.of(put, imaged, leftBy(line, imaged));
        puts.put(Id.of(line), new Put(put, filled));
        if (isLater
            && !formats.areKnown()
            && !FilledPut.of(logged, since.latest()).put().terms().equals(filled.put().terms())) {
          doubts.add(line.name(), line.timeMs(), Doubts.FROM_THEN_ON, Formats.LACKING);
        }
      }
      if (isLater && !line.isGrant()) {
        // The real replay reports what is wrong with a line.
        new Doubts()
            .attempt(
                "",
                () ->
                    since.change(
                        filled(line).request(), Math.max(line.timeMs(), since.lastChangeMs())));
      }
    }
  }

  /** The same for the lines of plans, which are in order of time. */
  static List<PlanLine> ofPlans(List<PlanLine> lines, Plans imaged, long imageMs, Formats formats) {
    Plans before = new Plans();
    Plans since = new Plans();
    imaged.items().forEach(since::add);
    List<PlanLine> filled = new ArrayList<>();
    for (PlanLine line : lines) {
      PlanChange change =
          formats.at(line.timeMs()) < 7 ? line.request().withDefaults() : line.request();
      boolean isEarlier = line.timeMs() < imageMs && line.version() <= imaged.lastNumber();
      Plans plans = isEarlier ? before : since;
      // The log may lack the earlier lines, but the image has all of its own version.
      StoredPlan left = imaged.get(change.plan());
      StoredPlan stored =
          isEarlier && left != null && left.plan().version() == line.version()
              ? left
              : plans.get(change.plan());
      if (stored != null && change.action() instanceof PlanChange.Put put) {
        change =
            new PlanChange(
                change.plan(), put.filledFrom(stored.plan(), stored.isDefault()), change.terms());
      }
      plans.makeAgain(change, line.version());
      filled.add(
          new PlanLine(
              line.place(), change.withDefaults(), line.sentAtMs(), line.timeMs(), line.version()));
    }
    return filled;
  }

  /** Once it is known which limits the change met. */
  TimedChange refill(TimedChange change, LimitSet met) {
    puts.computeIfPresent(
        Id.of(change.line()), (_, put) -> new Put(put.given, FilledPut.of(put.given, met)));
    return change.of(filled(change.line()));
  }

  List<LoggedChange> log() {
    return log.stream().map(each -> each instanceof ChangeLine line ? filled(line) : each).toList();
  }

  /** Notes each PUT that went on from a deleted limit. */
  void addTo(Events events, Formats formats) {
    LoggedChange.only(ChangeLine.class, log)
        .forEach(
            line -> {
              Put put = puts.get(Id.of(line));
              Limit old = put == null ? null : put.filled.predecessor();
              if (old != null && formats.at(line.isDated() ? line.timeMs() : Answer.NEVER) >= 7) {
                events.notePredecessor(filled(line), old.spec());
              }
            });
  }

  private ChangeLine filled(ChangeLine line) {
    Put put = puts.get(Id.of(line));
    return put == null || !(line.request() instanceof Request.PutLimit)
        ? line
        : line.asking(put.filled.put());
  }

  private static @Nullable Limit leftBy(ChangeLine line, LimitSet imaged) {
    return line.version() == imaged.versionOf(line.name())
        ? imaged.live(line.name())
        : imaged.namesakes(line.name()).stream()
            .filter(it -> it.wasLiveAt(line.timeMs()))
            .findAny()
            .orElse(imaged.live(line.name()));
  }
}
