package io.tallyhall.ledger.command;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An open reservation. It is range state until it ends, and only then gets its record.
 *
 * @param rank with the position's workspace hash, names the account
 * @param owner the only one whose resends of the reserve are replayed while it is open
 * @param cost what it holds now
 * @param limits the ids of the limits that admitted it, which are those that settle it
 * @param periods where each of them admitted it; a split may take it to a range without them
 * @param progress null until it has a report
 * @param renewals null until a numbered call extends it
 */
public record Hold(
    Position position,
    int rank,
    byte[] key,
    String owner,
    Cost cost,
    int[] limits,
    List<Period> periods,
    long decidedAtMs,
    long expiresAtMs,
    @Nullable Progress progress,
    @Nullable Details details,
    @Nullable Renewals renewals)
    implements KeyState {
  /** No hold has 0 limits, so that count says that flags and their fields come first. */
  private static final int FLAGS_FOLLOW = 0;

  private static final int HAS_PROGRESS = 1;
  private static final int HAS_DETAILS = 2;
  private static final int HAS_RENEWALS = 4;
  private static final int HAS_GROWTHS = 8;

  public Hold(
      Position position,
      int rank,
      byte[] key,
      String owner,
      Cost cost,
      int[] limits,
      List<Period> periods,
      long decidedAtMs,
      long expiresAtMs,
      @Nullable Progress progress,
      @Nullable Details details) {
    this(
        position,
        rank,
        key,
        owner,
        cost,
        limits,
        periods,
        decidedAtMs,
        expiresAtMs,
        progress,
        details,
        null);
  }

  public HoldTerms terms() {
    return new HoldTerms(
        position, rank, cost, limits, decidedAtMs, expiresAtMs, progress, details, renewals);
  }

  /** Never an earlier expiry, or one beyond the longest life. */
  public Hold lastingUntil(long timeMs) {
    long untilMs = Math.max(expiresAtMs, Math.min(timeMs, decidedAtMs + Rules.MAX_TTL_MS));
    return with(cost, untilMs, progress, renewals);
  }

  public Hold reporting(Cost totals) {
    return with(
        cost, expiresAtMs, new Progress(terms().reserved(), terms().totalsWith(totals)), renewals);
  }

  public Hold renewedBy(Command.Renew renew, long timeMs, boolean usesFormat9) {
    Renewals known = renewals == null ? Renewals.NONE : renewals;
    long fromMs =
        known.fromMs(renew.call(), renew.fromMs() == 0 ? timeMs : Math.min(renew.fromMs(), timeMs));
    var call = new Renewals.Call(renew.call(), fromMs, renew.ttlMs());
    Hold renewed =
        with(cost, expiresAtMs, progress, usesFormat9 ? known.with(call) : known.withFew(call));
    if (!usesFormat9 || known.hasPlaceFor(renew.call())) {
      renewed = renewed.lastingUntil(fromMs + renew.ttlMs());
    }
    return renew.totals() == null ? renewed : renewed.reporting(renew.totals());
  }

  /** No copy of the call with that number may grow it any more. 0 is no number. */
  public Hold afterTheGrowthOf(long call) {
    Renewals known = renewals == null ? Renewals.NONE : renewals;
    return call == 0 ? this : with(cost, expiresAtMs, progress, known.withDecidedGrowth(call));
  }

  public boolean hasDecidedTheGrowthOf(long call) {
    return renewals != null && renewals.decidedGrowths().contains(call);
  }

  /** As it is if home denies the growth that would have made it that one. */
  public Hold insteadOf(Hold grown) {
    return with(cost, expiresAtMs, progress, grown.renewals);
  }

  /** Only for one with a report. */
  public Hold grownTo(Cost size) {
    return with(cost.atLeast(size), expiresAtMs, requireNonNull(progress), renewals);
  }

  private Hold with(
      Cost newCost, long untilMs, @Nullable Progress newProgress, @Nullable Renewals newRenewals) {
    return new Hold(
        position,
        rank,
        key,
        owner,
        newCost,
        limits,
        periods,
        decidedAtMs,
        untilMs,
        newProgress,
        details,
        newRenewals);
  }

  /** Whether it names only limits and meters of that set, and agrees with itself. */
  public boolean isReadableBy(LimitSet limitSet) {
    return limitSet.hasMetersOf(cost)
        && (progress == null
            || (progress.totals().hasMetersOf(cost) && progress.reserved().hasMetersOf(cost)))
        && periods.stream().allMatch(period -> period.contains(decidedAtMs))
        && Arrays.stream(limits).allMatch(id -> id < limitSet.limits().size());
  }

  /** In another cluster, which may rank its account otherwise. */
  public Hold ranked(int newRank) {
    LineItem item = Details.itemOf(details);
    return new Hold(
        position,
        newRank,
        key,
        owner,
        cost,
        limits,
        periods,
        decidedAtMs,
        expiresAtMs,
        progress,
        item == null ? details : Details.with(details, item.ranked(newRank)));
  }

  /** Adds what version 1 did not write. */
  public Hold with(List<Period> newPeriods, String newOwner) {
    return new Hold(
        position,
        rank,
        key,
        newOwner,
        cost,
        limits,
        newPeriods,
        decidedAtMs,
        expiresAtMs,
        null,
        null);
  }

  public void write(ByteWriter out) {
    position.write(out);
    out.varint(rank).bytes(key);
    cost.write(out);
    if (progress != null || details != null || renewals != null) {
      writeFlagged(out);
    }
    out.varint(limits.length);
    for (int limit : limits) {
      out.varint(limit);
    }
    out.varint(decidedAtMs).varint(expiresAtMs);
    for (int i = 0; i < periods.size(); i++) {
      Period period = periods.get(i);
      out.varint(decidedAtMs - period.startMs()).varint(period.endMs() - decidedAtMs);
    }
    out.string(owner);
  }

  private void writeFlagged(ByteWriter out) {
    out.varint(FLAGS_FOLLOW)
        .varint(
            (progress == null ? 0 : HAS_PROGRESS)
                | (details == null ? 0 : HAS_DETAILS)
                | (renewals == null ? 0 : HAS_RENEWALS)
                | (renewals == null || renewals.decidedGrowths().isEmpty() ? 0 : HAS_GROWTHS));
    if (progress != null) {
      progress.write(out);
    }
    if (details != null) {
      details.write(out);
    }
    if (renewals != null) {
      renewals.write(out);
    }
  }

  public static Hold read(ByteReader in) {
    return read(in, true);
  }

  /** All that version 1 wrote. */
  public static Hold readWithoutPeriods(ByteReader in) {
    return read(in, false);
  }

  /** Of a hold that is known to be at {@code position}. */
  public static HoldTerms readTerms(Position position, ByteReader in) {
    in.skip(Position.BYTES);
    int rank = in.upTo(Integer.MAX_VALUE);
    in.skipBytes();
    return readAfterKey(position, rank, in);
  }

  private static Hold read(ByteReader in, boolean withPeriods) {
    Position position = Position.read(in);
    int rank = in.upTo(Integer.MAX_VALUE);
    byte[] key = in.bytes();
    HoldTerms terms = readAfterKey(position, rank, in);
    long decidedAtMs = terms.decidedAtMs();
    Period[] periods = new Period[withPeriods ? terms.limits().length : 0];
    for (int i = 0; i < periods.length; i++) {
      periods[i] = new Period(decidedAtMs - in.varint(), decidedAtMs + in.varint());
    }
    String owner = withPeriods ? in.string() : "";
    return new Hold(
        position,
        rank,
        key,
        owner,
        terms.cost(),
        terms.limits(),
        List.of(periods),
        decidedAtMs,
        terms.expiresAtMs(),
        terms.progress(),
        terms.details(),
        terms.renewals());
  }

  private static HoldTerms readAfterKey(Position position, int rank, ByteReader in) {
    Cost cost = Cost.read(in);
    int count = in.count();
    Progress progress = null;
    Details details = null;
    Renewals renewals = null;
    if (count == FLAGS_FOLLOW) {
      long flags = in.varint();
      if (flags <= 0 || flags > (HAS_PROGRESS | HAS_DETAILS | HAS_RENEWALS | HAS_GROWTHS)) {
        throw new MalformedException("a hold has flags that are unknown to this release");
      }
      progress = (flags & HAS_PROGRESS) == 0 ? null : Progress.read(in);
      details = (flags & HAS_DETAILS) == 0 ? null : Details.read(in);
      renewals = (flags & HAS_RENEWALS) == 0 ? null : Renewals.read(in, (flags & HAS_GROWTHS) != 0);
      count = in.count();
    }
    int[] limits = readLimits(count, in);
    return new HoldTerms(
        position, rank, cost, limits, in.varint(), in.varint(), progress, details, renewals);
  }

  private static int[] readLimits(int count, ByteReader in) {
    int[] limits = new int[count];
    for (int i = 0; i < limits.length; i++) {
      limits[i] = in.upTo(LimitSet.MAX_LIMITS_EVER);
    }
    return limits;
  }
}
