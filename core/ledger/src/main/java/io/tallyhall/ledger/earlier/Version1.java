package io.tallyhall.ledger.earlier;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AccountCodec;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.RecordSink;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.rules.CommandRules;
import io.tallyhall.ledger.state.ImageReader;
import io.tallyhall.ledger.state.LedgerState;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replays what version 1 wrote. It logged no periods, so those that are not stored must be worked
 * out from this node's zone rules. This is the only part of the ledger that depends on the node.
 */
public final class Version1 implements ImageReader.EarlierItems {
  /** The first byte of its entries and images. */
  public static final int FORMAT = 1;

  /** The node's own calendar. */
  public interface LocalCalendar {
    /**
     * The stored period that holds the instant, or a new one; null if that needs an unknown zone.
     */
    @Nullable Period periodAt(LimitSpec spec, Periods stored, long timeMs);
  }

  private final LocalCalendar calendar;
  private final Runnable used;

  /** {@code used} runs whenever a ledger takes something of version 1. */
  public Version1(LocalCalendar calendar, Runnable used) {
    this.calendar = calendar;
    this.used = used;
  }

  /** Opens the periods that the command needs, and applies it. */
  public void apply(CommandRules rules, Command command) {
    used.run();
    Command ready =
        switch (command) {
          case Command.OnKey onKey when !rules.state().bounds().contains(onKey.position()) -> onKey;
          case Command.Admit admit -> prepare(rules, admit);
          case Command.Commit commit -> prepare(rules, commit);
          case Command.OnAccount onAccount -> prepare(rules, onAccount);
          default -> command;
        };
    rules.apply(ready);
  }

  /** A split that cut a workspace shared out its current periods, stored or not. */
  public void prepareSplit(CommandRules rules, List<Bounds> children) {
    used.run();
    for (Bounds child : children) {
      Position first = child.first();
      if (!first.equals(first.firstOfWorkspace())) {
        for (Account account : rules.state().accounts().sharingHash(first)) {
          account
              .limitSet()
              .live()
              .forEach(limit -> open(rules, account, limit.id(), rules.state().timeMs()));
        }
      }
    }
  }

  /** Version 1 kept a grant's key only with its period, which may end within the retention. */
  @Override
  public Account readAccount(Supplier<ByteReader> pieces, RecordSink records, long nowMs) {
    used.run();
    Account account = AccountCodec.readVersion1(pieces, nowMs);
    for (Limit limit : account.limitSet().limits()) {
      for (Allotment allotment : account.periods(limit.id()).unpacked()) {
        for (Map.Entry<String, Long> made : allotment.pool().grants().entrySet()) {
          var grant =
              new Request.Grant(account.name(), limit.name(), made.getKey(), made.getValue());
          var answer = new Answer.Granted(grant.amount(), allotment.period().startMs(), true);
          records.put(
              requireNonNull(PastChange.positionOf(grant)),
              nowMs,
              new KeyRecord.LimitChange(
                  nowMs, new PastChange(0, answer), account.limitSet().version()));
        }
      }
    }
    return account;
  }

  /** An image has its accounts before its holds. */
  @Override
  public Hold readHold(LedgerState ledger, ByteReader in) {
    Hold hold = Hold.readWithoutPeriods(in);
    List<Account> accounts = ledger.accounts().sharingHash(hold.position());
    if (hold.rank() >= accounts.size()) {
      throw new MalformedException("a hold has no account");
    }
    Account account = accounts.get(hold.rank());
    return hold.with(
        Arrays.stream(hold.limits())
            .mapToObj(limit -> periodAt(account, limit, hold.decidedAtMs()))
            .toList(),
        "");
  }

  private Command prepare(CommandRules rules, Command.Admit admit) {
    Account account = rules.state().accounts().get(admit.position(), admit.rank());
    for (int limit : account.limitSet().limitsOn(admit.cost())) {
      open(rules, account, limit, rules.state().timeMs());
    }
    return admit.with(local(account, admit.proof()));
  }

  private Command prepare(CommandRules rules, Command.Commit commit) {
    HoldTerms hold = rules.state().holds().terms(commit.position());
    return hold == null || commit.proof().equals(Proof.NONE)
        ? commit
        : commit.with(
            local(rules.state().accounts().get(hold.position(), hold.rank()), commit.proof()));
  }

  private Command prepare(CommandRules rules, Command.OnAccount command) {
    Position home = command.home();
    String workspace = command.workspace();
    Account account = rules.state().accounts().find(home, workspace);
    if (command instanceof Command.Change change) {
      return rules.state().bounds().contains(home) ? prepare(rules, account, change) : change;
    } else if (account != null && command instanceof Command.Give give) {
      Budget budget = open(rules, account, give.units().budget());
      return new Command.Give(
          home, workspace, give.peer(), new Units(budget, give.units().amount()));
    } else if (account != null && command instanceof Command.Receive receive) {
      Budget budget = open(rules, account, receive.budget());
      return new Command.Receive(home, workspace, receive.peer(), budget, receive.total());
    }
    return command;
  }

  private Command prepare(CommandRules rules, @Nullable Account account, Command.Change change) {
    if (change.request() instanceof Request.PutLimit put) {
      Period period =
          periodAt(put.spec(), Periods.changedBy(put.terms(), account), rules.state().timeMs());
      return new Command.Change(change.home(), put, period, true);
    } else if (account != null && change.request() instanceof Request.Grant grant) {
      Limit live = account.limitSet().live(grant.name());
      if (live != null) {
        open(rules, account, live.id(), rules.state().timeMs());
      }
    }
    return change;
  }

  private Budget open(CommandRules rules, Account account, Budget logged) {
    Budget budget = local(account, logged);
    open(rules, account, budget.limit(), budget.periodStartMs());
    return budget;
  }

  private void open(CommandRules rules, Account account, int limit, long timeMs) {
    if (!account.hasPeriod(limit, timeMs)) {
      Period period = periodAt(account, limit, timeMs);
      rules.apply(
          new Command.Open(account.slot().firstOfWorkspace(), account.name(), limit, period));
    }
  }

  private Proof local(Account account, Proof logged) {
    return new Proof(
        logged.version(),
        logged.rooms().stream()
            .filter(room -> room.budget().limit() < account.limitSet().limits().size())
            .map(room -> new Units(local(account, room.budget()), room.amount()))
            .toList());
  }

  /** Other zone rules may have put the logged start a little before or after the one here. */
  private Budget local(Account account, Budget logged) {
    Period period = periodAt(account, logged.limit(), logged.periodStartMs());
    return new Budget(logged.limit(), period.boundaryNear(logged.periodStartMs()));
  }

  private Period periodAt(Account account, int limit, long timeMs) {
    if (limit >= account.limitSet().limits().size()) {
      throw new MalformedException("the workspace has no limit with the id " + limit);
    }
    Period lifetime = account.limitSet().limit(limit).lifetime();
    return lifetime == null
        ? periodAt(account.limitSet().limit(limit).spec(), account.periods(limit), timeMs)
        : lifetime;
  }

  private Period periodAt(LimitSpec spec, Periods stored, long timeMs) {
    Period period = calendar.periodAt(spec, stored, timeMs);
    if (period == null) {
      throw new MalformedException(
          "data of release 0.1 needs the time zone "
              + spec.timeZone()
              + "; start this node on a JDK that has it");
    }
    return period;
  }
}
