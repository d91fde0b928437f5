package io.tallyhall.ledger.earlier;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Overruns;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.rules.ReportedExcesses;
import io.tallyhall.ledger.state.LedgerState;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * In entries of cluster format 7 alone, a split workspace keeps room for the work that its holds
 * have reported beyond their size.
 */
record Format7Overruns(LedgerState ledger, Account account, long nowMs)
    implements ReportedExcesses {
  @Override
  public boolean concern(int[] limits) {
    return !account.overruns().isEmpty() || needHome(limits, nowMs);
  }

  @Override
  public boolean needAClaim(Ask ask) {
    return reachesKeptRoom(ask) || needHome(ask.limits(), ask.asOfMs(nowMs));
  }

  @Override
  public boolean needHome(int[] limits, long atMs) {
    return areOverdue(atMs) && lieOn(limits, LimitSpec::takesGrants);
  }

  @Override
  public boolean holdUp(Position key, Ask call, long atMs) {
    return lieOn(call.limits(), Format7Overruns::isAPooledWindow)
        || (lieOn(call.limits(), spec -> !spec.isPooled())
            && ledger.holds().overrunning().hasOverdueOfSubject(key, atMs));
  }

  @Override
  public boolean holdUp(Claim claim) {
    int[] limits = claim.lines().stream().mapToInt(Claim.Line::limit).toArray();
    boolean isRoomKept = claim.refund() == null && account.overruns().covers(own());
    return lieOn(limits, spec -> isAPooledWindow(spec) || !isRoomKept);
  }

  @Override
  public boolean putOff(Claim claim, DenialGrounds grounds) {
    return !grounds.followEarlierHolds()
        && reachesKeptRoom(claim)
        && !(account.keepsOrder() ? claim.onlyFrees(account) : claim.isACoveredEnd(account));
  }

  @Override
  public long on(int limit) {
    return account.overruns().on(account.limitSet().limit(limit).meter());
  }

  @Override
  public boolean areOverdue(long atMs) {
    return ledger.holds().hasOverdue(account.slot(), atMs)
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
