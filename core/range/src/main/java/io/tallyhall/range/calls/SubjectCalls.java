package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.ListMembers;
import io.tallyhall.api.ListSubjects;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.command.SubjectCommand;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.rules.PartyBudgets;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.Subjects;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.RangeRefusals;
import io.tallyhall.range.leader.ReadStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls without a key that go to a subject's range: checks, its usage, and the lists. */
public final class SubjectCalls {
  static final String AWAITS_UPGRADE =
      "busy: this call needs every node of the cluster to run release 0.6.0 or later";

  static final String AWAITS_PERIOD =
      "busy: the workspace's home has yet to say where the limit's period lies";

  /** An uneven split before release 0.6.0 does that to one subject in 2^48. */
  private static final Answer DIVIDED =
      new Answer.Refused(
          Status.INVALID, "subject: its name falls on the edge of two ranges; choose another");

  private static final Answer FULL =
      new Answer.Retry(
          Status.BUSY,
          Answer.Retry.nothingCharged(
              "this subject or member has usage, holds or overrides in too many periods and limits"),
          1_000,
          null);

  /** With more, new rows could reserve an ample heap before it is next measured. */
  private static final int FEW_LIMITS = 8;

  /** Keeps a page within a frame. */
  private static final int MOST_ROWS_OF_USAGE = 4_000;

  /** {@code next} is null if no row is left within the bounds. */
  private record Page(List<SubjectRow> rows, @Nullable Position next) {}

  private final LeaderTerm term;
  private final LedgerState ledger;
  private final Escrow escrow;
  private final HomeCalls homeCalls;

  public SubjectCalls(LeaderTerm term, Escrow escrow, HomeCalls homeCalls) {
    this.term = term;
    this.escrow = escrow;
    this.homeCalls = homeCalls;
    ledger = term.ledger();
  }

  /**
   * Null if the party has its rows for those limits or may get them, and otherwise the refusal.
   *
   * @param moreBytes what the call adds to a row beside its counters
   */
  static @Nullable Answer admit(
      LeaderTerm term, Account account, Party party, int[] limits, int moreBytes) {
    if (party.isNone()) {
      return null;
    } else if (!term.ledger()
        .bounds()
        .covers(Bounds.ofSubject(SubjectRow.positionOf(account, party, Per.SUBJECT)))) {
      return DIVIDED;
    } else if (isFull(term.ledger(), account, party)) {
      return FULL;
    } else if (account.limitSet().limits().size() <= FEW_LIMITS
        && term.node().memory().isAmple(term.node().nanos())) {
      return null;
    }
    Subjects rows = term.ledger().subjects();
    long newBytes = moreBytes;
    boolean mayGrow = false;
    for (Per level : List.of(Per.SUBJECT, Per.MEMBER)) {
      if (party.names(level) && countsOn(level, account.limitSet(), limits)) {
        int bytes = rows.heapBytesOf(account, party, level);
        int fullBytes = rows.heapBytesFor(account, party, level);
        newBytes += bytes == 0 ? fullBytes : 0;
        mayGrow |= bytes < fullBytes;
      }
    }
    if (newBytes > 0) {
      return term.node().memory().admitSubject(term, account, newBytes);
    }
    return mayGrow ? term.node().memory().admitLongerRow(term, account) : null;
  }

  private static boolean countsOn(Per level, LimitSet limitSet, int[] limits) {
    for (int limit : limits) {
      if (limitSet.limit(limit).spec().per() == level) {
        return true;
      }
    }
    return false;
  }

  private static boolean isFull(LedgerState ledger, Account account, Party party) {
    return ledger.subjects().isFull(account, party, Per.SUBJECT, ledger.timeMs())
        || ledger.subjects().isFull(account, party, Per.MEMBER, ledger.timeMs());
  }

  /** What fits the subject and the member is then checked at the workspace's home. */
  public void check(RangeAttempt attempt, Request.Decide request) {
    if (request.offset() != 0) {
      checkAtHome(attempt, request);
      return;
    } else if (request.party().isNone()) {
      homeCalls.check(attempt, request);
      return;
    }
    readInLogOrder(
        attempt,
        () -> {
          Account account = ledger.accounts().find(attempt.position(), request.workspace());
          long offset = 1;
          if (account != null && account.hasHadLimits()) {
            // Home may know the missing limit already, and would allow what nobody has checked
            // here.
            Answer refusal = Replies.refusalByLimits(request, account.limitSet());
            offset = refusal == null ? offsetToHome(attempt, request, account) : 0;
            if (offset == 0) {
              return refusal;
            }
          }
          Answer.Onward onward = new Answer.Onward(offset);
          Position home = attempt.position().firstOfWorkspace();
          if (!term.pipeline().owns(home)) {
            return onward;
          }
          Request.Decide next = request.sentOn(onward);
          checkAtHome(new OnwardAttempt(term.waits(), attempt, next, home), next);
          return null;
        });
  }

