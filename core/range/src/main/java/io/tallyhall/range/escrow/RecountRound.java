package io.tallyhall.range.escrow;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Count;
import io.tallyhall.ledger.budget.Fence.Stage;
import io.tallyhall.ledger.budget.Recount;
import io.tallyhall.ledger.claims.NumberedQueue;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.RecountCommand;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Home's side of one epoch's recount. It fences the holders and ends their claims, until their
 * counts tile the workspace. It then has holds ended, in one holder at a time, until all are
 * covered. Those steps follow from the counts alone, so a new leader asks for the same ones.
 */
final class RecountRound {
  final long epoch;
  private final LeaderTerm term;
  private final Position home;
  private final String workspace;
  private final int limits;
  private final List<Long> cuts;
  private final Set<Position> asked = new TreeSet<>();
  private final Map<Position, RecountAnswer> counted = new HashMap<>();

  /** It changes whenever a count may, so that no earlier one is taken for the present. */
  private long id;

  RecountRound(LeaderTerm term, Account account) {
    this.term = term;
    epoch = account.fence().epoch();
    home = account.first();
    workspace = account.name();
    limits = account.limitSet().limits().size();
    cuts = Recount.cuts(account);
    id = term.node().random().nextLong(1, 1L << 62);
    asked.add(home);
  }

  static void resume(LeaderTerm term, Account home, Position holder) {
    var step =
        new RecountCommand.Resume(home.first(), home.name(), home.fence().epoch(), home.limitSet());
    term.node()
        .messenger()
        .send(holder, new RecountQuestion(step, EscrowMessage.NO_CENSUS, 0, List.of()).encode());
  }

  void askTheSilent() {
    asked.stream().filter(holder -> !counted.containsKey(holder)).forEach(this::fence);
  }

  void receive(Account account, RecountAnswer answer) {
    Position holder = answer.holder().first();
    if (answer.id() != id || answer.fence().epoch() != epoch || counted.containsKey(holder)) {
      return;
    }
    Position next = answer.successor();
    if (next != null && asked.add(next)) {
      fence(next);
    }
    if (answer.count() == null) {
      ask(holder, endsOfClaims(account, answer));
      return;
    }
    counted.put(holder, answer);
    List<RecountAnswer> tiling = tiling();
    if (!tiling.isEmpty()) {
      id++;
      // Only a leader that has had no successor meanwhile knows that these counts go together.
      term.pipeline().afterLog(() -> conclude(tiling));
    }
  }

  private RecountCommand endsOfClaims(Account account, RecountAnswer answer) {
    NumberedQueue<Verdict> stored = term.ledger().claims().verdicts(account, answer.holder());
    List<Verdict> verdicts = stored.from(answer.firstClaim());
    return new RecountCommand.EndClaims(
        home,
        workspace,
        epoch,
        answer.firstClaim(),
        Math.max(answer.firstClaim(), stored.first()),
        verdicts.subList(0, Math.min(verdicts.size(), RecountCommand.EndClaims.MOST)));
  }

  /** Empty while it has a gap. */
  private List<RecountAnswer> tiling() {
    List<RecountAnswer> tiling = new ArrayList<>();
    for (Position next = home; next != null; next = tiling.getLast().successor()) {
      RecountAnswer answer = counted.get(next);
      if (answer == null) {
        return List.of();
      }
      tiling.add(answer);
    }
    return tiling;
  }

  private void conclude(List<RecountAnswer> tiling) {
    Account account = term.ledger().accounts().find(home, workspace);
    if (account == null || !account.fence().isAt(Stage.COUNTED, epoch)) {
      return;
    }
    Count sum = Count.sum(tiling.stream().map(RecountRound::countOf).toList());
    List<Count.Holding> excess = Recount.excess(account, sum, term.ledger().timeMs());
    if (excess.isEmpty()) {
      term.pipeline()
          .submit(new RecountCommand.Rebuild(home, workspace, epoch, sum), _ -> resume(tiling));
      return;
    }
    // A hold that has come back from an old disk may have ended long ago.
    RecountAnswer chosen =
        tiling.stream()
            .filter(answer -> hasAnyOf(excess, countOf(answer)))
            .min(Comparator.comparing(answer -> !answer.fence().hasLost()))
            .orElseThrow();
    counted.remove(chosen.holder().first());
    ask(
        chosen.holder().first(),
        new RecountCommand.EndHolds(home, workspace, epoch, chosen.openHolds(), excess));
  }

  private void resume(List<RecountAnswer> tiling) {
    Account account = term.ledger().accounts().find(home, workspace);
    if (account != null && !account.isFenced()) {
      tiling.stream().skip(1).forEach(answer -> resume(term, account, answer.holder().first()));
    }
  }

  private static boolean hasAnyOf(List<Count.Holding> excess, Count count) {
    return count.holdings().stream()
        .anyMatch(own -> excess.stream().anyMatch(it -> it.isEasedBy(own)));
  }

  private static Count countOf(RecountAnswer answer) {
    return requireNonNull(answer.count());
  }

  private void fence(Position holder) {
    ask(holder, new RecountCommand.Begin(home, workspace, epoch));
  }

  private void ask(Position holder, RecountCommand step) {
    term.node().messenger().send(holder, new RecountQuestion(step, id, limits, cuts).encode());
  }
}
