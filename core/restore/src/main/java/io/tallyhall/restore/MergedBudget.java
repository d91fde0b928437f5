package io.tallyhall.restore;

import io.tallyhall.api.Op;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.SoleLedger;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.budget.Standing;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One limit's totals for one period, over all holders, and the logged work that fell into it. */
final class MergedBudget {
  /** What one holder's image adds to the totals. */
  private record Share(long imageMs, long used, long overage, Refunded refunded) {}

  final int limit;
  final String name;
  final Period period;
  final MergedWindow window;
  private final String meter;
  private final LimitKind kind;

  /** Whether the true usage may be more than the images have. */
  boolean unsure;

  /** Whether this machine's zone rules have placed the period, and not the old cluster's. */
  boolean isComputed;

  /** Whether anything was counted in it by home's last image, or by any holder's. */
  boolean isImaged;

  /** What the images' usage lacks. */
  private final List<Work> works = new ArrayList<>();

  /** The other lines, where keys were lost or a holder's image is later than home's. */
  private final List<Work> unbilled = new ArrayList<>();

  private final List<Share> shares = new ArrayList<>();
  private Refunded refunded = Refunded.NONE;
  private long used;
  private long overage;

  /** Where keys were lost: the sum of all the lines, billed before or not. */
  private long logged;

  /** Likewise, of the refunds until home's last image. */
  private Refunded loggedRefunds = Refunded.NONE;

  /** What home has repaid of the overage of holders that are still to be added. */
  private long repaid;

  MergedBudget(Limit limit, Period period) {
    this.limit = limit.id();
    name = limit.name();
    meter = limit.spec().meter();
    kind = LimitKind.of(limit.spec());
    this.period = period;
    window = new MergedWindow(kind.windowMs());
  }

  /** Overage that home has repaid has been read as used, so it must stay so. */
  void add(Allotment holder, long imageMs) {
    BudgetCounters own = holder.counters();
    count(own.refunded());
    repaid += holder.repaid();
    long moved = Math.min(repaid, own.overage());
    repaid -= moved;
    shares.add(new Share(imageMs, own.used() + moved, own.overage() - moved, own.refunded()));
    used += shares.getLast().used;
    overage = unpaidSum(overage, shares.getLast().overage);
  }

  /** For a refund from before home's last image. {@code isMissing} if no holder's counts it. */
  void noteLogged(Refunded refund, boolean isMissing) {
    loggedRefunds = loggedRefunds.plus(refund);
    if (isMissing) {
      count(refund);
    }
  }

  private void count(Refunded refund) {
    isImaged = true;
    refunded = refunded.plus(refund);
  }

  /** For a refund that is made again. A split may have left its count with a range that is lost. */
  void uncountFromLaterHolders(Refunded refund, long startMs) {
    Refunded earlier =
        shares.stream()
            .filter(it -> it.imageMs <= startMs)
            .map(Share::refunded)
            .reduce(Refunded.NONE, Refunded::plus);
    refunded =
        new Refunded(
            Math.max(earlier.amount(), refunded.amount() - refund.amount()),
            Math.max(earlier.room(), refunded.room() - refund.room()));
  }

  /**
   * @param hold the line's open hold in the images, if it has one in this period
   * @param held what that holds
   */
  void bill(WorkLine line, long amount, @Nullable Hold hold, long held, boolean wasHeld) {
    window.bill(amount, line.timeMs(), wasHeld);
    if (keepsWork()) {
      Work work = workOf(line, line.timeMs(), amount, Math.min(amount, held), wasHeld);
      works.add(
          hold == null
              ? work
              : new Work(
                  Work.Kind.IMAGED_HOLD,
                  line,
                  hold.decidedAtMs(),
                  amount,
                  work.fitted(),
                  held,
                  line.timeMs(),
                  work.endsByMs()));
    }
  }

  /** For a hold that billed nothing here. */
  void release(WorkLine line, long timeMs, long held, boolean isInAnImage) {
    if (keepsWork()) {
      works.add(
          Work.ofHold(
              isInAnImage ? Work.Kind.IMAGED_HOLD : Work.Kind.RELEASED_HOLD,
              line,
              timeMs,
              0,
              0,
              held));
    }
  }

  /** For an open hold of the images that no line ends. */
  void keep(Hold hold, long held, long reported) {
    long lastMs = hold.expiresAtMs() - 1;
    long size = isSoft() ? held : kind.need(Use.HOLD, 0, held);
    works.add(
        new Work(
            Work.Kind.OPEN_HOLD,
            hold,
            hold.decidedAtMs(),
            kind.billed(reported),
            0,
            size,
            lastMs,
            lastMs));
  }

  /** {@code isBilled} if it was given to {@link #bill} too. */
  void noteLogged(WorkLine line, long timeMs, long amount, boolean mayBeHeld, boolean isBilled) {
    logged = sum(logged, kind.billed(amount));
    if (!isBilled && keepsWork()) {
      unbilled.add(workOf(line, timeMs, amount, 0, mayBeHeld));
    }
  }

