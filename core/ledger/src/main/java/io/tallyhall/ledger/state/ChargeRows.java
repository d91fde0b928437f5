package io.tallyhall.ledger.state;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.PlainCharge;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For each workspace that was lately charged, a flat row with all that its next {@link PlainCharge}
 * needs. That is three cache lines, where the account's objects take nine. The rows are only a
 * cache: an edit of more than an account's amounts ends its row. See journal/peak.md.
 *
 * <p>The state's budget does not count them, so that a charge cannot use it up. They take at most a
 * quarter as much as the accounts, and their table at most 3 MiB for a range.
 */
public final class ChargeRows {
  private static final int LEAST_ROWS = 1;
  private static final int MOST_ROWS = 1 << 16;
  private static final int PROBES = 4;
  private static final int NONE = -1;

  /** A row has this many numbers, and as many objects. */
  private static final int WIDTH = 4;

  private static final int HASH = 0;
  private static final int FROM_MS = 1;

  /** 0 in a row that is not in use. */
  private static final int BEFORE_MS = 2;

  private static final int METER = 3;

  private static final int FIRST_SHARE = 0;
  private static final int OTHER_SHARES = 1;

  /** Null if the leader must look at the account. */
  private static final int NAME = 2;

  private static final int METER_NAME = 3;

  private static final Allotment[] NO_SHARES = {};

  private long[] numbers = new long[WIDTH * LEAST_ROWS];
  private @Nullable Object[] objects = new Object[WIDTH * LEAST_ROWS];
  private int rowsInUse;

  /**
   * For the leader: the cost of a charge on a workspace that is whole in this range, and has its
   * periods stored between those instants. Null if only the account can tell. Its rank is 0.
   */
  public @Nullable Cost costOf(Position key, String name, Amounts amounts, long fromMs, long toMs) {
    int row = find(key);
    return row != NONE
            && amounts.size() == 1
            && covers(row, fromMs, toMs)
            && name.equals(objects[row + NAME])
            && amounts.meter(0).equals(objects[row + METER_NAME])
        ? Cost.of((int) numbers[row + METER], amounts.value(0))
        : null;
  }

  /** False, with nothing done, if only the account can tell. */
  public boolean tryCharge(Position key, Cost cost, long timeMs) {
    int row = find(key);
    return row != NONE
        && covers(row, timeMs, timeMs)
        && numbers[row + METER] == cost.meter(0)
        && PlainCharge.tryOn(
            firstShare(row),
            (Allotment[]) requireNonNull(objects[row + OTHER_SHARES]),
            cost.amount(0));
  }

  /** After a charge on one meter that the account has judged. */
  public void remember(Account account, Cost cost, long timeMs) {
    // A workspace has at most one row, or an edit would leave the other.
    forget(account.slot());
    int[] limits = account.limitSet().limitsOn(cost);
    if (!PlainCharge.suits(account, limits, timeMs)) {
      return;
    }
    int row = placeFor(account.slot());
    numbers[row + HASH] = account.slot().workspace();
    numbers[row + FROM_MS] = timeMs;
    numbers[row + BEFORE_MS] =
        Math.min(account.limitSet().creditEnds().soonestMs(), account.order().nextEventMs());
    numbers[row + METER] = cost.meter(0);
    objects[row + FIRST_SHARE] = narrowTo(row, account.touch(limits[0], timeMs));
    Allotment[] others = limits.length == 1 ? NO_SHARES : new Allotment[limits.length - 1];
    for (int i = 1; i < limits.length; i++) {
      others[i - 1] = narrowTo(row, account.touch(limits[i], timeMs));
    }
    objects[row + OTHER_SHARES] = others;
    for (int limit : limits) {
      // The leader must see the call that opens the next period.
      Period period = account.peek(limit, timeMs).period();
      long opensAtMs = account.nextPeriodOpensAtMs(period);
      if (timeMs < opensAtMs && opensAtMs < numbers[row + BEFORE_MS]) {
        numbers[row + BEFORE_MS] = opensAtMs;
      }
    }
    objects[row + NAME] =
        account.isShared() || account.limitSet().itemises() ? null : account.name();
    objects[row + METER_NAME] = account.limitSet().amountsOf(cost).meter(0);
    if (!isAllowedBy(account, limits, row, others)) {
      forget(account.slot());
    }
  }

