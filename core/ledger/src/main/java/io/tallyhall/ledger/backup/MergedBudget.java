package io.tallyhall.ledger.backup;

import io.tallyhall.api.Op;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.Hold;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** One limit's totals for one period, over all holders, and the logged work that fell into it. */
final class MergedBudget {
  /** No hold is open for longer, even through an outage. */
  private static final long LONGEST_HOLD_MS = Rules.MAX_TTL_MS + WorkBiller.MISDATED_MS;

  /**
   * Logged work. That of a hold was done at some time after {@code timeMs}.
   *
   * @param covered the part that an open hold of the images had
   * @param fitted the part that is known to be no overage
   */
  private record Work(
      long timeMs, long amount, long covered, long fitted, boolean isCharge, boolean mayHaveHeld) {
    boolean endedBefore(TimedChange change) {
      return endedBefore(change.fromMs());
    }

    boolean endedBefore(long instantMs) {
      return timeMs + (mayHaveHeld ? LONGEST_HOLD_MS : 0) < instantMs;
    }
  }

  /** An open hold of the images that no line has ended. */
  private record Open(long expiresAtMs, long amount) {}

  final int limit;
  private final String meter;
  private final LimitKind kind;
  final Period period;

  /** Whether the true usage may be more than the images have. */
  boolean unsure;

  /** Whether this machine's zone rules have placed the period, and not the old cluster's. */
  boolean isComputed;

  /** The lines that the images lack. */
  private final List<Work> added = new ArrayList<>();

  /** Where keys were lost: all the lines, billed before or not. */
  private final List<Work> logged = new ArrayList<>();

  /** When holds began whose end the images lack. */
  private final List<Long> holdsBeganMs = new ArrayList<>();

  private final List<Open> open = new ArrayList<>();

  /** By time, the room that refunds which the images lack have given back. */
  final NavigableMap<Long, Long> roomGivenBack = new TreeMap<>();

  /** By the time of each holder's image, the work that it has. Home's comes before every event. */
  private final NavigableMap<Long, Long> workByImage = new TreeMap<>();

  /** From each instant on, what credit and rollover added to the cap that the images have. */
  final NavigableMap<Long, Long> creditSince = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  private Refunded imagedRefunds = Refunded.NONE;
  private Refunded loggedRefunds = Refunded.NONE;
  private long used;
  private long overage;
  private long held;
  private long holds;

  /** On a soft limit, beside its budget. */
  private long heldUnpaid;

  final MergedWindow window;

  /** What home has repaid of the overage of holders that are still to be added. */
  private long repaid;

  /** How much of the added work has been given its answer. */
  private long answered;

  MergedBudget(Limit limit, Period period) {
    this.limit = limit.id();
    meter = limit.spec().meter();
    kind = LimitKind.of(limit.spec());
    this.period = period;
    window = new MergedWindow(kind.windowMs());
  }

  /** Overage that home has repaid has been read as used, so it must stay so. */
  void add(Allotment holder, long imageMs) {
    workByImage.merge(
        imageMs, sum(holder.counters().used(), holder.counters().overage()), MergedBudget::sum);
    imagedRefunds = imagedRefunds.plus(holder.counters().refunded());
    repaid += holder.repaid();
    overage = sum(overage, holder.counters().overage());
    long moved = Math.min(repaid, overage);
    used += holder.counters().used() + moved;
    overage -= moved;
    repaid -= moved;
  }

  /** {@code imagedHold} is what the line's hold has in the images, or 0. */
  void bill(WorkLine line, long amount, long imagedHold, boolean wasHeld) {
    window.bill(amount, line.timeMs(), wasHeld);
    added.add(workOf(line, amount, Math.min(amount, imagedHold), wasHeld));
  }

  void noteLogged(WorkLine line, long amount, boolean mayBeHeld) {
    logged.add(workOf(line, amount, 0, mayBeHeld));
  }

  void refund(long timeMs, Refunded refunded) {
    loggedRefunds = loggedRefunds.plus(refunded);
    roomGivenBack.merge(timeMs, refunded.room(), MergedBudget::sum);
  }

  /** Without the room that refunds had given back by then. */
  long lessRefundsBy(TimedChange change, long taken) {
    return Math.max(
        0,
        taken
            - roomGivenBack.headMap(change.atMs(), true).values().stream()
                .reduce(imagedRoom(), MergedBudget::sum));
  }

  long roomGivenBackAfter(long timeMs) {
    return roomGivenBack.tailMap(timeMs, false).values().stream().reduce(0L, MergedBudget::sum);
  }

  long imagedRoom() {
    return imagedRefunds.room();
  }

  void noteHold(long beganMs) {
    holdsBeganMs.add(beganMs);
  }

  void noteOpen(Hold hold, long amount) {
    noteHold(hold.decidedAtMs());
    open.add(new Open(hold.expiresAtMs(), isSoft() ? amount : kind.need(Use.HOLD, 0, amount)));
  }

  boolean hasRoomForHold(long amount, PeriodLimit allowed) {
    long need = kind.need(Use.HOLD, 0, amount);
    return need == 0 || allowed.hasRoomForHolds(used, held + need);
  }

  long held() {
    return held;
  }

  Pool pool(PeriodLimit allowed) {
    return allowed.pool(used, held).with(window.merged());
  }

  void hold(long amount) {
    held += kind.need(Use.HOLD, 0, amount);
    heldUnpaid = sum(heldUnpaid, isSoft() ? amount : 0);
    holds++;
  }

