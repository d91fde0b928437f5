package io.tallyhall.ledger.rules;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.IdleRun;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.WalletCommand;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works out the periods that a workspace's wallets must pass through, since apply has no calendar.
 */
public final class CalendarWalk {
  /** For one command, so that a long outage holds up no turn for more than a few milliseconds. */
  private static final int MOST_PERIODS = 2_048;

  /** Likewise. Each one that is stored visits all the workspace's limits. */
  private static final int ENOUGH_OPENS = 64;

  /** Gives the period of a limit that holds an instant, or null if its zone is unknown. */
  public interface Calendar {
    @Nullable Period find(int limit, long timeMs);
  }

  private final Account home;
  private final Calendar calendar;
  private final List<Command.Open> opens = new ArrayList<>();
  private final List<IdleRun> runs = new ArrayList<>();
  private final long throughMs;

  /** It goes as far towards that instant as one command may. */
  public CalendarWalk(Account home, long throughMs, Calendar calendar) {
    this.home = home;
    this.throughMs = throughMs;
    this.calendar = calendar;
    int periods = 0;
    for (Limit live : home.limitSet().live()) {
      if (periods < MOST_PERIODS && opens.size() < ENOUGH_OPENS) {
        periods += walk(live);
      }
    }
  }

  /** These go ahead of {@link #advance}. */
  public List<Command.Open> opens() {
    return opens;
  }

  public WalletCommand.Advance advance() {
    return new WalletCommand.Advance(home.first(), home.name(), throughMs, runs);
  }

  /** Only the periods that can still be read are stored. Returns how many it has passed. */
  private int walk(Limit live) {
    List<Period> gap = firstGap(live);
    int readable = gap.size() == MOST_PERIODS ? 0 : Math.min(gap.size(), Periods.READABLE);
    List<Period> idle = gap.subList(0, gap.size() - readable);
    if (!idle.isEmpty()) {
      runs.add(new IdleRun(live.id(), idle.getFirst().spanning(idle.getLast()), idle.size()));
    }
    gap.subList(idle.size(), gap.size())
        .forEach(
            period -> opens.add(new Command.Open(home.first(), home.name(), live.id(), period)));
    return gap.size();
  }

  private List<Period> firstGap(Limit live) {
    List<Period> gap = new ArrayList<>();
    long atMs = home.wallets().timeOf(live.id());
    if (atMs <= throughMs && !home.wallets().needsIdlePeriods(live)) {
      atMs = throughMs;
    }
    while (atMs <= throughMs && gap.size() < MOST_PERIODS) {
      Period period = calendar.find(live.id(), atMs);
      boolean isStored = home.hasPeriod(live.id(), atMs);
      if (period == null || (isStored && !gap.isEmpty())) {
        break;
      } else if (!isStored) {
        gap.add(period);
      }
      atMs = period.endMs();
    }
    return gap;
  }
}
