package io.tallyhall.ledger.limits;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.LimitExtras;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a limit's alerts need to know of the changes that led to it, from cluster format 9. A
 * restore makes the same changes, and so gets the same ids. With {@link #NONE}, the ids of a whole
 * workspace's alerts are those of release 0.8.0.
 *
 * @param datesItsLife on a workspace's first limit: whether ids tell this life from a purged one
 * @param firstBelow stands for {@code alert_below} in ids once that has changed; otherwise 0
 * @param cuts tells the returns to one size apart, since a cut lies between any two
 * @param stints of a limit for each subject or member. The first has the terms until the first
 *     change, and the others have those of the latest changes.
 */
public record AlertPast(boolean datesItsLife, long firstBelow, long cuts, List<Stint> stints) {
  public static final AlertPast NONE = new AlertPast(false, 0, 0, List.of());
  private static final AlertPast OF_A_FIRST_LIMIT = new AlertPast(true, 0, 0, List.of());

  /** A counter misses a stint only if this many changes overtake the sweep of its range. */
  public static final int MOST_STINTS = 8;

  /**
   * The terms that a change gave to the counters of that limit and period. No change visits them,
   * so each is judged by these when it is next met.
   *
   * @param version the limit's; 0 in the first
   * @param changedAtMs when it began; in the first, when it ended
   * @param lineageBegunIn says which overrides applied; see {@link Lineage#firstVersion}
   */
  public record Stint(
      long version,
      long changedAtMs,
      int limit,
      long lineageBegunIn,
      Period period,
      long size,
      List<Integer> alertAt) {
    private static Stint of(long version, Limit limit, Period period, long nowMs) {
      return new Stint(
          version,
          nowMs,
          limit.id(),
          requireNonNull(limit.sizes()).lineage().firstVersion(),
          period,
          limit.size(),
          limit.spec().extras().alertAt());
    }

    private void write(ByteWriter out) {
      period.write(out.varint(version).varint(changedAtMs).varint(limit).varint(lineageBegunIn));
      out.varint(size).list(alertAt, (percent, to) -> to.varint(percent));
    }

    private static Stint read(ByteReader in) {
      return new Stint(
          in.varint(),
          in.varint(),
          in.upTo(LimitSet.MAX_LIMITS_EVER),
          in.varint(),
          Period.read(in),
          in.varint(),
          in.list(from -> from.upTo(LimitExtras.HIGHEST_PERCENT)));
    }
  }

  /** The amount by which the ids of that limit's low balances go. */
  public static long belowInIdsOf(Limit limit) {
    long first = limit.alertPast().firstBelow;
    return first > 0 ? first : limit.spec().extras().lowBalance();
  }

  public long lastVersion() {
    return stints.isEmpty() ? 0 : stints.getLast().version;
  }

  /** For the limit's next version, which is not in the set yet. */
  static AlertPast after(LimitSet before, Limit put) {
    if (before.remembered().isEmpty()) {
      return OF_A_FIRST_LIMIT;
    }
    Limit last =
        put.spec().takesGrants() ? latest(before, put, it -> it.inheritsCreditOf(put)) : null;
    if (last == null) {
      return put.alertPast();
    }
    long below = belowInIdsOf(last);
    return put.alertPast()
        .with(
            below == put.spec().extras().lowBalance() ? 0 : below,
            last.alertPast().cuts + (put.size() < last.size() ? 1 : 0),
            List.of());
  }

  /** The same for a limit for each subject or member, once it has its sizes. */
  static AlertPast afterResizing(LimitSet before, Limit put, Period current, long nowMs) {
    Limit last = latest(before, put, it -> it.spec().sharesItsSizeWith(put.spec()));
    if (last == null) {
      return put.alertPast();
    }
    List<Stint> stints = new ArrayList<>(last.alertPast().stints);
    boolean keepsItsTerms =
        last.id() == put.id()
            && last.live()
            && last.size() == put.size()
            && last.spec().extras().alertAt().equals(put.spec().extras().alertAt());
    if (!keepsItsTerms && (last.spec().alertsParties() || put.spec().alertsParties())) {
      if (stints.isEmpty()) {
        stints.add(Stint.of(0, last, current, nowMs));
      } else if (comesBackWithItsOwnCounters(before, put, last, current)) {
        stints.subList(1, stints.size()).clear();
      } else if (stints.size() > MOST_STINTS) {
        stints.remove(1);
      }
      stints.add(Stint.of(put.version(), put, current, nowMs));
    }
    return put.alertPast().with(0, 0, stints);
  }

  /** If so, the stints since it went were not theirs. */
  private static boolean comesBackWithItsOwnCounters(
      LimitSet before, Limit put, Limit last, Period current) {
    return put.id() != last.id()
        && put.id() < before.limits().size()
        && before.successors().last(new CounterKey(put.id(), current.endMs())).limit() != last.id();
  }

  /** A restore knows a limit that is yet to be put under version 0. */
  private static @Nullable Limit latest(LimitSet before, Limit put, Predicate<Limit> among) {
    return before.namesakes(put.name()).stream()
        .filter(among.and(it -> it.version() > 0))
        .max(Comparator.comparingLong(Limit::version).thenComparing(Limit::live))
        .orElse(null);
  }

  /** Nearly all limits share one of the two constants. */
  private AlertPast with(long newBelow, long newCuts, List<Stint> others) {
    if (newBelow == 0 && newCuts == 0 && others.isEmpty()) {
      return datesItsLife ? OF_A_FIRST_LIMIT : NONE;
    }
    return new AlertPast(datesItsLife, newBelow, newCuts, List.copyOf(others));
  }

  /** As it was when its limit was first put. */
  public AlertPast atFirst() {
    return with(0, 0, List.of());
  }

  void write(ByteWriter out) {
    out.bool(datesItsLife).varint(firstBelow).varint(cuts).list(stints, Stint::write);
  }

  static AlertPast read(ByteReader in) {
    return (in.bool() ? OF_A_FIRST_LIMIT : NONE)
        .with(in.varint(), in.varint(), in.list(Stint::read));
  }
}
