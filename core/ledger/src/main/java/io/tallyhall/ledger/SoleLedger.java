package io.tallyhall.ledger;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.CreditPools;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.ResizeRule;
import io.tallyhall.ledger.budget.Standing;
import io.tallyhall.ledger.budget.UsageRows;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.budget.WalletOpener;
import io.tallyhall.ledger.budget.WholeAccount;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.AlertCommand;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.CreditCommand;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.WalletCommand;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.WalletMark;
import io.tallyhall.ledger.rules.AlertRules;
import io.tallyhall.ledger.rules.CalendarWalk;
import io.tallyhall.ledger.rules.Effects;
import io.tallyhall.ledger.rules.LimitEditor;
import io.tallyhall.ledger.rules.LoneJudge;
import io.tallyhall.ledger.rules.Rulebook;
import io.tallyhall.ledger.rules.WalletChanges;
import io.tallyhall.ledger.state.AlertTimes;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A ledger that has one whole workspace and no leader, on which a restore makes logged calls again.
 * It logs for itself what a leader would: periods, due credit and looks for alerts. The old cluster
 * has already admitted each call, so a call here names the one limit that it counts on.
 */
public final class SoleLedger {
  /** Gives the period of a limit that is to be opened for that instant. */
  public interface Calendar {
    Period periodOf(int limit, long timeMs);
  }

  private static final long NO_EXPIRY_MS = Answer.NEVER / 2;

  private final Ledger ledger = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
  private final Effects effects = new Effects(ledger.state());
  private final Position home;
  private final String workspace;
  private final Calendar calendar;
  private boolean hasPassedADueEvent;
  private long keys;

  /**
   * @param account an unsplit home of rank 0
   * @param format the cluster format whose rules apply
   */
  public SoleLedger(Account account, int format, long timeMs, Calendar calendar) {
    this.calendar = calendar;
    home = account.first();
    workspace = account.name();
    ledger.state().accounts().measure(ledger.state().accounts().edit(account));
    ledger.beginEntry(format, timeMs);
    ledger.apply(new Command.Upgrade());
  }

  public void enter(int format) {
    ledger.beginEntry(format, ledger.state().timeMs());
  }

  public Account account() {
    return ledger.state().accounts().get(home, 0);
  }

  /** When credit next ends or moves on, or a wallet's period ends. */
  public long dueAtMs() {
    return Math.min(account().wallets().dueAtMs(), olderCreditDueAtMs());
  }

  /** Whether an instant of {@link #dueAtMs} has come. */
  public boolean hasPassedADueEvent() {
    return hasPassedADueEvent;
  }

  private long olderCreditDueAtMs() {
    CreditPools credits = account().credits();
    return account().hasCredit()
        ? credits.all().stream().mapToLong(credits::dueAtMs).min().orElse(Answer.NEVER)
        : Answer.NEVER;
  }

  /** Applies all that comes due until then, each at its own instant. */
  public void advanceTo(long timeMs) {
    while (true) {
      hasPassedADueEvent |= dueAtMs() <= ledger.state().timeMs();
      settleCredit();
      advanceWallets();
      long lookMs = account().hasAlerts() ? AlertTimes.nextLookMs(account()) : Answer.NEVER;
      if (lookMs <= ledger.state().timeMs()) {
        lookForAlerts();
        lookMs = AlertTimes.nextLookMs(account());
      }
      if (timeMs <= ledger.state().timeMs()) {
        return;
      }
      ledger
          .state()
          .advanceTo(
              LongStream.of(dueAtMs(), lookMs)
                  .filter(ms -> ms > ledger.state().timeMs())
                  .reduce(timeMs, Math::min));
    }
  }

  private void settleCredit() {
    long version = -1;
    while (olderCreditDueAtMs() <= ledger.state().timeMs() && version != account().roomVersion()) {
      version = account().roomVersion();
      CreditPools credits = account().credits();
      credits.all().stream()
          .filter(place -> credits.dueAtMs(place) <= ledger.state().timeMs())
          .map(place -> place.limit().name())
          .distinct()
          .toList()
          .forEach(name -> settleCredit(name, ""));
    }
  }

  private void advanceWallets() {
    boolean goesOn = ledger.state().usesFormat7();
    while (goesOn
        && (account().awaitsAWallet()
            || account().wallets().dueAtMs() <= ledger.state().timeMs())) {
      long version = account().roomVersion();
      var walk = new CalendarWalk(account(), ledger.state().timeMs(), calendar::periodOf);
      walk.opens().forEach(ledger::apply);
      ledger.apply(walk.advance());
      goesOn = account().roomVersion() > version;
    }
  }

