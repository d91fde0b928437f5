package io.tallyhall.ledger.rules;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Overruns;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.state.LedgerState;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * In entries of cluster format 7 alone, a split workspace keeps room for the work that its holds
 * have reported beyond their size. In all others, nothing here puts a call off.
 */
record Format7Overruns(LedgerState ledger, Account account, long nowMs) {
  /** Whether an admission of this instant must be judged in full, though it is free here. */
  boolean concern(int[] limits) {
    return apply() && (!account.overruns().isEmpty() || needHome(limits, nowMs));
  }

  /** Whether a call that fits here must be a claim all the same. */
  boolean needAClaim(Ask ask) {
    return apply() && (reachesKeptRoom(ask) || needHome(ask.limits(), ask.asOfMs(nowMs)));
  }

  /** Whether only home can tell if a call of that instant leaves room for this range's holds. */
  boolean needHome(int[] limits, long atMs) {
    return areOverdue(atMs) && lieOn(limits, LimitSpec::takesGrants);
  }

  /** If they {@link #areOverdue}: whether a call of that instant must wait at its holder. */
  boolean holdUp(Position key, Ask call, long atMs) {
    return lieOn(call.limits(), Format7Overruns::isAPooledWindow)
        || (lieOn(call.limits(), spec -> !spec.isPooled())
            && ledger.holds().overrunning().hasOverdueOfSubject(key, atMs));
  }

  /** Likewise at home, for a claim. */
  boolean holdUp(Claim claim) {
    int[] limits = claim.lines().stream().mapToInt(Claim.Line::limit).toArray();
    boolean isRoomKept = claim.refund() == null && account.overruns().covers(own());
    return lieOn(limits, spec -> isAPooledWindow(spec) || !isRoomKept);
  }

  /** At home: whether a claim that fits must be put off all the same. */
  boolean putOff(Claim claim, DenialGrounds grounds) {
    return apply()
        && !grounds.followEarlierHolds()
        && reachesKeptRoom(claim)
        && !(account.keepsOrder() ? claim.onlyFrees(account) : claim.isACoveredEnd(account));
  }

  /** At home: those of all ranges on that limit's meter. */
  long on(int limit) {
    return apply() ? account.overruns().on(account.limitSet().limit(limit).meter()) : 0;
  }

  private boolean apply() {
    return !ledger.usesFormat8() && ledger.usesFormat7() && account.isShared();
  }

  /** Whether this range has such a hold that should have ended by that instant. */
  boolean areOverdue(long atMs) {
    return apply()
        && ledger.holds().hasOverdue(account.slot(), atMs)
        && ledger.holds().overrunning().hasOverdue(account.slot(), atMs);
  }

  private boolean lieOn(int[] limits, Predicate<LimitSpec> among) {
    Overruns own = own();
    return Arrays.stream(limits)
        .mapToObj(account.limitSet()::limit)
        .anyMatch(limit -> own.on(limit.meter()) > 0 && among.test(limit.spec()));
  }

  private Overruns own() {
    return ledger.holds().overrunning().of(account.slot());
  }

  /** Home keeps no room in these. */
  private static boolean isAPooledWindow(LimitSpec spec) {
    return spec.isPooled() && spec.windowMs() > 0;
  }

  private boolean reachesKeptRoom(Needs needs) {
    for (int line = 0; !account.overruns().isEmpty() && line < needs.lineCount(); line++) {
      Allotment pool = needs.share(account, line);
      long kept = pool == null ? 0 : keptOf(needs.limit(line), pool);
      if (pool != null && kept > 0 && Math.max(0, needs.need(account, line)) > pool.free() - kept) {
        return true;
      }
    }
    return false;
  }

  private long keptOf(int limit, Allotment pool) {
    long amount = account.limitSet().limit(limit).spec().takesGrants() ? on(limit) : 0;
    var wallet = account.wallets().openFor(account.limitSet().limit(limit));
    if (amount == 0 || wallet == null || account.order().rivalsOf(limit, true).isEmpty()) {
      return account.kind(limit).isSoft() ? 0 : amount;
    }
    return amount + account.order().roomThatDependsOnOrder(limit, pool, wallet);
  }
}