  boolean isSoft() {
    return kind.isSoft();
  }

  long imagedWork() {
    return sum(used, overage);
  }

  boolean hasAddedWork() {
    return !added.isEmpty();
  }

  /** All that is known to have been done, whether or not it fitted. */
  long work() {
    return total(sum(used, overage), Work::amount);
  }

  /** With the open holds that last until then. */
  long takenAt(long timeMs) {
    return open.stream()
        .filter(hold -> hold.expiresAtMs >= timeMs)
        .mapToLong(Open::amount)
        .reduce(work(), MergedBudget::sum);
  }

  /** What must have fitted, since a charge is never overage. */
  long allowed() {
    return total(used, work -> work.isCharge ? work.amount : 0);
  }

  /** As {@link #allowed}, with what holds and logged shortfalls show to have fitted. */
  long fitted() {
    return total(used, Work::fitted);
  }

  /** If nothing was free from the images on, only their holds can have added to what is used. */
  long mostUsed(boolean nothingWasFree) {
    return nothingWasFree && !unsure ? total(used, Work::covered) : work();
  }

  long leastTakenAt(TimedChange cut) {
    return total(imagedBefore(cut), work -> work.endedBefore(cut) ? work.amount : 0);
  }

  /** The part of that which is known to be no overage. */
  long leastFittedAt(TimedChange change) {
    return total(used, work -> work.endedBefore(change) ? work.fitted : 0);
  }

  /** With what the holds of that moment went on to cover. */
  long leastUsedIfNoneOwedAt(TimedChange cut) {
    return total(
        imagedBefore(cut),
        work -> work.endedBefore(cut) ? work.amount : work.timeMs < cut.fromMs() ? work.fitted : 0);
  }

  private long imagedBefore(TimedChange cut) {
    return cut.defined() ? used : sum(used, overage);
  }

  /** No log says what a hold held, or when it ended. */
  long mostTakenAt(TimedChange cut) {
    return mayHaveHeldAt(cut) ? Rules.MAX_AMOUNT : workBegunBy(cut);
  }

  boolean mayHaveHeldAt(TimedChange cut) {
    return cut.defined()
        || holdsBeganMs.stream()
            .anyMatch(ms -> ms <= cut.throughMs() && ms + LONGEST_HOLD_MS >= cut.fromMs());
  }

  boolean mayHaveHeldAt(long timeMs) {
    return holdsBeganMs.stream().anyMatch(ms -> ms <= timeMs && ms + LONGEST_HOLD_MS >= timeMs);
  }

  long workBegunBy(TimedChange cut) {
    return workBegunBy(cut.throughMs());
  }

  long workBegunBy(long timeMs) {
    return total(sum(used, overage), work -> work.timeMs <= timeMs ? work.amount : 0);
  }

  long workEndedBefore(long timeMs) {
    long imaged = workByImage.headMap(timeMs, true).values().stream().reduce(0L, MergedBudget::sum);
    return total(imaged, work -> work.endedBefore(timeMs) ? work.amount : 0);
  }

  /** The overage that stays once the holds are released; 0 unless the log has added to it. */
  long excessOver(long cap) {
    return hasAddedWork() || unsure ? Math.max(0, work() - Math.max(cap, used)) : 0;
  }

  /** How much of the next added line fitted, as far as the lines' order tells. */
  long answer(long amount, long cap) {
    long free = Math.max(0, cap - used - held - overage - answered);
    long need = kind.paid(Use.RECORD, 0, amount, 0);
    answered = sum(answered, need);
    return amount - kind.shortfall(Use.RECORD, need, free, free);
  }

  BudgetCounters counters(long cap) {
    long owed = Math.max(0, work() - used);
    long room = Math.max(0, cap - used - held);
    // Nothing may be free beside overage, or a split during the restore would hand it out.
    long paid = Math.min(room, owed);
    return new BudgetCounters(
        room - paid,
        used + paid,
        held + heldUnpaid,
        holds,
        owed - paid,
        imagedRefunds.plus(loggedRefunds));
  }

  /**
   * The images and the log each count no work twice, so neither does the greater of them. It is
   * exact if the log has the whole period.
   */
  private long total(long imaged, ToLongFunction<Work> part) {
    long known = sumOf(added, part, imaged);
    return unsure ? Math.max(known, sumOf(logged, part, 0)) : known;
  }

  private static long sumOf(List<Work> lines, ToLongFunction<Work> part, long start) {
    return lines.stream().mapToLong(part).reduce(start, MergedBudget::sum);
  }

  private Work workOf(WorkLine line, long amount, long covered, boolean mayHaveHeld) {

    return new Work(
        line.timeMs(),
        kind.billed(amount),
        kind.billed(covered),
        isSoft() ? 0 : kind.billed(fitted(line, amount, covered, mayHaveHeld)),
        line.op() == Op.CHARGE && !mayHaveHeld && !isSoft(),
        mayHaveHeld);
  }

  /** The part of the line's amount that is known to be no overage. */
  long fitted(WorkLine line, long amount, long covered, boolean mayHaveHeld) {
    // Otherwise its hold may have expired first.
    boolean endedItsHold = !line.unanswered() && line.op() != Op.REPORT;
    return line.op() == Op.CHARGE && !mayHaveHeld
        ? amount
        : Math.max(endedItsHold ? covered : 0, line.leastFitted(meter, amount));
  }

  private static long sum(long one, long other) {
    return Math.min(Rules.MAX_AMOUNT, one + other);
  }
}
