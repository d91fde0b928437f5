package io.tallyhall.range.escrow;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.Waits;
import io.tallyhall.range.leader.Waits.Wait;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A holder's denials that wait to hear whether a limit which resets later may be full too. All that
 * came before a {@link SpareCall} share it. None waits for a home that is silent.
 */
public final class SpareCalls {
  private static final int MAX_WAITING = 4_096;
  private static final long RESEND_NANOS = 100_000_000;

  private record Denial(int[] limits, Cost cost, Runnable stands, Runnable mayBeOutlasted) {
    boolean isShortIn(List<Units> spare, LimitSet limitSet) {
      return Arrays.stream(limits)
          .anyMatch(limit -> amountOn(limit, spare) < limitSet.amountOn(limit, cost));
    }

    private static long amountOn(int limit, List<Units> spare) {
      return spare.stream()
          .filter(pool -> pool.budget().limit() == limit)
          .mapToLong(Units::amount)
          .sum();
    }
  }

  private final LeaderTerm term;
  private final LeaderContext node;
  private final Waits waits;
  private final Holder holder;
  private final List<Denial> asking = new ArrayList<>();
  private final List<Denial> next = new ArrayList<>();

  /** It is repeated even if nothing waits for it any more, to learn when home is back. */
  private @Nullable SpareCall unanswered;

  private long askedAtNanos;
  private long sentAtNanos;

  SpareCalls(LeaderTerm term, Holder holder) {
    this.term = term;
    this.holder = holder;
    node = term.node();
    waits = term.waits();
  }

  /** Runs the second if home says that it lacks the cost on one of those limits, else the first. */
  public void ask(
      Account account, int[] limits, Cost cost, Runnable stands, Runnable mayBeOutlasted) {
    if (limits.length == 0 || isSilent() || asking.size() + next.size() >= MAX_WAITING) {
      stands.run();
      return;
    }
    term.pipeline().keepTicking();
    next.add(new Denial(limits, cost, stands, mayBeOutlasted));
    askForTheNext(account);
  }

  void receive(Account account, long id, List<Units> spare) {
    if (unanswered == null || unanswered.id() != id) {
      return;
    }
    unanswered = null;
    List<Denial> answered = take(asking);
    askForTheNext(account);
    for (Denial denial : answered) {
      (denial.isShortIn(spare, account.limitSet()) ? denial.mayBeOutlasted : denial.stands).run();
    }
  }

  /** True while home has yet to answer. */
  boolean tick() {
    if (unanswered == null) {
      return false;
    }
    Account account = holder.account();
    if (account == null || !account.isShared()) {
      unanswered = null;
    } else if (node.nanos() - sentAtNanos >= RESEND_NANOS) {
      send(unanswered, account);
    }
    if (unanswered == null || isSilent()) {
      asking.addAll(take(next));
      take(asking).forEach(denial -> denial.stands.run());
    }
    return unanswered != null;
  }

  private boolean isSilent() {
    return unanswered != null && node.nanos() - askedAtNanos > waits.nanos(Wait.PARKED);
  }

  private void askForTheNext(Account account) {
    if (unanswered == null && !next.isEmpty()) {
      asking.addAll(take(next));
      askedAtNanos = node.nanos();
      unanswered = new SpareCall(account.name(), account.holder(), node.random().nextLong(), null);
      send(unanswered, account);
    }
  }

  private void send(SpareCall call, Account account) {
    sentAtNanos = node.nanos();
    node.messenger().send(holder.home, call.encodeFrom(account));
  }

  private static List<Denial> take(List<Denial> all) {
    List<Denial> taken = List.copyOf(all);
    all.clear();
    return taken;
  }
}
