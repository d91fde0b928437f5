package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.Command;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Overruns;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What each holder's holds have overrun, as far as home's leader has heard. Only a complete census
 * lowers it. Claims raise it, since no census is complete while a range is away.
 */
final class KnownOverruns {
  private final Map<Position, Overruns> byHolder = new HashMap<>();

  /** What an earlier leader has logged, for holders that this one cannot tell apart. */
  private Overruns inherited;

  private Overruns submitted;

  KnownOverruns(Overruns logged) {
    inherited = logged;
    submitted = logged;
  }

  /** Each of these returns what must be logged next, if anything. */
  Command.@Nullable Expect raise(Account home, Position holder, Overruns overruns) {
    if (byHolder.getOrDefault(holder, Overruns.NONE).covers(overruns)) {
      return null;
    }
    byHolder.merge(holder, overruns, Overruns::atLeast);
    return expectation(home);
  }

  Command.@Nullable Expect count(Account home, CensusRound complete) {
    inherited = Overruns.NONE;
    byHolder.clear();
    complete.tiling().forEach(it -> byHolder.put(it.holder().first(), it.expiries().overruns()));
    return expectation(home);
  }

  private Command.@Nullable Expect expectation(Account home) {
    Overruns sum = byHolder.values().stream().reduce(inherited, Overruns::plus);
    boolean isLogged = sum.equals(submitted) && sum.equals(home.overruns());
    submitted = sum;
    return isLogged ? null : new Command.Expect(home.first(), home.name(), sum);
  }
}