  private void checkAtHome(RangeAttempt attempt, Request.Decide check) {
    Account home = ledger.accounts().find(attempt.position(), check.workspace());
    long nowMs = term.time().nowMs();
    if (home != null && DeniedCheck.isOne(check, home.limitSet())) {
      homeCalls.check(DeniedCheck.of(attempt, check, home.limitSet(), nowMs), check);
    } else if (check.offset() > nowMs) {
      term.refusals()
          .busy(attempt, "busy: the subject's period has not begun at the workspace's home");
    } else {
      homeCalls.check(attempt, check);
    }
  }

  public void read(RangeAttempt attempt, Request.SubjectRead request) {
    if (request instanceof ListMembers && !term.node().usesFormat8()) {
      term.refusals().busy(attempt, ListMembers.AWAITS_UPGRADE);
      return;
    }
    readInLogOrder(
        attempt,
        () -> {
          Account account = ledger.accounts().find(attempt.position(), request.workspace());
          if (account == null || !account.hasHadLimits()) {
            return HomeCalls.noSuchWorkspace();
          }
          return switch (request) {
            case ReadSubject read -> usage(attempt, read, account);
            case ListSubjects list -> subjects(attempt, list, account);
            case ListMembers list -> members(attempt, list, account);
          };
        });
  }

  private void readInLogOrder(RangeAttempt attempt, Supplier<@Nullable Answer> read) {
    if (escrow.hasInheritedClaims()) {
      term.refusals().busy(attempt, RangeRefusals.INHERITED_CLAIMS);
    } else {
      ReadStep.submit(term, attempt, read);
    }
  }

  /**
   * When the last of the periods began in which it fits, and at least 1; or the offset of a {@link
   * DeniedCheck}. If 0, the attempt has been taken over.
   */
  private long offsetToHome(RangeAttempt attempt, Request.Decide check, Account account) {
    LimitSet limitSet = account.limitSet();
    if (limitSet.isSuspended()) {
      attempt.reply(Answer.Denied.bySuspension(ledger.timeMs(), false));
      return 0;
    }
    Cost cost = requireNonNull(limitSet.costOf(check.amounts()));
    List<Limit> all = Arrays.stream(limitSet.limitsOn(cost)).mapToObj(limitSet::limit).toList();
    List<Limit> limits = all.stream().filter(limit -> !limit.spec().isPooled()).toList();
    Map<Limit, Period> periods = periodsAt(attempt, account, limits, ledger.timeMs());
    if (periods == null) {
      return 0;
    }
    PartyBudgets budgets = new PartyBudgets(ledger, account, check.party());
    Limit full = null;
    long resetsAtMs = 0;
    boolean unsettled = false;
    for (Limit limit : limits) {
      Period period = requireNonNull(periods.get(limit));
      long shortfall =
          budgets.shortfall(limit, period, Use.HOLD, 0, cost.on(limit.meter()), attempt.position());
      unsettled |= shortfall == LimitKind.UNKNOWN;
      if (shortfall == LimitKind.DENIED && period.endMs() > resetsAtMs) {
        full = limit;
        resetsAtMs = period.endMs();
      }
    }
    if (full != null) {
      int[] later = resettingAfter(resetsAtMs, account, all);
      long onward = DeniedCheck.offsetOf(full, resetsAtMs);
      Answer denial =
          new Answer.Denied(ledger.timeMs(), full.name(), resetsAtMs, false)
              .of(check.party(), full.spec().per());
      if (later.length == 0) {
        attempt.reply(denial);
      } else if (account.isHome()) {
        return onward;
      } else {
        attempt.stepAside();
        escrow
            .holder(account)
            .spareCalls
            .ask(
                account,
                later,
                cost,
                () -> attempt.reply(denial),
                () -> attempt.reply(new Answer.Onward(onward)));
      }
      return 0;
    } else if (unsettled) {
      term.refusals().busy(attempt, "busy: other requests of this subject are being decided");
      return 0;
    }
    return periods.values().stream()
        .filter(period -> !period.isEndless())
        .mapToLong(Period::startMs)
        .reduce(1, Math::max);
  }