  private Outcome settleCredit(String name, String takenBack) {
    openCurrent(name);
    return ledger.apply(new CreditCommand(home, workspace, name, takenBack));
  }

  private void lookForAlerts() {
    account().limitSet().live().stream()
        .filter(Limit::hasAlerts)
        .forEach(it -> openCurrent(it.name()));
    ledger.apply(new AlertCommand.Look(home, workspace, 0, List.of()));
  }

  public void open(int limit, long timeMs) {
    if (!account().hasPeriod(limit, timeMs)) {
      ledger.apply(new Command.Open(home, workspace, limit, calendar.periodOf(limit, timeMs)));
    }
  }

  private void openCurrent(String name) {
    Limit live = account().limitSet().live(name);
    if (live != null) {
      open(live.id(), ledger.state().timeMs());
    }
  }

  /**
   * The account must know the limit, though it may be deleted.
   *
   * @param predecessor that of the limit whose size it goes on spending
   */
  public void put(PlanLimit terms, @Nullable LimitSpec predecessor) {
    LimitSet before = account().limitSet();
    Limit known = before.find(terms.name(), terms.spec());
    if (known == null) {
      // At this time, subjects' counters have left its calendar. They are not here.
      delete(terms.name());
      return;
    }
    Limit old = predecessor == null ? null : before.find(terms.name(), predecessor);
    prepare(terms.name(), wallets -> wallets.prepare(terms, old).isReady());
    edit(editor -> editor.put(terms, calendar.periodOf(known.id(), ledger.state().timeMs()), old));
  }

  /** Lowers that period's limit to its size and grants, as far as its usage allows. */
  public void cut(int limit, long timeMs) {
    open(limit, timeMs);
    if (hasWallet(limit)) {
      return;
    }
    edit(
        editor -> {
          Account account = editor.account();
          Allotment pool = account.touch(limit, timeMs);
          ResizeRule rule =
              ledger.state().usesFormat6() ? editor.rule() : ResizeRule.ANY_CHANGE_CUTS;
          pool.resize(pool.pool().size(), rule, account.roomVersion());
          account.settle(account.roomVersion());
          Limit cut = account.limitSet().limit(limit);
          if (ledger.state().usesFormat7() && cut.spec().takesGrants() && pool.pool().falls()) {
            new WalletOpener(account, ledger.state().timeMs(), ledger.state().timeMs()).open(cut);
          }
        });
  }

  public void delete(String name) {
    if (account().limitSet().live(name) != null) {
      prepare(name, wallets -> wallets.prepare(name).isReady());
      edit(editor -> editor.delete(name));
    }
  }

  /** As the deletion of the workspace does. */
  public void endCredit() {
    var wallets = new WalletChanges(ledger.state(), account());
    account().limitSet().remembered().stream()
        .map(Limit::name)
        .distinct()
        .forEach(name -> prepare(name, it -> it.prepare(name).isReady()));
    edit(
        editor -> {
          Rulebook.of(ledger.state()).oldCredit().endAll(editor.account(), ledger.state().timeMs());
          wallets.endAllCredit();
        });
  }

  /** A wallet that opens may have events due at once. */
  private void prepare(String name, Predicate<WalletChanges> isReady) {
    openCurrent(name);
    var wallets = new WalletChanges(ledger.state(), account());
    if (isReady.test(wallets)) {
      return;
    }
    advanceWallets();
    if (!isReady.test(wallets)) {
      throw new AssertionError("a sole holder has to wait for a wallet of " + workspace);
    }
  }

  private boolean hasWallet(int limit) {
    return account().limitSet().walletOf(limit) != null;
  }

  private void edit(Consumer<LimitEditor> change) {
    Account account = ledger.state().accounts().edit(account());
    Rulebook rules = Rulebook.of(ledger.state());
    change.accept(rules.limitEditor(ledger.state(), account, rules.resizeRule()));
    ledger.state().accounts().measure(account);
    AlertRules.review(ledger.state(), account);
  }

  public Answer grant(Request.Grant grant) {
    Limit live = account().limitSet().live(grant.name());
    prepare(grant.name(), wallets -> live == null || wallets.prepareGrant(live).isReady());
    if (account().wallets().having(grant.name(), grant.key()).isPresent()) {
      // The old cluster had forgotten that key.
      ledger.apply(new WalletCommand.Fold(home, workspace, 0));
    }
    return ((Outcome.Changed) ledger.apply(new Command.Change(home, grant))).answer();
  }

