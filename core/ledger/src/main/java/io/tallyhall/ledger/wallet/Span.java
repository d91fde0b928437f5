package io.tallyhall.ledger.wallet;

/** The keys that one period admitted between two changes of its sources. */
final class Span {
  final PeriodSpending period;

  /** Its keys have this span number or a greater one, up to the next span's. */
  final long number;

  /** Who has paid. It is empty while the span is open, and folding drops ended sources. */
  final Parts parts = new Parts();

  /** Less what has been refunded. */
  private long work;

  private long held;
  private long holds;

  /** For work and for holds. */
  private long paid;

  Span(PeriodSpending period, long number) {
    this.period = period;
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

  long paid() {
    return paid;
  }

  void add(Usage change) {
    period.totals.leaveOut(this);
    work += change.work();
    held += change.held();
    holds += change.holds();
    period.totals.include(this);
  }

  void addPaid(long amount) {
    period.totals.leaveOut(this);
    paid += amount;
    period.totals.include(this);
  }

  /** A hard limit pays for its holds first, and a soft one for its work. */
  long used() {
    return period.soft ? Math.min(work, paid) : paid - held;
  }

  long debt() {
    return work - used();
  }

  /** What its work and holds lack of being paid for; negative if they have too much. */
  long unpaid() {
    return work + PeriodSpending.bounded(held) - paid;
  }

  boolean isEmpty() {
    return work == 0 && holds == 0;
  }

  boolean couldUse(Source source) {
    return (source.fromSpan <= number && number < source.untilSpan)
        || parts.sources().contains(source);
  }

  /** How a closed span takes from a source, or gives back to it if the amount is negative. */
  void draw(Source source, long amount) {
    parts.add(source, amount);
    addPaid(amount);
    source.left -= amount;
    period.noteDrawn(source, amount);
  }

  void giveBack(Source source, long amount) {
    draw(source, -amount);
  }
}