  /** From cluster format 9: those that are the workspace's own, can deny, and may do so. */
  private int[] resettingAfter(long timeMs, Account account, List<Limit> limits) {
    return limits.stream()
        .filter(_ -> timeMs != Answer.NEVER && term.node().usesFormat9())
        .filter(limit -> limit.spec().isPooled() && !account.kind(limit.id()).isSoft())
        .mapToInt(Limit::id)
        .filter(
            limit -> {
              Period period = term.periods().find(account, limit, ledger.timeMs());
              return period == null || period.endMs() > timeMs;
            })
        .toArray();
  }

  private @Nullable Answer usage(RangeAttempt attempt, ReadSubject read, Account account) {
    Per level = read.party().level();
    List<Limit> limits = limitsPer(level, account);
    long atMs = requireNonNullElse(read.atMs(), ledger.timeMs());
    Map<Limit, Period> periods = periodsAt(attempt, account, limits, atMs);
    if (periods == null) {
      return null;
    }
    SubjectRow row = ledger.subjects().of(account, read.party(), level);
    Map<Limit, Period> replaced = new LinkedHashMap<>();
    for (Limit live : limits) {
      Period own = periods.get(live);
      if (own != null && own.endMs() > ledger.timeMs()) {
        continue;
      }
      for (Limit former : account.limitSet().namesakes(live.name())) {
        Period last = former.live() ? null : lastPeriodOf(account, former);
        if (last == null || !last.contains(atMs) || !row.has(former, last.endMs())) {
          continue;
        }
        if (!former.spec().isSameLimitAs(live.spec())) {
          replaced.put(former, last);
        } else if (!row.has(live, last.endMs()) && periods.remove(live) != null) {
          // An anchor that came back made a new limit, but the caller knows only one.
          periods.put(former, last);
        }
      }
    }
    if (periods.isEmpty() && replaced.isEmpty() && !limits.isEmpty()) {
      return new Answer.Refused(
          Status.INVALID, "at must lie in the current period or the one before it");
    } else if (!isSettled(attempt, account, List.of(row))) {
      return null;
    }
    return new Answer.Usage(
        Stream.concat(
                usageOf(account, row, periods, false).stream(),
                usageOf(account, row, replaced, true).stream())
            .toList());
  }

  /** The one before the current one; null if it has no such period. */
  private @Nullable Period lastPeriodOf(Account account, Limit limit) {
    Period current =
        limit.spec().isEndless() ? null : term.periods().find(account, limit.id(), ledger.timeMs());
    return current == null ? null : term.periods().find(account, limit.id(), current.startMs() - 1);
  }

  private @Nullable Answer subjects(RangeAttempt attempt, ListSubjects list, Account account) {
    Map<Limit, Period> periods =
        periodsAt(attempt, account, limitsPer(Per.SUBJECT, account), ledger.timeMs());
    if (periods == null) {
      return null;
    }
    var bounds = new Bounds(list.position(), list.position().lastOfWorkspace());
    Page page = page(account, bounds, row -> row.level() == Per.SUBJECT, list.max(), periods);
    if (!isSettled(attempt, account, page.rows)) {
      return null;
    }
    return new Answer.Subjects(
        page.rows.stream()
            .map(
                row ->
                    new Answer.Subject(
                        requireNonNull(row.name()), usageOf(account, row, periods, false)))
            .toList(),
        page.next == null ? RangeListings.after(ledger, bounds.last()) : page.next);
  }

  private @Nullable Answer members(RangeAttempt attempt, ListMembers list, Account account) {
    Bounds whole = Bounds.ofSubject(list.position());
    if (!ledger.bounds().covers(whole)) {
      return DIVIDED;
    }
    Map<Limit, Period> periods =
        periodsAt(attempt, account, limitsPer(Per.MEMBER, account), ledger.timeMs());
    if (periods == null) {
      return null;
    }
    var bounds = new Bounds(list.position(), whole.last());
    Page page = page(account, bounds, row -> isMemberOf(list.subject(), row), list.max(), periods);
    if (!isSettled(attempt, account, page.rows)) {
      return null;
    }
    return new Answer.Members(
        page.rows.stream()
            .map(
                row ->
                    new Answer.Member(
                        row.name(),
                        usageOf(account, row, periods, false),
                        overridesOf(account, row)))
            .toList(),
        overridesOf(account, ledger.subjects().of(account, list.subject(), Per.SUBJECT)),
        page.next);
  }

  /** Two subjects in 2^48 have the same place, and only a member's name tells whose it is. */
  private static boolean isMemberOf(Party subject, SubjectRow row) {
    return row.level() == Per.MEMBER
        && (row.name() == null
            || Party.of(subject.subject(), row.name())
                .rowAt(row.position().workspace(), row.rank(), Per.MEMBER)
                .equals(row.position()));
  }

