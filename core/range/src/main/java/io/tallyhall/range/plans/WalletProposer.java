package io.tallyhall.range.plans;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.WalletOpener;
import io.tallyhall.ledger.command.WalletCommand;
import io.tallyhall.ledger.rules.CalendarWalk;
import io.tallyhall.range.escrow.Census;
import io.tallyhall.range.escrow.CensusTask;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.LogStep;
import java.util.function.Consumer;

/** Logs what brings a workspace's wallets up to the present. */
record WalletProposer(LeaderTerm term, Escrow escrow) {
  /** Whether there is something to log. */
  boolean isDue(Account account) {
    long nowMs = term.time().nowMs();
    return term.node().usesFormat7()
        && (account.wallets().dueAtMs() <= Math.min(nowMs, account.changeDueAtMs())
            || account.wallets().areOpening()
            || !account.takeovers().awaitingAWallet().isEmpty()
            || !account.order().isAnnounced()
            || account.credits().all().stream()
                .anyMatch(it -> converts(account, it.limit().name())));
  }

  /** Whether that name's credit of cluster format 6 can go into a wallet as it is. */
  boolean converts(Account account, String name) {
    return term.node().usesFormat7()
        && WalletOpener.instantFor(account, name, term.time().nowMs()).isPresent();
  }

  /**
   * Either the step is submitted, or {@code failed} runs. In a split workspace a first command asks
   * for the usage, and a census brings it and shows which holds have ended.
   */
  void advance(Account account, LogStep step, Runnable failed) {
    fold(term, account);
    if (!account.isShared()) {
      submit(
          account,
          term.ledger().holds().endedThroughMs(account.first(), term.time().nowMs()),
          step);
      return;
    }
    Consumer<Census> goOn =
        census ->
            whileHome(account, home -> submit(home, census.holdsEndedThroughMs(), step), failed);
    submit(
        account,
        0,
        _ ->
            whileHome(
                account,
                home -> escrow.home(home).await(CensusTask.afterNext(term, goOn, failed)),
                failed));
  }

  /** Lets the wallets forget what only a forgotten key's refund could need. */
  static void fold(LeaderTerm term, Account account) {
    if (account.wallets().areWorthFolding()) {
      foldAnyway(term, account);
    }
  }

  static void foldAnyway(LeaderTerm term, Account account) {
    if (account.limitSet().hasWallets() && term.node().usesFormat7()) {
      long oldestMs =
          term.node().records().remembersSinceMs(term.time().nowMs()) - Rules.MAX_TTL_MS;
      term.pipeline()
          .submit(new WalletCommand.Fold(account.first(), account.name(), Math.max(0, oldestMs)));
    }
  }

  private void whileHome(Account before, Consumer<Account> action, Runnable failed) {
    Account account = term.ledger().accounts().find(before.first(), before.name());
    if (account != null && term.pipeline().owns(account.first()) && term.time().isKnown()) {
      action.accept(account);
    } else {
      failed.run();
    }
  }

  private void submit(Account account, long holdsEndedThroughMs, LogStep step) {
    long throughMs = Math.min(holdsEndedThroughMs, account.changeDueAtMs());
    var walk =
        new CalendarWalk(
            account, throughMs, (limit, atMs) -> term.periods().find(account, limit, atMs));
    walk.opens().forEach(open -> term.periods().log(account, open.limit(), open.period()));
    term.pipeline().submit(walk.advance(), step);
  }
}
