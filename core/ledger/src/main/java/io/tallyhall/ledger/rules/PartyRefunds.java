package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNull;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.subjects.Destination;
import io.tallyhall.ledger.subjects.SubjectRow;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a refund counts for a subject or member, from cluster format 7. Its work's counter
 * may have gone on under another limit, whose period ends sooner or later.
 */
public final class PartyRefunds {
  private PartyRefunds() {}

  public record Share(Destination in, Refunded refunded) {}

  /**
   * The work's counter gets the room back until its period ends. After that the refund shows in the
   * period of its own time, and gives no room.
   *
   * @param billedIn null if that period is long forgotten
   * @param periodNow gives a limit's period at the refund's time, or null if that is not at hand
   */
  public static Share shareOf(
      LimitSet limitSet,
      Limit met,
      @Nullable Period billedIn,
      long amount,
      long refundMs,
      Function<Limit, @Nullable Period> periodNow) {
    Destination work = billedIn == null ? null : Destination.of(limitSet, met, billedIn);
    if (work != null && refundMs < work.period().endMs()) {
      return new Share(work, new Refunded(amount, amount));
    }
    Limit heir = heirAt(limitSet, met, refundMs);
    Limit shown = periodNow.apply(heir) == null ? met : heir;
    return new Share(
        Destination.of(limitSet, shown, requireNonNull(periodNow.apply(shown))),
        new Refunded(amount, 0));
  }

  /** Those limits, and the others whose current periods a refund on them needs. */
  public static List<Integer> withHeirs(LimitSet limitSet, List<Integer> limits, long refundMs) {
    return Stream.concat(
            limits.stream(),
            limits.stream()
                .map(limitSet::limit)
                .filter(met -> !met.spec().isPooled())
                .map(met -> heirAt(limitSet, met, refundMs).id()))
        .distinct()
        .toList();
  }

  /** Of the limits that share that one's size, the one that stood then, or else the latest. */
  private static Limit heirAt(LimitSet limitSet, Limit met, long timeMs) {
    return limitSet.namesakes(met.name()).stream()
        .filter(it -> it.createdAtMs() <= timeMs && it.spec().sharesItsSizeWith(met.spec()))
        .max(
            Comparator.comparing((Limit it) -> it.wasLiveAt(timeMs))
                .thenComparingLong(Limit::version))
        .orElse(met);
  }

  static void count(SubjectRow row, Account account, Limit met, Claim.Refund work, long refundMs) {
    for (Claim.Bill bill : work.on(met)) {
      Share share =
          shareOf(
              account.limitSet(),
              met,
              stored(account, met, bill.timeMs()),
              bill.cost().on(met.meter()),
              refundMs,
              limit -> stored(account, limit, refundMs));
      row.count(share.in.limit(), share.in.period(), share.refunded);
    }
  }

  /** The period of that limit whose counter gets room back; null if none does. */
  static @Nullable Period periodWithRoomBack(
      Account account, Limit met, Claim.Refund work, long refundMs) {
    for (Claim.Bill bill : work.on(met)) {
      Period billedIn = stored(account, met, bill.timeMs());
      if (billedIn != null
          && refundMs < Destination.of(account.limitSet(), met, billedIn).period().endMs()) {
        return billedIn;
      }
    }
    return null;
  }

  private static @Nullable Period stored(Account account, Limit limit, long timeMs) {
    return account.hasPeriod(limit.id(), timeMs) ? account.peek(limit.id(), timeMs).period() : null;
  }
}
