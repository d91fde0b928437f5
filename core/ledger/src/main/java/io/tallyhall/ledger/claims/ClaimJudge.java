package io.tallyhall.ledger.claims;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.limits.Blame;
import java.util.Arrays;
import java.util.List;

/** Decides one claim against home's pools, and pays it. */
public final class ClaimJudge {
  private ClaimJudge() {}

  /** {@code home} must be ready to be changed. */
  public static Verdict judge(
      Account home, Claim claim, DenialGrounds grounds, long nowMs, Blame blame) {
    Verdict verdict = decide(home, claim, grounds, nowMs, blame);
    for (int i = 0; verdict.kind() == Verdict.Kind.GRANTED && i < claim.lines().size(); i++) {
      Claim.Line line = claim.lines().get(i);

      home.touch(line.limit(), claim.timeMs()).payClaim(line.need() - verdict.overage(i));
    }
    return verdict;
  }

  private static Verdict decide(
      Account home, Claim claim, DenialGrounds grounds, long nowMs, Blame blame) {
    List<Claim.Line> lines = claim.lines();
    Long[] overages = null;
    boolean unknown = false;
    int denying = -1;
    for (int i = 0; i < lines.size(); i++) {
      Claim.Line line = lines.get(i);
      Allotment pool = home.periods(line.limit()).find(claim.timeMs());
      // Home may have forgotten the period, or the holder may have its own from version 1. The next
      // census brings them into line.
      if (pool == null || !pool.period().equals(line.period())) {
        return denying < 0 ? Verdict.AGAIN : deniedBy(denying);
      }
      long free = pool.free();
      if (line.need() <= free) {
        continue;
      }
      long room = grounds.room(home, line.budget(), nowMs);
      if (claim.kind().isAllOrNone() && room < line.need()) {
        if (denying < 0 || blame.prefers(line.period(), lines.get(denying).period())) {
          denying = i;
        }
      } else if (room > free) {
        unknown = true;
      } else {
        if (overages == null) {
          overages = new Long[lines.size()];
          Arrays.fill(overages, 0L);
        }
        overages[i] = line.need() - free;
      }
    }
    if (denying >= 0) {
      return deniedBy(denying);
    } else if (unknown) {
      return Verdict.AGAIN;
    }
    return overages == null
        ? Verdict.GRANTED
        : new Verdict(Verdict.Kind.GRANTED, 0, List.of(overages));
  }

  private static Verdict deniedBy(int line) {
    return new Verdict(Verdict.Kind.DENIED, line, List.of());
  }
}
