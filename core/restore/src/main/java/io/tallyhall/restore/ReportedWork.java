package io.tallyhall.restore;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.command.EndedHold;
import io.tallyhall.ledger.command.Fit;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One workspace's keys that have a report, in the log or in the backup. Their lines give totals, so
 * each is turned into one line for each bill: the hold's commit, and every later addition.
 */
final class ReportedWork {
  /**
   * One bill of such a key.
   *
   * @param inBackup its record, if the backup has billed it
   * @param undated whether it is an addition that has only the time of its hold
   * @param holdMs for a new addition, when its hold was admitted; otherwise 0
   * @param expiredUnused whether it stands for a hold whose first report came after its end
   */
  record Bill(
      KeyRecord.@Nullable Work inBackup,
      boolean isAddition,
      boolean undated,
      long holdMs,
      boolean expiredUnused) {
    static final Bill COMMIT = new Bill(null, false, false, 0, false);
    static final Bill EXPIRY = new Bill(null, false, false, 0, true);
  }

  private final WorkLog work;
  private final LimitSet limits;
  private final Formats formats;
  private final IdentityHashMap<WorkLine, Bill> bills = new IdentityHashMap<>();

  /** With the time under which the last record of each is stored. */
  private record Stored(EndedHold ended, long atMs) {}

  private final Map<Position, Hold> openHolds = new HashMap<>();
  private final Map<Position, Stored> stored = new HashMap<>();

  /** The newest addition of each key whose own record the backup lacks. */
  private final Map<Position, KeyRecord.Addition> orphans = new HashMap<>();

  /** The limits are the backup's. */
  ReportedWork(WorkLog work, LimitSet limits, Formats formats) {
    this.formats = formats;
    this.work = work;
    this.limits = limits;
  }

  /** Null unless {@link #billsOf} made that line. */
  @Nullable Bill billOf(WorkLine line) {
    return bills.get(line);
  }

  /** Null if the key has no report, or its reports were refused and its work was recorded. */
  @Nullable List<WorkLine> billsOf(WorkLine line, @Nullable Hold open) {
    if (line.op() == Op.CHARGE) {
      return null;
    } else if (open != null) {
      return open.progress() != null || work.hasReports(line) ? ofOpenHold(line, open) : null;
    }
    RestoreItem.OfRecord own = work.recordAt(line.position());
    List<KeyRecord.Addition> added = work.additionsAt(line.position());
    if (own != null && EndedHold.takesReports(own.record())) {
      var ended = new EndedHold((KeyRecord.HoldEnd) own.record(), last(added));
      boolean refused = !(own.record() instanceof KeyRecord.Work) && work.isReleased(line);
      if (ended.isReleased() || (!ended.hasReport() && (refused || !work.hasReports(line)))) {
        return null;
      }
      stored.put(line.position(), new Stored(ended, own.endedAtMs()));
      return ofEndedHold(line, ended.end(), added);
    } else if (own == null && !added.isEmpty()) {
      return ofOrphanedAdditions(line, added);
    }
    return work.hasReports(line) && !work.hasEnded(line) ? ofUnknownHold(line) : null;
  }

  /** A refund shows that the hold had ended, which billed its reports even if no line has them. */
  List<WorkLine> billsBefore(WorkLine refund, @Nullable Hold open) {
    if (open == null || open.progress() == null) {
      return List.of();
    }
    Amounts totals = limits.amountsOf(open.progress().totals());
    return commitAndAdd(
        refund.billing(Op.COMMIT, totals, open.decidedAtMs()), Bill.COMMIT, List.of());
  }

  /** The backup's open hold, whose party and line item the key's late reports share. */
  @Nullable Hold openHoldOf(WorkLine line) {
    return openHolds.isEmpty() ? null : openHolds.get(line.position());
  }

  private List<WorkLine> ofOpenHold(WorkLine line, Hold hold) {
    openHolds.put(line.position(), hold);
    List<WorkLine> steps = work.totalsOf(line);
    Cost known =
        hold.progress() == null ? hold.cost().beyond(hold.cost()) : hold.progress().totals();
    WorkLine first = steps.getFirst();
    boolean isLate =
        first.timeMs() > hold.decidedAtMs() || (first.amounts().isZero() && steps.size() > 1);
    if (first.op() == Op.REPORT && isLate) {
      return commitAndAdd(
          first.billing(Op.COMMIT, limits.amountsOf(known), hold.decidedAtMs()),
          hold.progress() == null ? Bill.EXPIRY : Bill.COMMIT,
          steps);
    }
    Amounts totals = first.amounts().atLeast(limits.amountsOf(known));
    return commitAndAdd(
        first.billing(opOfCommit(first), totals, first.timeMs()), Bill.COMMIT, steps);
  }

  private List<WorkLine> ofUnknownHold(WorkLine line) {
    List<WorkLine> steps = work.totalsOf(line);
    WorkLine first = steps.getFirst();
    // A report of nothing only says when the hold began.
    Bill bill = first.amounts().isZero() && steps.size() > 1 ? Bill.EXPIRY : Bill.COMMIT;
    return commitAndAdd(first.billing(Op.COMMIT, first.amounts(), first.timeMs()), bill, steps);
  }

