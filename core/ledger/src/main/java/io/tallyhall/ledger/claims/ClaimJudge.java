package io.tallyhall.ledger.claims;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.CreditPools;
import io.tallyhall.ledger.budget.Evidence;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.SlidingLimit;
import io.tallyhall.ledger.budget.SoftHolds;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.budget.WalletRoute;
import io.tallyhall.ledger.limits.Blame;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.Arrays;
import java.util.List;

/**
 * Decides whether a request fits all its limits, by each one's {@link LimitKind}. Home judges its
 * holders' claims here, and every holder its own requests and checks; only the evidence differs.
 */
public final class ClaimJudge {
  private static final Verdict DENIED_BY_THE_FIRST = new Verdict(Verdict.Kind.DENIED, 0, List.of());

  private ClaimJudge() {}

  /** Changes nothing. */
  public static Verdict decide(
      Account account, Needs needs, Evidence evidence, Blame blame, long nowMs) {

    if (meetsADueChange(account, needs, nowMs)) {
      return Verdict.AGAIN;
    }
    Long[] overages = null;
    boolean unknown = false;
    boolean allFree = true;
    int denying = -1;
    Period denyingPeriod = null;
    for (int i = 0; i < needs.lineCount(); i++) {
      Allotment own = needs.share(account, i);
      // Home may have forgotten the period, or the holder may have its own from version 1. The next
      // census brings them into line.
      if (own == null) {
        return denying < 0 ? Verdict.AGAIN : deniedBy(denying);
      }
      long need = needs.need(account, i);

      long room =
          account.hasCredit()
                  && (account.credits().isAwaited(needs.limit(i), own.period())
                      || missesItsCredit(needs, own, nowMs))
              ? Long.MAX_VALUE
              : evidence.room(account, needs.limit(i), own);
      long free = own.free();
      boolean waits = account.countsThroughHome(own);
      if (meetsEndedCredit(account, needs, i, nowMs)) {
        free = account.freeWithoutGrants(own);
        room = Long.MAX_VALUE;
        // Its work needs no budget, but the census would find that it had spent the credit.
        waits |=
            account.kind(needs.limit(i)).isSoft()
                && !needs.use().holds()
                && needs.asked(account, i) > 0;
      }
      WalletRoute route = needs.route(account, i, nowMs);
      if (route != WalletRoute.BY_BUDGET) {
        free = account.wallets().free(route, needs.use(), needs.limit(i), own);
        room = roomOn(route, account, room, room <= own.free() ? free : Long.MAX_VALUE);
        waits |= route.waits();
      }
      unknown |= waits;
      allFree &= !waits;

      LimitKind kind = account.kind(needs.limit(i));
      if (kind.windowMs() > 0) {
        free = freeBesideWindow(own, needs, kind.windowMs(), nowMs);
        room =
            account.isHome()
                ? roomBesideWindow(own, room, needs, kind.windowMs(), nowMs)
                : Long.MAX_VALUE;
      }
      allFree &= need <= free;
      long shortfall = kind.shortfall(needs.use(), need, free, room);
      if (shortfall == LimitKind.DENIED) {
        if (denyingPeriod == null || blame.prefers(own.period(), denyingPeriod)) {
          denying = i;
          denyingPeriod = own.period();
        }
      } else if (shortfall == LimitKind.UNKNOWN) {
        unknown = true;
      } else if (shortfall > 0) {
        if (overages == null) {
          overages = new Long[needs.lineCount()];
          Arrays.fill(overages, 0L);
        }
        overages[i] = shortfall;
      }
    }
    if (allFree) {
      // What is free fits, whatever older evidence says.
      return Verdict.GRANTED;
    } else if (denying >= 0) {
      return deniedBy(denying);
    } else if (unknown) {
      return Verdict.AGAIN;
    }
    return overages == null
        ? Verdict.GRANTED
        : new Verdict(Verdict.Kind.GRANTED, 0, List.of(overages));
  }

  /** Whether that line of a new key's call would deny it even if it were the only one. */
  public static boolean deniesAlone(
      Account account, Needs call, int line, Evidence evidence, long nowMs) {
    return decideAlone(account, call, line, evidence, nowMs) == Verdict.Kind.DENIED;
  }

  /**
   * From cluster format 9: a new key's denial names the full limit that resets last. So it is put
   * off while the room of a limit that resets later than the named one is unknown.
   */
  public static Verdict namingTheLastToReset(
      Account account, Needs call, Evidence evidence, Verdict verdict, long nowMs) {
    if (verdict.kind() != Verdict.Kind.DENIED || call.use().isOnHold()) {
      return verdict;
    }
    int named = verdict.deniedLine();
    long unknownUntilMs = 0;
    for (int line = 0; line < call.lineCount(); line++) {
      long endMs = resetsAtMs(account, call, line);
      if (endMs > resetsAtMs(account, call, named) && !account.kind(call.limit(line)).isSoft()) {
        Verdict.Kind alone = decideAlone(account, call, line, evidence, nowMs);
        named = alone == Verdict.Kind.DENIED ? line : named;
        unknownUntilMs = Math.max(unknownUntilMs, alone == Verdict.Kind.AGAIN ? endMs : 0);
      }
    }
    return unknownUntilMs > resetsAtMs(account, call, named) ? Verdict.AGAIN : deniedBy(named);
  }