  private static Map<String, Long> overridesOf(Account account, SubjectRow row) {
    Map<String, Long> sizes = new TreeMap<>();
    limitsPer(row.level(), account).stream()
        .filter(row::overrides)
        .forEach(limit -> sizes.put(limit.name(), row.size(limit, Answer.NEVER)));
    return sizes;
  }

  /** The first of the account's wanted rows within the bounds. */
  private Page page(
      Account account,
      Bounds bounds,
      Predicate<SubjectRow> isWanted,
      int max,
      Map<Limit, Period> periods) {
    int most = Math.min(max, MOST_ROWS_OF_USAGE / Math.max(1, periods.size()));
    List<SubjectRow> visited = new ArrayList<>();
    List<SubjectRow> listed = new ArrayList<>();
    ledger
        .subjects()
        .scan(
            bounds.first(),
            row -> {
              if (!bounds.contains(row.position())) {
                return false;
              } else if (row.rank() == account.rank()
                  && row.isRememberedBy(account.limitSet())
                  && isWanted.test(row)) {
                listed.add(row);
              }
              return visited.add(row)
                  && listed.size() <= most
                  && visited.size() <= MOST_ROWS_OF_USAGE;
            });
    if (listed.size() <= most && visited.size() <= MOST_ROWS_OF_USAGE) {
      return new Page(listed, null);
    }
    listed.remove(visited.getLast());
    return new Page(listed, visited.getLast().position());
  }

  /**
   * False if the attempt has been put off. Overage that a raise has made room for is first stored
   * as used, or a later cut would make {@code used} fall again.
   */
  private boolean isSettled(RangeAttempt attempt, Account account, List<SubjectRow> rows) {
    if (rows.stream()
        .anyMatch(row -> ledger.holds().hasOverdueOfSubject(row.position(), ledger.timeMs()))) {
      term.refusals().busy(attempt, RangeRefusals.EXPIRING);
      return false;
    }
    boolean settled = true;
    for (SubjectRow row : rows) {
      if (row.repay(account.limitSet(), ledger.claims().ofParties())) {
        term.pipeline().submit(new SubjectCommand.Tidy(row.position()));
        settled = false;
      }
    }
    if (!settled) {
      term.node().redispatch(attempt);
    }
    return settled;
  }

  private List<LimitUsage> usageOf(
      Account account, SubjectRow row, Map<Limit, Period> periods, boolean areReplaced) {
    return periods.entrySet().stream()
        .filter(
            it ->
                it.getKey().isLiveIn(it.getValue())
                    || it.getValue().contains(ledger.timeMs())
                    || row.has(it.getKey(), it.getValue().endMs()))
        .map(
            it ->
                row.usage(
                    it.getKey(),
                    it.getValue(),
                    ledger.timeMs(),
                    ledger.claims().ofParties().across(account.limitSet()),
                    areReplaced))
        .toList();
  }

  /**
   * The current or the last period, or null if it has been asked for. Nodes' zone rules may differ,
   * so outside UTC only a period that home has stored will do.
   */
  static @Nullable Period agreedPeriod(
      LeaderTerm term, Escrow escrow, Account account, Limit limit, long atMs) {
    if (limit.lifetime() != null) {
      return limit.lifetime();
    } else if (account.hasPeriod(limit.id(), atMs) || limit.spec().timeZone().equals("UTC")) {
      return term.periods().find(account, limit.id(), atMs);
    } else if (account.isHome()) {
      term.periods().openCurrentAndLast(account, limit.id());
    } else {
      escrow.holder(account).askForPeriods();
    }
    return null;
  }

  private static List<Limit> limitsPer(Per level, Account account) {
    return account.limitSet().live().stream().filter(limit -> limit.spec().per() == level).toList();
  }

  /**
   * Of the limits whose current or last period holds the instant. Null if it has refused the
   * attempt.
   */
  private @Nullable Map<Limit, Period> periodsAt(
      RangeAttempt attempt, Account account, List<Limit> limits, long atMs) {
    Map<Limit, Period> periods = new LinkedHashMap<>();
    for (Limit limit : limits) {
      Period period = agreedPeriod(term, escrow, account, limit, ledger.timeMs());
      if (period != null && !period.contains(atMs)) {
        period = agreedPeriod(term, escrow, account, limit, period.startMs() - 1);
      }
      if (period == null) {
        term.refusals().busy(attempt, AWAITS_PERIOD);
        return null;
      } else if (period.contains(atMs)) {
        periods.put(limit, period);
      }
    }
    return periods;
  }
}
