package io.tallyhall.range.escrow;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Fence;
import io.tallyhall.ledger.budget.Fence.Stage;
import io.tallyhall.ledger.command.RecountCommand;
import io.tallyhall.ledger.rules.HolderCount;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in the recounts of its split workspaces. As a holder it logs the steps that home
 * asks for. As home it begins the epochs, and has a {@link RecountRound} for each.
 */
final class Recounts {
  private static final long REPEAT_NANOS = 200_000_000;

  private final LeaderTerm term;
  private final LedgerState ledger;
  private final Map<String, RecountRound> rounds = new HashMap<>();
  private long repeatAtNanos = Long.MIN_VALUE;

  Recounts(LeaderTerm term) {
    this.term = term;
    ledger = term.ledger();
  }

  /**
   * For any other message of escrow. One from a later epoch shows that this range has gone back.
   */
  boolean admits(Position home, String workspace, long epoch) {
    if (term.isFenced(home) || recountsIfUnknown(home, workspace)) {
      return false;
    }
    Account account = ledger.accounts().find(home, workspace);
    long own = account == null ? 0 : account.fence().epoch();
    if (epoch > own && term.node().usesFormat9()) {
      term.pipeline().submit(new RecountCommand.Miss(home, workspace, epoch));
    }
    return epoch == own;
  }

  /** A marked range may have lost all that it had of a split workspace, even its name. */
  boolean recountsIfUnknown(Position position, String workspace) {
    boolean mayBeLost =
        ledger.lossMark().isSet()
            && term.node().usesFormat9()
            && !ledger.bounds().covers(Bounds.ofWorkspace(position))
            && ledger.accounts().find(position, workspace) == null;
    if (mayBeLost) {
      term.pipeline().submit(new RecountCommand.Miss(position.firstOfWorkspace(), workspace, 0));
    }
    return mayBeLost;
  }

  void receive(RecountQuestion question) {
    RecountCommand step = question.step();
    if (!term.node().usesFormat9()) {
      return;
    }
    term.pipeline().submit(step);
    term.pipeline()
        .afterLog(
            () -> {
              Account account = ledger.accounts().find(step.home(), step.workspace());
              if (account != null && question.id() != EscrowMessage.NO_CENSUS) {
                tellHome(account, question);
              }
            });
  }

  void receive(RecountAnswer answer, @Nullable Account account) {
    Position home = answer.holder().home().first();
    Fence own = account == null ? Fence.NONE : account.fence();
    Fence theirs = answer.fence();
    if (!term.node().usesFormat9() || ledger.lossMark().awaitsStamp()) {
      return;
    } else if (theirs.epoch() > own.epoch()
        || theirs.isAt(Stage.AWAITS_AN_EPOCH, own.epoch())
        || (own.isUp() && theirs.isAt(Stage.DOWN, own.epoch()))) {
      term.pipeline()
          .submit(new RecountCommand.Begin(home, answer.workspace(), theirs.epoch() + 1));
    } else if (account != null && !own.isUp() && theirs.isUp()) {
      RecountRound.resume(term, account, answer.holder().first());
    } else if (account != null && own.isUp() && own.stage() != Stage.AWAITS_AN_EPOCH) {
      roundOf(account).receive(account, answer);
    }
  }

  /** True while any account is fenced. */
  boolean tick() {
    List<Account> fenced = ledger.accounts().fenced();
    if (fenced.isEmpty()) {
      rounds.clear();
      return false;
    } else if (term.node().nanos() >= repeatAtNanos && !ledger.lossMark().awaitsStamp()) {
      repeatAtNanos = term.node().nanos() + REPEAT_NANOS;
      fenced.forEach(this::urge);
    }
    return true;
  }

  private void urge(Account account) {
    Fence fence = account.fence();
    if (!account.isHome()) {
      tellHome(account, null);
    } else if (fence.stage() != Stage.AWAITS_AN_EPOCH) {
      roundOf(account).askTheSilent();
    } else if (!term.pipeline().isCongested()) {
      term.pipeline()
          .submit(
              new RecountCommand.Begin(account.first(), account.name(), fence.epoch() + 1),
              _ -> repeatAtNanos = Long.MIN_VALUE);
    }
  }

  private RecountRound roundOf(Account home) {
    RecountRound round = rounds.get(home.name());
    if (round == null || round.epoch != home.fence().epoch()) {
      round = new RecountRound(term, home);
      rounds.put(home.name(), round);
    }
    return round;
  }

  private void tellHome(Account account, @Nullable RecountQuestion question) {
    var count = new HolderCount(ledger, account);
    boolean counts = question != null && account.fence().stage() == Stage.COUNTED;
    var answer =
        new RecountAnswer(
            account.name(),
            account.holder(),
            ledger.bounds().last(),
            question == null ? EscrowMessage.NO_CENSUS : question.id(),
            account.fence(),
            ledger.claims().pending(account).first(),
            counts ? count.openHolds() : 0,
            question != null && counts ? count.take(question.limits(), question.cuts()) : null);
    term.node().messenger().send(account.holder().home().first(), answer.encode());
  }
}
