package io.tallyhall.ledger.wallet;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The keys that one period admitted between two changes of its sources. */
final class Span {
  static final Comparator<Span> IN_PERIOD = (one, other) -> Integer.compare(one.slot, other.slot);
  static final Comparator<Span> IN_WALLET =
      Comparator.<Span>comparingLong(span -> span.number)
          .thenComparingInt(span -> span.period.key.limit())
          .thenComparingLong(span -> span.period.key.periodEndMs())
          .thenComparing(IN_PERIOD);

  /** The order in which a {@link Relief} takes them. */
  static final Comparator<Span> PAID_LAST =
      (one, other) -> {
        int order = requireNonNull(other.lastPayer).compareTo(requireNonNull(one.lastPayer));
        return order != 0 ? order : IN_PERIOD.compare(one, other);
      };

  final PeriodSpending period;

  /** Its keys have this span number or a greater one, up to the next span's. */
  final long number;

  /** Its place among its period's {@link Spans}. */
  int slot;

  /**
   * Who has paid. It is empty while the span is open, and folding drops ended sources. Only this
   * class may change it.
   */
  final Parts parts = new Parts();

  /** The live source with a part that pays last. */
  private @Nullable Source lastPayer;

  private long paidByEnded;

  /** The call that empties a span may still change it once it has been dropped. */
  boolean isDetached;

  /** Less what has been refunded. */
  private long work;

  private long held;
  private long holds;

  /** For work and for holds. */
  private long paid;

  /** Null while it would be empty. */
  private @Nullable LateUse late;

  /** Of a soft limit: what ended sources have pledged, and its late work may not take. */
  private long keptForHolds;

  Span(PeriodSpending period, long number, int slot) {
    this.period = period;
    this.slot = slot;
    this.number = number;
  }

  long work() {
    return work;
  }

  long held() {
    return held;
  }

  long holds() {
    return holds;
  }

  Usage holding() {
    return new Usage(0, held, holds);
  }

  long paid() {
    return paid;
  }

  void add(Usage change) {
    period.totals.leaveOut(this);
    work += change.work();
    held += change.held();
    holds += change.holds();
    if (late != null && change.work() < 0) {
      late.removeWork(-change.work());
    }
    noteChange();
  }

  @Nullable LateUse late() {
    return late;
  }

  long lateBytes() {
    return late == null ? 0 : late.footprintBytes();
  }

  void setLate(@Nullable LateUse use) {
    period.totals.leaveOut(this);
    late = use;
    noteChange();
  }

  void changeLate(Consumer<LateUse> change) {
    period.totals.leaveOut(this);
    late = late == null ? new LateUse() : late;
    change.accept(late);
    noteChange();
  }

  private void noteChange() {
    late = late == null || late.isEmpty() ? null : late;
    keptForHolds = late != null && period.soft ? endedBeyond(0, false, held).sum() : 0;
    period.totals.include(this);
  }

  void addPaid(long amount) {
    period.totals.leaveOut(this);
    paid += amount;
    noteChange();
  }

  /** A hard limit pays for its holds first, and a soft one for its work. */
  long used() {
    return period.soft ? Math.min(work, paid - keptForHolds) : paid - held;
  }

  long debt() {
    return work - used();
  }

  /** What its work and holds lack of being paid for; negative if they have too much. */
  long unpaid() {
    return work + PeriodSpending.bounded(held) - paid;
  }

  /** What it would give back if all its holds were released. */
  Parts pledged() {
    return surplus(paid - used(), false);
  }

  /** The parts to give back: what ended sources may not keep, and then the last sources. */
  Parts surplus(long amount, boolean holdsStay) {
    if (late == null) {
      return parts.last(amount);
    }
    Parts ended = endedBeyond(0, holdsStay, amount);
    return ended.plus(parts.minus(ended).last(amount - ended.sum()));
  }

  /** Up to {@code most} of what ended sources pay beyond all that had come before their ends. */
  Parts endedBeyond(long refunded, boolean holdsStay, long most) {
    Parts beyond = new Parts();
    if (late != null) {
      for (long ending : late.endings()) {
        long early = work - Math.max(refunded, late.workSince(ending));
        early += holdsStay ? Math.max(0, held - late.heldSince(ending)) : 0;
        Parts ended = parts.only(it -> it.hadEndedBy(ending)).minus(beyond);
        ended.last(Math.min(ended.sum() - early, most - beyond.sum())).forEach(beyond::add);
      }
    }
    return beyond;
  }

  /** How much more that source may pay here in place of another. */
  long mayTakeOf(Source source) {
    long most = Long.MAX_VALUE;
    if (late != null && !source.isLive()) {
      for (long ending : late.endings().tailSet(source.ending)) {
        long early = work - late.workSince(ending);
        early += Math.clamp(held - late.heldSince(ending), 0, Math.max(0, paid - used()));
        most = Math.min(most, early - parts.only(it -> it.hadEndedBy(ending)).sum());
      }
    }
    return Math.max(0, most);
  }

  boolean isEmpty() {
    return work == 0 && holds == 0;
  }

  @Nullable Source lastPayer() {
    return lastPayer;
  }

  boolean hasEndedParts() {
    return paidByEnded > 0;
  }

  /** It changes neither the source nor what the span counts as paid. */
  void addPart(Source source, long amount) {
    if (amount != 0) {
      setPart(source, parts.of(source) + amount);
    }
  }

  void setPart(Source source, long amount) {
    period.totals.leaveOut(this);
    paidByEnded += source.isLive() ? 0 : Math.max(0, amount) - Math.max(0, parts.of(source));
    parts.set(source, amount);
    source.spans.add(this);
    notePayer(source);
    noteChange();
  }

  /** Returns what it was. */
  long removePart(Source source) {
    long part = parts.of(source);
    setPart(source, 0);
    period.totals.leaveOut(this);
    parts.sources().remove(source);
    source.spans.remove(this);
    noteChange();
    return part;
  }

  void noteEndOf(Source source) {
    period.totals.leaveOut(this);
    paidByEnded += Math.max(0, parts.of(source));
    notePayer(source);
    noteChange();
  }

  private void notePayer(Source changed) {
    Source before = lastPayer;
    if (pays(changed) && (lastPayer == null || changed.paysAfter(lastPayer))) {
      lastPayer = changed;
    }
    while (lastPayer != null && !pays(lastPayer)) {
      lastPayer = parts.sources().lower(lastPayer);
    }
    if (!Objects.equals(before, lastPayer)) {
      period.spans.notePayer(this);
    }
  }

  private boolean pays(Source source) {
    return source.isLive() && parts.of(source) > 0;
  }

  /** As it leaves its period, or that the wallet. */
  void detach() {
    isDetached = true;
    period.totals.remove(this);
    parts.sources().forEach(source -> source.spans.remove(this));
    lastPayer = null;
    period.spans.notePayer(this);
  }

  /** How a closed span takes from a source, or gives back to it if the amount is negative. */
  void draw(Source source, long amount) {
    addPart(source, amount);
    addPaid(amount);
    source.addLeft(-amount);
    period.noteDrawn(source, amount);
  }

  void giveBack(Source source, long amount) {
    draw(source, -amount);
  }
}