  private static Op opOfCommit(WorkLine line) {
    return line.op() == Op.REPORT ? Op.COMMIT : line.op();
  }

  private List<WorkLine> commitAndAdd(WorkLine commit, Bill bill, List<WorkLine> steps) {
    List<WorkLine> lines = new ArrayList<>(List.of(commit));
    bills.put(commit, bill);
    addExcess(steps, commit.amounts(), commit.timeMs(), commit.timeMs(), lines);
    return lines;
  }

  /**
   * The hold's own record is forgotten or lost. The first addition says what was billed before it,
   * so that commit is judged like any other that the backup lacks, and a lost one gets its record.
   */
  private List<WorkLine> ofOrphanedAdditions(WorkLine line, List<KeyRecord.Addition> added) {
    EndedHold.Link link = added.getFirst().link();
    WorkLine commit =
        line.billing(Op.COMMIT, limits.amountsOf(link.before()), link.holdDecidedAtMs());
    bills.put(commit, Bill.COMMIT);
    orphans.put(line.position(), added.getLast());
    List<WorkLine> lines = ofEndedHold(line, null, added);
    lines.addFirst(commit);
    return lines;
  }

  /** {@code end} is null if the backup lacks the hold's own record. */
  private List<WorkLine> ofEndedHold(
      WorkLine line, KeyRecord.@Nullable HoldEnd end, List<KeyRecord.Addition> added) {
    List<KeyRecord.Work> records = new ArrayList<>(added);
    if (end instanceof KeyRecord.Work commit) {
      records.addFirst(commit);
    }
    List<WorkLine> lines = new ArrayList<>();
    Amounts billed = Amounts.NONE;
    long lastMs = end == null ? 0 : end.decidedAtMs();
    for (KeyRecord.Work record : records) {
      boolean adds = record instanceof KeyRecord.Addition;
      lastMs = record.decidedAtMs();
      lines.add(
          line.billing(adds ? Op.RECORD : Op.COMMIT, limits.amountsOf(record.asked()), lastMs));
      bills.put(lines.getLast(), new Bill(record, adds, false, 0, false));
      billed =
          limits.amountsOf(
              record instanceof KeyRecord.Addition addition ? addition.totals() : record.asked());
    }
    long holdMs = end == null ? added.getFirst().link().holdDecidedAtMs() : end.decidedAtMs();
    addExcess(work.totalsOf(line), billed, holdMs, lastMs, lines);
    return lines;
  }

  private void addExcess(
      List<WorkLine> steps, Amounts before, long holdMs, long beforeMs, List<WorkLine> to) {
    Amounts billed = before;
    long timeMs = beforeMs;
    for (WorkLine step : steps) {
      Amounts excess = step.amounts().beyond(billed).withoutZeros();
      if (!excess.isEmpty()) {
        billed = billed.atLeast(step.amounts());
        timeMs = Math.max(timeMs, step.timeMs());
        to.add(step.billing(Op.RECORD, excess, timeMs));
        bills.put(to.getLast(), new Bill(null, true, step.timeMs() <= holdMs, holdMs, false));
      }
    }
  }

  /** Notes the record that a key's commit is restored with. */
  void noteCommit(RestoreItem.OfRecord commit) {
    var ended = new EndedHold((KeyRecord.HoldEnd) commit.record(), orphans.get(commit.position()));
    stored.put(commit.position(), new Stored(ended, commit.endedAtMs()));
  }

  /** In the order of a key's bills. There is none if the hold's own record is forgotten. */
  List<RestoreItem.OfRecord> recordAddition(WorkLine line, Cost excess, Fit fit) {
    Stored before = stored.get(line.position());
    if (before == null) {
      return List.of();
    }
    var added =
        new KeyRecord.Addition(
            line.timeMs(), before.ended.nextLink(formats.at(line.timeMs()) >= 7), excess, fit);
    long atMs = Math.max(before.atMs, line.timeMs());
    stored.put(line.position(), new Stored(new EndedHold(before.ended.end(), added), atMs));
    return List.of(new RestoreItem.OfRecord(added.positionFor(line.position()), atMs, added));
  }

  /**
   * For work that is restored under the record key of an expired hold. A line that does not name
   * its call may stand for a report, whose resend must then find the work billed. So does a commit
   * beside a release, which is a scope's bill below its reports.
   */
  List<RestoreItem.OfRecord> guardAgainstAReport(WorkLine line, Cost asked, Fit fit) {
    RestoreItem.OfRecord own = work.recordAt(line.position());
    boolean takesBack = line.op() == Op.COMMIT && work.isReleased(line);
    if ((line.namesItsCall() && !takesBack)
        || own == null
        || !EndedHold.takesReports(own.record())
        || !work.additionsAt(line.position()).isEmpty()) {
      return List.of();
    }
    noteCommit(own);
    return recordAddition(line, asked, fit);
  }

  private static KeyRecord.@Nullable Addition last(List<KeyRecord.Addition> added) {
    return added.isEmpty() ? null : added.getLast();
  }
}
