package io.tallyhall.ledger.budget;

import io.tallyhall.api.Position;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds how many limits, periods, grants and spans one workspace makes one log entry visit. Once
 * it is spent, the workspace's further steps of that kind change nothing, and are logged again.
 * Every replica counts the same, and no image has the count.
 */
public final class Allowance {
  static final long VISITS = 100_000;

  /** A change is logged behind the commands that prepare it, so some steps always get in. */
  private static final long MOST_FOR_A_STEP = VISITS / 4;

  /** Many workspaces may each have work for alerts, which would add up without this. */
  private static final long VISITS_OF_ALL = 10 * VISITS;

  /** By the accounts' slots. */
  private Map<Position, Long> visits = Map.of();

  private long visitsOfAll;
  private boolean isInForce;
  private boolean isSpentByAny;
  private long leastForAStep;

  /** For the simulation, whose workspaces are too small to spend it. Every replica must do this. */
  public void fitOnly(int steps) {
    leastForAStep = Math.ceilDiv(VISITS, steps);
  }

  /** It is in force in the entries of cluster format 8 and later. */
  public void renew(boolean inForce) {
    isInForce = inForce;
    isSpentByAny = false;
    visitsOfAll = 0;
    visits = Map.of();
  }

  public boolean isInForce() {
    return isInForce;
  }

  /** Of all workspaces in this entry. */
  public long visits() {
    return visitsOfAll;
  }

  public boolean isSpentByAny() {
    return isSpentByAny;
  }

  public boolean isSpentBy(Account account) {
    return isSpentByAny && visits.getOrDefault(account.slot(), 0L) >= VISITS;
  }

  public boolean isSpentByItOrAll(Account account) {
    return isSpentBy(account) || visitsOfAll >= VISITS_OF_ALL;
  }

  public void charge(Account account, long more) {
    if (isInForce) {
      visits = visits.isEmpty() ? new HashMap<>() : visits;
      long counted = Math.max(leastForAStep, Math.min(more, MOST_FOR_A_STEP));
      isSpentByAny |= visits.merge(account.slot(), counted, Long::sum) >= VISITS;
      visitsOfAll += counted;
      isSpentByAny |= visitsOfAll >= VISITS_OF_ALL;
    }
  }
}
