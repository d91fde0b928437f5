package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Something that pays for work. Sources sort in the order in which they pay. */
final class Source implements Comparable<Source> {
  /** In the order of paying, which is also part of the encoding. */
  enum Kind {
    SIZE,
    /** What refunds have given back of credit that had expired. It ends with its period. */
    REFUNDED,
    PLAIN_GRANT,
    EXPIRING_CREDIT,
    ROLLOVER,
    LASTING_CREDIT;

    static Kind ofCredit(long expiresAtMs) {
      return expiresAtMs == Answer.NEVER ? LASTING_CREDIT : EXPIRING_CREDIT;
    }
  }

  static final long NOT_TAKEN_BACK = -1;
  private static final long LIVE = Long.MAX_VALUE;

  final long serial;
  final Kind kind;

  /** Empty unless the list of grants can show it. */
  final String key;

  final long expiresAtMs;
  long grantedInMs;

  /** Which periods a plain grant or refunded room belongs to: see {@link PeriodSpending#family}. */
  private long family;

  long amount;

  /** Before the open span is dealt. A cut can take a size's below 0. */
  private long left;

  /** It was live in the spans from this number up to, but not including, {@link #untilSpan}. */
  long fromSpan;

  private long untilSpan = LIVE;

  /** The wallet's {@link WalletState#endings} once it had ended. */
  long ending;

  long takenBack = NOT_TAKEN_BACK;

  /** Whether it was taken back only after its expiry. From cluster format 9. */
  boolean expiredFirst;

  /** Orders the sources by when they were found to pay nothing more; 0 until then. */
  long idleSerial;

  /** Of a size whose period is over: the balance at which it stops rolling over, or else 0. */
  long rollsUpTo;

  /** What the balance lacked at its period's end, so that a hold lets no more roll over. */
  long rollsAtMost = Rules.MAX_AMOUNT;

  /** The part of what a size has left that has met a full balance. */
  long lapsed;

  /** How much of a size has rolled over. */
  long rolled;

  /** What cluster format 6 took off a size for earlier limits, which keep sizes of their own. */
  long takenOver;

  /** Those that have it among their parts. */
  final NavigableSet<Span> spans = new TreeSet<>(Span.IN_WALLET);

  private final Sources owner;

  Source(Sources owner, long serial, Kind kind, String key, long expiresAtMs) {
    this.owner = owner;
    this.serial = serial;
    this.kind = kind;
    this.key = key;
    this.expiresAtMs = expiresAtMs;
  }

  long left() {
    return left;
  }

  void addLeft(long more) {
    long before = available();
    left += more;
    owner.noteLeft(this, before);
  }

  long family() {
    return family;
  }

  void setFamily(long newFamily) {
    owner.countPayer(this, -1);
    family = newFamily;
    owner.countPayer(this, 1);
  }

  long untilSpan() {
    return untilSpan;
  }

  void endAt(long number) {
    boolean wasLive = isLive();
    owner.countPayer(this, -1);
    untilSpan = number;
    owner.countPayer(this, 1);
    if (wasLive) {
      spans.forEach(span -> span.noteEndOf(this));
    }
  }

  /** Those that drew on it for a debt or a growth, though their keys came before or after it. */
  List<Span> spansOutsideItsLife() {
    List<Span> outside = new ArrayList<>();
    for (Span span : spans) {
      if (span.number >= Math.min(fromSpan, untilSpan)) {
        break;
      }
      outside.add(span);
    }
    for (Span span : spans.reversed()) {
      if (span.number < untilSpan) {
        break;
      }
      outside.add(span);
    }
    return outside;
  }

  /** Whether a caller gave it, under a key that is still known. */
  boolean isAGrant() {
    return !key.isEmpty() && kind != Kind.ROLLOVER;
  }

  boolean isLive() {
    return untilSpan == LIVE;
  }

  boolean hadEndedBy(long endings) {
    return !isLive() && ending <= endings;
  }

  /** What it can still pay, before the open span is dealt. */
  long available() {
    return isLive() ? Math.max(0, left) : 0;
  }

  boolean isTakenBack() {
    return takenBack != NOT_TAKEN_BACK;
  }

  boolean hasExpired() {
    return !isLive() && !isTakenBack();
  }

  /** If so, what it has not paid counts as expired, and not as taken back. */
  boolean endedByExpiry() {
    return kind == Kind.EXPIRING_CREDIT && (hasExpired() || expiredFirst);
  }

  boolean isSize() {
    return kind == Kind.SIZE;
  }

  boolean isCredit() {
    return kind.compareTo(Kind.PLAIN_GRANT) > 0;
  }

  /** Unlike the rollover balance, which is made of sizes. */
  boolean isBoughtCredit() {
    return kind == Kind.EXPIRING_CREDIT || kind == Kind.LASTING_CREDIT;
  }

  boolean standsForBoughtCredit() {
    return isBoughtCredit() || kind == Kind.REFUNDED;
  }

  boolean paysAfter(Source other) {
    return compareTo(other) > 0;
  }

  void resize(long newAmount) {
    addLeft(newAmount - amount);
    amount = newAmount;
  }

  @Override
  public int compareTo(Source other) {
    if (kind != other.kind) {
      return kind.compareTo(other.kind);
    }
    return expiresAtMs != other.expiresAtMs
        ? Long.compare(expiresAtMs, other.expiresAtMs)
        : Long.compare(serial, other.serial);
  }
}
