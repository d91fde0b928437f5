package io.tallyhall.ledger.claims;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request as its own holder judges it. If that holder cannot decide it, it becomes a {@link
 * Claim}.
 *
 * @param timeMs selects the periods
 * @param held by the hold that ends
 */
public record Ask(
    Use use,
    int[] limits,
    long timeMs,
    @Nullable Cost held,
    @Nullable Cost asked,
    long endsByMs,
    long hold)
    implements Needs {
  /** For a new key. */
  public Ask(Use use, int[] limits, long timeMs, @Nullable Cost held, @Nullable Cost asked) {
    this(use, limits, timeMs, held, asked, Long.MAX_VALUE, Wallet.NO_HOLD);
  }

  /** For a new key, on the live limits of its meters. */
  public static Ask of(Account account, Use use, Cost cost, long timeMs) {
    return new Ask(use, account.limitSet().limitsOn(cost), timeMs, null, cost);
  }

  /** For a hold that ends at that instant, unless it has expired. */
  public Ask endingAt(long nowMs) {
    return new Ask(use, limits, timeMs, held, asked, Math.min(endsByMs, nowMs), hold);
  }

  @Override
  public int lineCount() {
    return limits.length;
  }

  @Override
  public int limit(int line) {
    return limits[line];
  }

  @Override
  public long need(Account account, int line) {
    return account.need(limits[line], use, held, asked);
  }

  @Override
  public @Nullable Allotment share(Account account, int line) {
    return account.periods(limits[line]).find(timeMs);
  }

  @Override
  public long held(Account account, int line) {
    return account.limitSet().amountOn(limits[line], held);
  }

  @Override
  public long asked(Account account, int line) {
    return account.limitSet().amountOn(limits[line], asked);
  }

  /** Its periods must be stored. For {@code expiresAtMs}, see {@link Claim}. */
  public Claim toClaim(Account account, long expiresAtMs) {
    LimitSet limitSet = account.limitSet();
    Claim.Line[] lines = new Claim.Line[limits.length];
    boolean needsItsEnd = use == Use.END_HOLD && account.keepsOrder();
    for (int i = 0; i < lines.length; i++) {
      int limit = limits[i];
      LimitSpec spec = limitSet.limit(limit).spec();
      needsItsEnd |= use == Use.END_HOLD && LimitKind.ofOneCounter(spec).needsTheTimeOfAnEnd(spec);
      Period period = account.peek(limit, timeMs).period();
      lines[i] =
          new Claim.Line(
              limit, period, limitSet.amountOn(limit, held), limitSet.amountOn(limit, asked));
    }
    Claim.Kind kind =
        switch (use) {
          case CHARGE, HOLD -> Claim.Kind.ADMISSION;
          case GROW -> Claim.Kind.GROWTH;
          case RECORD -> Claim.Kind.RECORD;
          case END_HOLD -> Claim.Kind.SETTLEMENT;
        };
    return new Claim(
        kind, timeMs, needsItsEnd ? endsByMs : expiresAtMs, List.of(lines), limitSet.hasWallets());
  }
}