  /** 0 if this holder lacks the period. */
  private static long resetsAtMs(Account account, Needs call, int line) {
    Allotment own = call.share(account, line);
    return own == null ? 0 : own.period().endMs();
  }

  private static Verdict.Kind decideAlone(
      Account account, Needs call, int line, Evidence evidence, long nowMs) {
    int limit = call.limit(line);
    Cost asked = Cost.of(account.limitSet().limit(limit).meter(), call.asked(account, line));
    var alone = new Ask(call.use(), new int[] {limit}, call.timeMs(), null, asked);
    return decide(account, alone, evidence, Blame.FIRST, nowMs).kind();
  }

  /** From cluster format 8: what is left of that verdict within {@link SoftHolds}. */
  public static Verdict boundingSoftHolds(
      Account account, Needs needs, Evidence evidence, Verdict verdict) {
    if (verdict.kind() != Verdict.Kind.GRANTED || !needs.use().holds()) {
      return verdict;
    }
    boolean unknown = false;
    for (int i = 0; i < needs.lineCount(); i++) {
      long shortfall =
          SoftHolds.shortfall(
              account, needs.limit(i), needs.timeMs(), needs.asked(account, i), evidence);
      if (shortfall == LimitKind.DENIED) {
        return deniedBy(i);
      }
      unknown |= shortfall == LimitKind.UNKNOWN;
    }
    return unknown ? Verdict.AGAIN : verdict;
  }

  /**
   * From cluster format 9: what is left of that verdict on a growth, if a hard limit has replaced
   * one that admitted the hold. Only their wallet knows whether the two share a size, and what that
   * has left for a soft one.
   */
  public static Verdict boundingGrowth(
      Account account, Needs needs, Evidence evidence, Verdict verdict, long nowMs) {
    if (verdict.kind() != Verdict.Kind.GRANTED || needs.use() != Use.GROW) {
      return verdict;
    }
    for (int i = 0; i < needs.lineCount(); i++) {
      Limit old = account.limitSet().limit(needs.limit(i));
      Limit hard = account.limitSet().hardLimitInPlaceOf(old);
      long more = needs.asked(account, i);
      if (hard == null || more == 0 || !old.spec().isPooled()) {
        continue;
      }
      Allotment own = account.peek(old.id(), needs.timeMs());
      WalletRoute route = needs.route(account, i, nowMs);
      boolean isInAWallet = route == WalletRoute.BY_WALLET;
      boolean isSoft = account.kind(old.id()).isSoft();
      if (!old.outlived(own.period())
          && !(isInAWallet && account.wallets().sharesItsSize(old.id(), own, hard))) {
        return deniedBy(i);
      } else if (isSoft && !isInAWallet) {
        return deniedBy(i);
      } else if (isSoft && account.wallets().free(route, Use.GROW, old.id(), own) < more) {
        return evidence.room(account, old.id(), own) <= own.free() ? deniedBy(i) : Verdict.AGAIN;
      }
    }
    return verdict;
  }

  /** Away from home only a proof denies, and there is none while a wallet may add to the cap. */
  private static long roomOn(WalletRoute route, Account account, long proven, long ofWallet) {
    if (route == WalletRoute.BY_WALLET) {
      return ofWallet;
    }
    return account.isHome() ? Long.MAX_VALUE : proven;
  }

  /** A new key's claim that is dated before an expiry which home has passed must be made again. */
  private static boolean missesItsCredit(Needs needs, Allotment own, long nowMs) {
    return !needs.use().isOnHold() && CreditPools.expiredBetween(own, needs.timeMs(), nowMs);
  }

  /** Nothing new is decided by the limits that a waiting change has outlived. */
  private static boolean meetsADueChange(Account account, Needs needs, long nowMs) {
    return needs.use() != Use.END_HOLD
        && account.changeDueAtMs() <= (needs.use() == Use.GROW ? nowMs : needs.timeMs());
  }

  /** A sole holder ends credit ahead of every later call, so its commit came before the end. */
  private static boolean meetsEndedCredit(Account account, Needs needs, int line, long nowMs) {

    return account.limitSet().hasEndedCredit(needs.limit(line), Math.max(nowMs, needs.timeMs()))
        && (account.isShared() || needs.use() != Use.END_HOLD);
  }

  /**
   * A new key is decided as of its claim's time, so all the work that counted then is in its way.
   */
  private static long judgedAtMs(Needs needs, long nowMs) {
    return needs.use() == Use.CHARGE || needs.use() == Use.HOLD
        ? needs.timeMs()
        : Math.max(needs.timeMs(), nowMs);
  }

  private static long freeBesideWindow(Allotment own, Needs needs, long windowMs, long nowMs) {
    long atMs = judgedAtMs(needs, nowMs);
    return own.pool().window().remembers(atMs, windowMs) ? own.freeAt(atMs) : 0;
  }

  /** Work that left long before a slow claim arrived cannot deny it. It must claim again. */
  private static long roomBesideWindow(
      Allotment pool, long room, Needs needs, long windowMs, long nowMs) {
    long atMs = Math.max(judgedAtMs(needs, nowMs), nowMs - SlidingLimit.deniesLateMs(windowMs));
    return Math.max(0, room - pool.pool().window().totalAt(atMs));
  }

  public static Verdict deniedBy(int line) {
    return line == 0 ? DENIED_BY_THE_FIRST : new Verdict(Verdict.Kind.DENIED, line, List.of());
  }
}