  public Answer takeBack(Request.TakeBack request) {
    openCurrent(request.name());
    Outcome outcome =
        ledger.state().usesFormat7()
            ? ledger.apply(
                new WalletCommand.TakeBack(home, workspace, request.name(), request.key()))
            : settleCredit(request.name(), request.key());
    return ((Outcome.Changed) outcome).answer();
  }

  public void refund(int limit, long amount, long billedAtMs) {
    open(limit, ledger.state().timeMs());
    var work = new Claim.Refund(costOn(limit, amount), billedAtMs);
    var refund = new Command.Refund(newKey(), 0, work, false, false, List.of(limit), null);
    ledger.apply(new Command.MayClaim(refund, DenialGrounds.NONE));
  }

  /** Bills work in the period of that instant, and returns how much of it fitted. */
  public long record(int limit, long timeMs, long amount) {
    open(limit, timeMs);
    if (admits(limit, timeMs)) {
      return amount - count(Use.RECORD, limit, keyMs(limit, timeMs), amount).overage(0);
    }
    long owed = standing(limit, timeMs).overage();
    edit(
        editor ->
            WholeAccount.addLateWork(
                editor.account(), limit, timeMs, amount, ledger.state().timeMs()));
    return amount - Math.clamp(standing(limit, timeMs).overage() - owed, 0, amount);
  }

  /** False if a wallet has left that period, so that a line's time must be a little off. */
  public boolean admits(int limit, long timeMs) {
    return !WholeAccount.isClosed(account().preview(limit, timeMs));
  }

  /** A key in the millisecond of a change lies in the span after it. */
  public long keyMs(int limit, long timeMs) {
    WalletMark mark = account().limitSet().walletOf(limit);
    return mark != null && account().preview(limit, timeMs).period().contains(mark.openFromMs())
        ? Math.max(timeMs, mark.openFromMs())
        : timeMs;
  }

  /** Returns its key. A hard limit must have that much {@link #free}. */
  public Position hold(int limit, long timeMs, long amount) {
    open(limit, timeMs);
    long keyMs = keyMs(limit, timeMs);
    count(Use.HOLD, limit, keyMs, amount);
    return nameHold(limit, keyMs, amount);
  }

  /** Gives a key to a hold that the account counts already. */
  public Position nameHold(int limit, long timeMs, long amount) {
    Position key = newKey();
    List<Period> period = List.of(account().peek(limit, timeMs).period());
    Cost cost = costOn(limit, amount);
    int[] limits = {limit};
    ledger
        .state()
        .holds()
        .put(
            new Hold(
                key, 0, new byte[0], "", cost, limits, period, timeMs, NO_EXPIRY_MS, null, null));
    return key;
  }

  /** Ends the hold with that much work, and returns how much of it fitted. */
  public long commit(Position key, long work) {
    Cost cost = costOn(requireNonNull(ledger.state().holds().terms(key)).limits()[0], work);
    Outcome outcome = ledger.apply(new Command.Commit(key, cost, false, Proof.NONE));
    if (outcome instanceof KeyRecord.Committed committed) {
      return committed.charged().amount(0);
    } else if (outcome != Outcome.Plain.AS_ASKED) {
      throw new AssertionError(
          "a sole holder could not end a hold of " + workspace + ": " + outcome);
    }
    return work;
  }

  private Verdict count(Use use, int limit, long timeMs, long amount) {
    Account account = ledger.state().accounts().edit(account());
    Ask ask = new Ask(use, new int[] {limit}, timeMs, null, costOn(limit, amount));
    Verdict verdict = new LoneJudge(ledger.state()).judgeByRoom(account, ask, Proof.NONE);
    if (verdict.kind() != Verdict.Kind.GRANTED) {
      throw new AssertionError(
          "a sole holder could not count a call of " + workspace + ": " + verdict);
    }
    effects.countAlone(account, ask, verdict);
    return verdict;
  }

  public long free(int limit, long timeMs) {
    return admits(limit, timeMs) ? account().preview(limit, timeMs).free() : 0;
  }

  public Standing standing(int limit, long timeMs) {
    Allotment pool = account().preview(limit, timeMs);
    return account().hasPeriod(limit, timeMs)
        ? UsageRows.standing(account(), account().budgetAt(limit, timeMs), pool.counters())
        : new Standing(pool.pool().cap(), 0, 0, 0);
  }

  private Cost costOn(int limit, long amount) {
    return Cost.of(account().limitSet().limit(limit).meter(), amount);
  }

  private Position newKey() {
    keys++;
    return new Position(home.workspace(), Long.reverse(keys), keys);
  }
}