  /** Asks the account's own rules for the most that the row would allow, at its last instant. */
  private boolean isAllowedBy(Account account, int[] limits, int row, Allotment[] others) {
    long most = Math.min(firstShare(row).free(), Rules.MAX_AMOUNT);
    for (Allotment other : others) {
      most = Math.min(most, other.free());
    }
    Cost cost = Cost.of((int) numbers[row + METER], most);
    return account.hasFree(Use.CHARGE, limits, cost, numbers[row + BEFORE_MS] - 1);
  }

  void forget(Position slot) {
    int row = rowsInUse == 0 ? NONE : find(slot);
    if (row != NONE) {
      numbers[row + BEFORE_MS] = 0;
      Arrays.fill(objects, row, row + WIDTH, null);
      rowsInUse--;
    }
  }

  /** Keeps room for as many rows as it had. */
  void forgetAll() {
    resize(Math.clamp(Integer.highestOneBit(4 * rowsInUse), LEAST_ROWS, rows()));
  }

  /** Loads the keys' rows, and returns one bit for each of at most 64 keys that has none. */
  long prefetch(Position[] keys, int count, boolean forTheLeader) {
    long touched = 0;
    for (int i = 0; i < count; i++) {
      int row = rowAt(keys[i], 0);
      touched += numbers[row] + numbers[row + METER];
      touched += objects[row] == null || objects[row + METER_NAME] == null ? 0 : 1;
    }
    long missing = 0;
    for (int i = 0; i < count; i++) {
      int row = find(keys[i]);
      if (row == NONE) {
        missing |= 1L << i;
      } else if (!forTheLeader) {
        touched += firstShare(row).free();
      } else if (objects[row + NAME] instanceof String name) {
        touched += name.length();
      }
    }
    Prefetch.keep(touched);
    return missing;
  }

  private Allotment firstShare(int row) {
    return (Allotment) requireNonNull(objects[row + FIRST_SHARE]);
  }

  private Allotment narrowTo(int row, Allotment share) {
    numbers[row + BEFORE_MS] = Math.min(numbers[row + BEFORE_MS], share.period().endMs());
    return share;
  }

  private boolean covers(int row, long fromMs, long toMs) {
    return numbers[row + FROM_MS] <= fromMs && toMs < numbers[row + BEFORE_MS];
  }

  private int find(Position key) {
    for (int probe = 0; probe < PROBES; probe++) {
      int row = rowAt(key, probe);
      if (numbers[row + HASH] == key.workspace() && numbers[row + BEFORE_MS] != 0) {
        return row;
      }
    }
    return NONE;
  }

  /** Takes another workspace's row if there is no other. */
  private int placeFor(Position slot) {
    if (2 * rowsInUse > rows() && rows() < MOST_ROWS) {
      resize(2 * rows());
    }
    for (int probe = 0; probe < PROBES; probe++) {
      int row = rowAt(slot, probe);
      if (numbers[row + BEFORE_MS] == 0) {
        rowsInUse++;
        return row;
      }
    }
    return rowAt(slot, 0);
  }

  private int rowAt(Position key, int probe) {
    return (((int) key.workspace() + probe) * WIDTH) & (numbers.length - 1);
  }

  int rows() {
    return numbers.length / WIDTH;
  }

  private void resize(int rows) {
    numbers = new long[WIDTH * rows];
    objects = new Object[WIDTH * rows];
    rowsInUse = 0;
  }
}
