package io.tallyhall.ledger.claims;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.budget.WalletRoute;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What home must know of a request to judge it. It has no key.
 *
 * @param timeMs the request's {@code decided_at}, which selects the periods
 * @param expiresAtMs when a new or growing hold will expire, or when one ended whose result depends
 *     on that; 0 for anything else
 * @param refund null for any other kind
 * @param isTallied whether home notes its usage for a wallet, so that its holder must not tell it
 * @param hold only in a tallied claim on a hold, from cluster format 9
 * @param deniedLine that of a subject's or member's limit which has no room, from cluster format 9.
 *     Home then pays nothing, and only says whether one of its own limits is full for longer.
 */
public record Claim(
    Kind kind,
    long timeMs,
    long expiresAtMs,
    List<Line> lines,
    @Nullable Refund refund,
    boolean isTallied,
    long hold,
    int deniedLine)
    implements Needs {
  public static final int NO_LINE = -1;

  public Claim(
      Kind kind,
      long timeMs,
      long expiresAtMs,
      List<Line> lines,
      @Nullable Refund refund,
      boolean isTallied) {
    this(kind, timeMs, expiresAtMs, lines, refund, isTallied, Wallet.NO_HOLD, NO_LINE);
  }

  public Claim(Kind kind, long timeMs, long expiresAtMs, List<Line> lines, boolean isTallied) {
    this(kind, timeMs, expiresAtMs, lines, null, isTallied);
  }

  /** The order is part of the disk format. */
  public enum Kind {
    /** A charge or reservation: all limits pay, or none. */
    ADMISSION,
    /** Work with no hold: each limit pays what it can. */
    RECORD,
    /** The end of a hold: each limit gets back what is unused, or pays what it can of an excess. */
    SETTLEMENT,
    /** More for an open hold: all limits pay, or none. From cluster format 6. */
    GROWTH,
    /** Its lines ask for nothing, and only name the periods that count the refund. */
    REFUND;

    /** If so, the claim has the time at which that hold was admitted. */
    public boolean isOnHold() {
      return this == SETTLEMENT || this == GROWTH;
    }
  }

  /** One limit's part. {@code held} is what the hold that ends took from it. */
  public record Line(int limit, Period period, long held, long asked) {
    public Budget budget() {
      return new Budget(limit, period.startMs());
    }
  }

  /** Work that a key billed at one time, and the limits that counted it. */
  public record Bill(Cost cost, long timeMs, List<Integer> limits) {
    private void write(ByteWriter out) {
      cost.write(out);
      out.varint(timeMs).list(limits, (limit, to) -> to.varint(limit));
    }

    private static Bill read(ByteReader in) {
      return new Bill(
          Cost.read(in), in.varint(), in.list(from -> from.upTo(LimitSet.MAX_LIMITS_EVER)));
    }
  }

  /**
   * Work of a key that was decided at {@code billedAtMs}.
   *
   * @param bills its parts, if late reports billed some of it; from cluster format 7
   */
  public record Refund(Cost cost, long billedAtMs, List<Bill> bills) {
    private static final long BILLS_FOLLOW = 1L << 62;

    public Refund(Cost cost, long billedAtMs) {
      this(cost, billedAtMs, List.of());
    }

    /** For one of the limits that it counts on. */
    public List<Bill> on(Limit limit) {
      return bills.isEmpty()
          ? List.of(new Bill(cost, billedAtMs, List.of(limit.id())))
          : bills.stream().filter(bill -> bill.limits.contains(limit.id())).toList();
    }

    /** What it comes to in one period of a limit. Only a bill's own period gets room back. */
    public Refunded in(Limit limit, Period period) {
      Refunded sum = Refunded.NONE;
      for (Bill bill : on(limit)) {
        long amount = bill.cost.on(limit.meter());
        sum = sum.plus(new Refunded(amount, period.contains(bill.timeMs) ? amount : 0));
      }
      return sum;
    }

    public void write(ByteWriter out) {
      cost.write(out);
      out.varint(billedAtMs | (bills.isEmpty() ? 0 : BILLS_FOLLOW));
      if (!bills.isEmpty()) {
        out.list(bills, Bill::write);
      }
    }

    public static Refund read(ByteReader in) {
      Cost cost = Cost.read(in);
      long timeMs = in.varint();
      return new Refund(
          cost,
          timeMs & ~BILLS_FOLLOW,
          (timeMs & BILLS_FOLLOW) == 0 ? List.of() : in.list(Bill::read));
    }
  }

  @Override
  public Use use() {
    return switch (kind) {
      case ADMISSION -> isReservation() ? Use.HOLD : Use.CHARGE;
      case RECORD, REFUND -> Use.RECORD;
      case SETTLEMENT -> Use.END_HOLD;
      case GROWTH -> Use.GROW;
    };
  }

  @Override
  public int lineCount() {
    return lines.size();
  }

  @Override
  public int limit(int line) {
    return lines.get(line).limit;
  }

  @Override
  public @Nullable Allotment share(Account account, int index) {
    Line line = lines.get(index);
    Allotment own = account.periods(line.limit).find(timeMs);
    return own != null && own.period().equals(line.period) ? own : null;
  }

  @Override
  public long need(Account account, int index) {
    Line line = lines.get(index);
    return account.kind(line.limit).need(use(), line.held, line.asked);
  }

  @Override
  public long held(Account account, int line) {
    return lines.get(line).held;
  }

  @Override
  public long asked(Account account, int line) {
    return lines.get(line).asked;
  }

  @Override
  public WalletRoute route(Account account, int line, long nowMs) {
    return refund == null ? Needs.super.route(account, line, nowMs) : WalletRoute.BY_BUDGET;
  }

  public Claim onHold(long id) {
    return isTallied
        ? new Claim(kind, timeMs, expiresAtMs, lines, refund, true, id, NO_LINE)
        : this;
  }

  public Claim deniedBy(int line) {
    return new Claim(kind, timeMs, expiresAtMs, lines, null, false, Wallet.NO_HOLD, line);
  }

  public boolean isDenied() {
    return deniedLine != NO_LINE;
  }

  public boolean talliesOn(Account account, int limit) {
    return isTallied && account.limitSet().limit(limit).spec().takesGrants();
  }

  /** Home grants such a claim whatever its pools have, if it has the same periods. */
  public boolean onlyFrees(Account account) {
    return !namesItsEnd() && isACoveredEnd(account);
  }

  public boolean isACoveredEnd(Account account) {
    boolean frees = kind == Kind.SETTLEMENT;
    for (int line = 0; frees && line < lines.size(); line++) {
      frees = account.kind(limit(line)).isCovered(held(account, line), asked(account, line));
    }
    return frees;
  }

  /** At home: whether it is for a new key, whose time no wallet can count any more. */
  public boolean isOvertaken(Account home) {
    for (int i = 0; !kind.isOnHold() && refund == null && i < lines.size(); i++) {
      if (home.wallets().isClosedTo(lines.get(i).limit, lines.get(i).period, timeMs)) {
        return true;
      }
    }
    return false;
  }

  public List<Period> periods() {
    Period[] periods = new Period[lines.size()];
    for (int i = 0; i < periods.length; i++) {
      periods[i] = lines.get(i).period;
    }
    return List.of(periods);
  }

  /** Never 0. Two claims that have the same one are judged and counted alike. */
  long digest() {
    long digest = mix(mix(kind.ordinal() + KINDS.length * (deniedLine + 1L), timeMs), expiresAtMs);
    for (int i = 0; i < lines.size(); i++) {
      Line line = lines.get(i);
      digest = mix(mix(mix(digest, line.limit), line.held), line.asked);
    }
    for (int i = 0; refund != null && i < refund.cost.size(); i++) {
      digest = mix(mix(digest, refund.billedAtMs), refund.cost.amount(i));
    }
    return digest | 1;
  }

  private static long mix(long digest, long figure) {
    return Long.rotateLeft((digest + figure) * 0x9E3779B97F4A7C15L, 29);
  }

  public int lengthInLines() {
    return lines.size() + (refund == null ? 0 : refund.bills.size());
  }

  public boolean isReservation() {
    return expiresAtMs != 0 && kind != Kind.SETTLEMENT;
  }

  @Override
  public long endsByMs() {
    return namesItsEnd() ? expiresAtMs : Long.MAX_VALUE;
  }

  /** If so, home may put it off until the events before that end have applied. */
  public boolean namesItsEnd() {
    return expiresAtMs != 0 && kind == Kind.SETTLEMENT;
  }

  public void write(ByteWriter out) {
    int form = isDenied() ? IS_DENIED : hold != Wallet.NO_HOLD ? NAMES_ITS_HOLD : isTallied ? 1 : 0;
    out.u8(kind.ordinal() + form * KINDS.length).varint(timeMs).varint(expiresAtMs);
    out.varint(lines.size());
    for (int i = 0; i < lines.size(); i++) {
      Line line = lines.get(i);
      line.period.write(out.varint(line.limit));
      out.varint(line.held).varint(line.asked);
    }
    if (refund != null) {
      refund.write(out);
    }
    if (form == NAMES_ITS_HOLD) {
      out.fixed64(hold);
    } else if (form == IS_DENIED) {
      out.varint(deniedLine);
    }
  }

  public static Claim read(ByteReader in) {
    int code = in.upTo(IS_DENIED * KINDS.length);
    if (code == IS_DENIED * KINDS.length) {
      var admission = new Claim(Kind.ADMISSION, in.varint(), in.varint(), readLines(in), false);
      return admission.deniedBy(in.upTo(admission.lineCount() - 1));
    }
    Kind kind = KINDS[code % KINDS.length];
    return new Claim(
        kind,
        in.varint(),
        in.varint(),
        readLines(in),
        kind == Kind.REFUND ? Refund.read(in) : null,
        code >= KINDS.length,
        code / KINDS.length == NAMES_ITS_HOLD ? in.fixed64() : Wallet.NO_HOLD,
        NO_LINE);
  }

  /**
   * Every replica of home reads every claim, so this takes no lambda, and makes one kind of list.
   */
  private static List<Line> readLines(ByteReader in) {
    Line[] lines = new Line[in.count()];
    for (int i = 0; i < lines.length; i++) {
      lines[i] =
          new Line(in.upTo(LimitSet.MAX_LIMITS_EVER), Period.read(in), in.varint(), in.varint());
    }
    return List.of(lines);
  }

  private static final int NAMES_ITS_HOLD = 2;
  private static final int IS_DENIED = 3;
  private static final Kind[] KINDS = Kind.values();
}
