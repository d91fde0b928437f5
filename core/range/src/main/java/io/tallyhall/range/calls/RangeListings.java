package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.state.LedgerState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Pages of one range's workspaces, holds and allotments, for operators. */
public final class RangeListings {
  private static final class HoldPage {
    final List<Hold> holds = new ArrayList<>();
    @Nullable Position next;
    private final int mostHolds;
    private int names;

    HoldPage(int mostHolds) {
      this.mostHolds = mostHolds;
    }

    /** False if the page is full, and that hold begins the next. */
    boolean add(Hold hold) {
      if (holds.size() == mostHolds || names >= Request.ListHolds.MOST_NAMES) {
        next = hold.position();
        return false;
      }
      names += (hold.progress() == null ? 1 : 2) * hold.cost().size() + hold.limits().length;
      return holds.add(hold);
    }
  }

  private RangeListings() {}

  public static Answer workspaces(LedgerState ledger, Request.ListWorkspaces request) {
    List<Account> visited = new ArrayList<>();
    // A page ends only between hashes, because the cursor cannot point between their names.
    ledger
        .accounts()
        .scan(
            request.position(),
            account ->
                visited.add(account)
                    && (visited.size() <= request.max() || account.slot().keyLow() > 0));
    // A home is its workspace's first position, so the rest of a split one has none.
    Position last = ledger.bounds().last().lastOfWorkspace();
    Position next = last.equals(Position.MAX) ? null : last.next();
    if (visited.size() > request.max() && visited.getLast().slot().keyLow() == 0) {
      next = visited.removeLast().slot();
    }
    Map<Boolean, List<String>> byDeletion =
        visited.stream()
            .filter(
                account ->
                    account.isHome()
                        && account.hasHadLimits()
                        && account.first().compareTo(request.position()) >= 0)
            .collect(
                Collectors.partitioningBy(
                    account -> account.limitSet().settings().life().isDeleted(),
                    Collectors.mapping(Account::name, Collectors.toList())));
    return new Answer.Workspaces(
        requireNonNull(byDeletion.get(false)),
        requireNonNull(byDeletion.get(true)),
        next,
        request.withPurged() ? ledger.purgedPeriods().spans() : List.of());
  }

  public static Answer holds(LedgerState ledger, Request.ListHolds request) {
    Account account = ledger.accounts().find(request.position(), request.workspace());
    if (account == null) {
      return HomeCalls.noSuchWorkspace();
    }
    HoldPage page = new HoldPage(request.max());
    Party party = request.party();
    Position from = party.isNone() ? request.position() : request.position().firstOfSubject();
    Bounds wanted = party.isNone() ? Bounds.ofWorkspace(from) : Bounds.ofSubject(from);
    ledger.holds().scan(from, hold -> wanted.contains(hold.position()) && page.add(hold));
    Position next = page.next != null ? page.next : after(ledger, wanted.last());
    return new Answer.Holds(
        page.holds.stream()
            .filter(
                hold ->
                    hold.rank() == account.slot().keyLow() && hold.expiresAtMs() > ledger.timeMs())
            .filter(hold -> party.isNone() || countsFor(hold, party, Per.SUBJECT))
            .map(
                hold ->
                    new Answer.OpenHold(
                        new String(hold.key(), StandardCharsets.UTF_8),
                        account.limitSet().amountsOf(hold.cost()),
                        hold.decidedAtMs(),
                        hold.expiresAtMs(),
                        request.withLimits()
                            ? limitsNow(account, hold, party, ledger.timeMs())
                            : null,
                        request.withReports() ? reportedBy(account, hold) : null))
            .toList(),
        party.isNone() ? next : null);
  }

  private static boolean countsFor(Hold hold, Party party, Per level) {
    return Details.partyOf(hold.details()).upTo(level).equals(party.upTo(level));
  }

  private static Amounts reportedBy(Account account, Hold hold) {
    LimitSet limits = account.limitSet();
    return hold.progress() == null
        ? Amounts.NONE
        : limits.amountsOf(limits.keptAtAnEnd(hold.progress().totals(), hold.limits()));
  }

  /** A limit that was put after the hold did not admit it, though it caps the same meter. */
  private static List<String> limitsNow(Account account, Hold hold, Party party, long nowMs) {
    return IntStream.range(0, hold.limits().length)
        .filter(i -> hold.periods().get(i).contains(nowMs))
        .mapToObj(i -> account.limitSet().limit(hold.limits()[i]))
        .filter(Limit::live)
        .filter(limit -> party.isNone() || countsFor(hold, party, limit.spec().per()))
        .map(Limit::name)
        .toList();
  }

  public static Answer allotments(LedgerState ledger, long range, Request.ReadAllotments request) {
    Account account = ledger.accounts().find(request.position(), request.workspace());
    if (account == null) {
      return HomeCalls.noSuchWorkspace();
    }
    List<Answer.Share> shares = new ArrayList<>();
    for (Limit limit : account.limitSet().live()) {
      if (!limit.spec().isPooled()) {
        continue;
      }
      BudgetCounters counters = account.preview(limit.id(), ledger.timeMs()).counters();
      shares.add(
          new Answer.Share(
              limit.name(),
              counters.free(),
              Math.min(counters.used() + counters.overage(), Rules.MAX_AMOUNT)));
    }
    return new Answer.Allotments(
        range, shares, after(ledger, request.position().lastOfWorkspace()));
  }

  /** The next range's first position, unless this one reaches {@code end}. */
  static @Nullable Position after(LedgerState ledger, Position end) {
    Position last = ledger.bounds().last();
    return last.compareTo(end) < 0 ? last.next() : null;
  }
}