  /**
   * Once every line is noted. The images and the log each count no work or refund twice, so where
   * keys were lost the greater of them stands. What holders used after home's image is made again
   * as well, since home's events may lie before it. Both are taken to be the newest lines.
   */
  void finish(long startMs) {
    if (unsure && loggedRefunds.amount() > 0) {
      isImaged = true;
      refunded =
          new Refunded(
              Math.max(refunded.amount(), loggedRefunds.amount()),
              Math.max(refunded.room(), loggedRefunds.room()));
    }
    long known =
        works.stream()
            .filter(it -> it.kind() != Work.Kind.OPEN_HOLD)
            .mapToLong(Work::amount)
            .reduce(sum(used, overage), MergedBudget::sum);
    long missing = unsure ? Math.max(0, logged - known) : 0;
    List<Share> later =
        shares.stream().filter(it -> it.imageMs > startMs && period.endMs() > startMs).toList();
    long laterUsed = later.stream().mapToLong(Share::used).sum();
    long laterOverage = later.stream().mapToLong(Share::overage).reduce(0, MergedBudget::unpaidSum);
    long undated = laterUsed + laterOverage;
    unbilled.sort(Comparator.comparingLong(Work::timeMs));
    used -= laterUsed;
    overage = Math.max(0, overage - laterOverage);
    long surelyFitted =
        unbilled.stream().mapToLong(Work::fitted).reduce(0, MergedBudget::sum) - sum(used, overage);
    for (Work line : unbilled.reversed()) {
      if (missing + undated > 0) {
        // An earlier line may be one that the images have.
        Work part =
            line.part(
                missing + undated,
                line.timeMs() > startMs ? line.fitted() : Math.max(0, surelyFitted));
        surelyFitted -= part.fitted();
        long ofHolders = Math.max(0, part.amount() - missing);
        missing -= part.amount() - ofHolders;
        undated -= ofHolders;
        works.add(part);
      }
    }
    if (undated > 0) {
      long fromMs = period.isEndless() ? startMs : Math.max(startMs, period.startMs());
      long byMs = later.stream().mapToLong(Share::imageMs).max().orElseThrow();
      long fitted = isSoft() ? 0 : Math.max(0, undated - laterOverage);
      works.add(
          new Work(Work.Kind.UNDATED_USAGE, this, fromMs, undated, fitted, undated, fromMs, byMs));
    }
  }

  /** Gives each piece of work its final bounds in time, and puts them in order. */
  void place(UnaryOperator<Work> placing) {
    works.replaceAll(placing);
    works.sort(Comparator.comparingLong(Work::timeMs));
  }

  List<Work> works() {
    return works;
  }

  /** The usage and refunds that {@link #works} come on top of. */
  BudgetCounters counters() {
    return new BudgetCounters(0, used, 0, 0, overage, refunded);
  }

  /** All that the calls until then have billed, and that their open holds may still bill. */
  long mostWorkBy(long timeMs) {
    return works.stream()
        .filter(it -> it.timeMs() <= timeMs)
        .mapToLong(
            it -> it.kind() == Work.Kind.OPEN_HOLD ? Math.max(it.amount(), it.size()) : it.amount())
        .reduce(sum(used, overage), MergedBudget::sum);
  }

  long imagedUsed() {
    return shares.stream().mapToLong(Share::used).sum();
  }

  Standing standingIn(SoleLedger ledger) {
    return ledger.standing(limit, period.middleMs());
  }

  boolean isSoft() {
    return kind.isSoft();
  }

  /** False for a window, and where each subject counts alone. */
  boolean keepsWork() {
    return kind.billed(1) > 0;
  }

  boolean hasLoggedWork() {
    return works.stream().anyMatch(it -> it.amount() > 0 && it.source() instanceof WorkLine);
  }

  private Work workOf(WorkLine line, long timeMs, long amount, long covered, boolean mayHaveHeld) {
    long fitted = fitted(line, amount, covered, mayHaveHeld);
    // What a hold covers fits every limit.
    long mostCovered = line.shortfall().toMap().containsKey(meter) ? fitted : amount;
    return mayHaveHeld
        ? Work.ofHold(
            Work.Kind.UNSIZED_HOLD, line, timeMs, amount, isSoft() ? 0 : fitted, mostCovered)
        : new Work(
            Work.Kind.AT_ONCE, line, timeMs, amount, isSoft() ? 0 : fitted, 0, timeMs, timeMs);
  }

  /** The part of the line's amount that is known to be no overage. */
  long fitted(WorkLine line, long amount, long covered, boolean mayHaveHeld) {
    // Otherwise its hold may have expired first.
    boolean endedItsHold = !line.unanswered() && line.op() != Op.REPORT;
    return line.op() == Op.CHARGE && !mayHaveHeld
        ? amount
        : Math.max(endedItsHold ? covered : 0, line.leastFitted(meter, amount));
  }

  static long unpaidSum(long one, long other) {
    return Math.min(BudgetCounters.MOST_OVERAGE, one + other);
  }

  static long sum(long one, long other) {
    return Math.min(Rules.MAX_AMOUNT, one + other);
  }
}
