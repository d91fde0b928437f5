package io.tallyhall.ledger;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state of one range, and what each command does to it. */
public final class Ledger {
  /** Receives each record in the same step that applies its decision. */
  public interface RecordSink {
    void put(Position position, long endedAtMs, KeyRecord record);
  }

  private final RecordSink records;
  private final Accounts accounts;
  private final Holds holds;
  private final Claims claims;
  private Bounds bounds;
  private long timeMs;
  private RestoreState restoreState = RestoreState.NONE;
  private boolean upgraded;

  public Ledger(Bounds bounds, RecordSink records) {
    this(bounds, records, new Accounts(), new Holds(), new Claims(), 0);
  }

  private Ledger(
      Bounds bounds,
      RecordSink records,
      Accounts accounts,
      Holds holds,
      Claims claims,
      long timeMs) {
    this.bounds = bounds;
    this.records = records;
    this.accounts = accounts;
    this.holds = holds;
    this.claims = claims;
    this.timeMs = timeMs;
  }

  public Bounds bounds() {
    return bounds;
  }

  /** The latest stamp applied. */
  public long timeMs() {
    return timeMs;
  }

  /** No later record is stored under an earlier time. Incremental backups rely on that. */
  public long nextRecordsFromMs() {
    return Math.min(timeMs, claims.oldestTimeMs());
  }

  public Accounts accounts() {
    return accounts;
  }

  public Claims claims() {
    return claims;
  }

  public Holds holds() {
    return holds;
  }

  public RestoreState restoreState() {
    return restoreState;
  }

  void setRestoreState(RestoreState state) {
    restoreState = state;
  }

  /** Whether {@link Command.Upgrade} has been applied, here or before a split made this range. */
  public boolean isUpgraded() {
    return upgraded;
  }

  void markUpgraded() {
    upgraded = true;
  }

  /** An estimate. No command's outcome depends on it. */
  public long heapBytes() {
    return accounts.footprint().bytes() + holds.heapBytes();
  }

  /** Ignores an earlier stamp, which a new leader with a slow clock may give. */
  public void advanceTo(long stampMs) {
    timeMs = Math.max(timeMs, stampMs);
  }

  /** Loads what look-ups of these keys will read into the cache, with the misses overlapping. */
  public void prefetch(Position[] positions, int count) {
    accounts.prefetch(positions, count);
    holds.prefetch(positions, 0, count);
  }

  /** The same for commands that are about to be applied. */
  public void prefetch(@Nullable Command[] commands, int from, int to) {
    // The table wants the keys that will get a hold first, then those that have one.
    Position[] keys = new Position[to - from];
    int opening = 0;
    int held = 0;
    int firstCharge = keys.length;
    for (int i = from; i < to; i++) {
      if (commands[i] instanceof Command.Admit admit) {
        if (admit.ttlMs() == 0) {
          keys[--firstCharge] = admit.position();
        } else {
          keys[held++] = keys[opening];
          keys[opening++] = admit.position();
        }
      } else if (commands[i] instanceof Command.OnKey onKey) {
        keys[held++] = onKey.position();
      }
    }
    holds.prefetch(keys, opening, held);
    System.arraycopy(keys, firstCharge, keys, held, keys.length - firstCharge);
    accounts.prefetch(keys, held + keys.length - firstCharge);
  }

  public Outcome apply(Command command) {
    if (restoreState.isLoading()
        && !(command instanceof Command.Restore || command instanceof Command.Upgrade)) {
      return Outcome.Plain.MOVED;
    }
    return switch (command) {
      case Command.OnKey onKey ->
          bounds.contains(onKey.position()) ? applyOnKey(onKey) : Outcome.Plain.MOVED;
      case Command.OnAccount onAccount -> {
        Outcome outcome = applyOnAccount(onAccount);
        Account account = accounts.find(onAccount.home(), onAccount.workspace());
        if (account != null) {
          accounts.measure(account);
        }
        yield outcome;
      }
      case Command.Restore restore -> restore(restore);
      case Command.Upgrade _ -> upgrade();
    };
  }

  /** Whether this holder could decide the command at {@code nowMs} with that proof and no claim. */
  public boolean decidesAlone(Account account, Command.OnNewKey command, Proof proof, long nowMs) {
    int[] limits = account.limitSet().limitsOn(command.cost());
    if (!account.hasPeriods(limits, nowMs)) {
      return false;
    }
    return command instanceof Command.RecordWork work
        ? Excess.of(account, limits, work.cost(), forExcess(account, proof), nowMs).isFree()
        : Headroom.isFree(account, limits, command.cost(), nowMs)
            || Headroom.denyingLimit(account, limits, command.cost(), nowMs, proof)
                != Headroom.NONE;
  }

  /** The hold's account if ending the hold would free gathered budget, and so needs a claim. */
  public @Nullable Account accountIfEndIsClaimed(HoldTerms hold, @Nullable Cost charged) {
    if (hold.position().workspace() != bounds.first().workspace()) {
      return null;
    }
    Account account = accounts.get(hold.position(), hold.rank());
    return ClaimCommands.freesGathered(account, hold, charged) ? account : null;
  }

  /** Whether this holder alone has enough for the cost at {@code nowMs}. */
  public static boolean hasFree(Account account, Cost cost, long nowMs) {
    int[] limits = account.limitSet().limitsOn(cost);
    return account.hasPeriods(limits, nowMs) && Headroom.isFree(account, limits, cost, nowMs);
  }

  /** Keeps what lies before the first child. Only the holds next to a cut are visited. */
  public List<Ledger> split(List<Bounds> children) {
    List<Ledger> made = new ArrayList<>();
    for (Bounds child : children.reversed()) {
      made.add(
          new Ledger(
              child,
              records,
              accounts.cut(bounds, child, timeMs),
              holds.cutAt(child.first()),
              claims.cutAt(child.first()),
              timeMs));
      made.getLast().restoreState = restoreState;
      made.getLast().upgraded = upgraded;
      bounds = new Bounds(bounds.first(), child.first().previous());
    }
    return made.reversed();
  }

  public LedgerImage freeze() {
    return new LedgerImage(
        timeMs, upgraded, restoreState, accounts.freeze(), holds.freeze(), claims.freeze());
  }

  private Outcome upgrade() {
    if (!upgraded) {
      upgraded = true;
      Debts.oweStoredOverage(accounts);
    }
    return Outcome.Plain.DONE;
  }

  private Outcome restore(Command.Restore command) {
    boolean wasLoading = restoreState.isLoading();
    Outcome outcome = new RestoreSteps(this, records).apply(command);
    if (upgraded && wasLoading && !restoreState.isLoading()) {
      Debts.oweStoredOverage(accounts);
    }
    return outcome;
  }

  /** One holder of several may not make overage alone, since home must know every debt. */
  private Proof forExcess(Account account, Proof proof) {
    return upgraded && account.isShared() ? Proof.NONE : proof;
  }

  private Outcome applyOnKey(Command.OnKey command) {
    if (claims.isPending(command.position())) {
      return Outcome.Plain.CLAIMED;
    }
    return switch (command) {
      case Command.MayClaim mayClaim -> {
        Outcome alone = applyOnKey(mayClaim.command());
        yield alone == Outcome.Plain.SHORT ? claimCommands().claim(mayClaim) : alone;
      }
      case Command.Admit admit -> admit(admit);
      case Command.Close(Position position) -> close(position);
      case Command.RecordWork work -> recordWork(work);
      case Command.OnHold onHold -> applyOnHold(onHold);
    };
  }

  private Outcome close(Position position) {
    if (accounts.isEmpty() && restoreState.equals(RestoreState.NONE)) {
      restoreState = RestoreState.HAS_CLOSED_KEYS;
    }
    return record(position, new KeyRecord.Voided(timeMs));
  }

  private Outcome applyOnHold(Command.OnHold command) {
    HoldTerms hold = holds.terms(command.position());
    if (hold == null) {
      return Outcome.Plain.HOLD_GONE;
    }
    boolean keptOpen = command instanceof Command.Commit commit && commit.keptOpen();
    if (hold.expiresAtMs() <= timeMs && !keptOpen) {
      return giveBack(hold, HoldState.EXPIRED);
    }
    return switch (command) {
      case Command.Commit commit -> commit(hold, commit);
      case Command.Release _ -> giveBack(hold, HoldState.RELEASED);
      case Command.Extend extend -> extend(whole(hold), extend.ttlMs());
      case Command.Review _ -> whole(hold);
    };
  }

  private Outcome admit(Command.Admit admit) {
    Account account = accounts.edit(accounts.get(admit.position(), admit.rank()));
    Cost cost = admit.cost();
    int[] limits = account.limitSet().limitsOn(cost);
    boolean reservation = admit.ttlMs() != 0;
    if (limits.length == 0) {
      return Outcome.Plain.NO_LIMIT;
    } else if (!account.hasPeriods(limits, timeMs)) {
      return Outcome.Plain.NO_PERIOD;
    } else if (!Headroom.isFree(account, limits, cost, timeMs)) {
      int limit = Headroom.denyingLimit(account, limits, cost, timeMs, admit.proof());
      if (limit == Headroom.NONE) {
        return Outcome.Plain.SHORT;
      }
      long resetsAtMs = account.peek(limit, timeMs).period().endMs();
      return record(
          admit.position(), new KeyRecord.Denied(timeMs, reservation, cost, limit, resetsAtMs));
    }
    for (int limit : limits) {
      Allotment allotment = account.touch(limit, timeMs);
      long amount = Headroom.amountOn(account, limit, cost);
      if (reservation) {
        allotment.hold(amount);
      } else {
        allotment.charge(amount);
      }
    }
    return reservation
        ? keep(
            new Hold(
                admit.position(),
                admit.rank(),
                admit.key(),
                admit.owner(),
                cost,
                limits,
                periodsNow(account, limits),
                timeMs,
                timeMs + admit.ttlMs()))
        : record(admit.position(), new KeyRecord.Charged(timeMs, cost));
  }

  private List<Period> periodsNow(Account account, int[] limits) {
    Period[] periods = new Period[limits.length];
    for (int i = 0; i < limits.length; i++) {
      periods[i] = account.peek(limits[i], timeMs).period();
    }
    return List.of(periods);
  }

  private Outcome commit(HoldTerms hold, Command.Commit commit) {
    Account account = withPeriodsOf(hold);
    if (ClaimCommands.freesGathered(account, hold, commit.asked())) {
      return Outcome.Plain.SHORT;
    }
    Fit fit =
        hold.cost().covers(commit.asked())
            ? Fit.of(commit.asked())
            : charge(Excess.of(account, hold, commit, forExcess(account, commit.proof())));
    if (fit == null) {
      return Outcome.Plain.SHORT;
    }
    end(account, hold, commit.asked());
    return record(
        hold.position(),
        new KeyRecord.Committed(
            hold.decidedAtMs(), hold.expiresAtMs(), hold.cost(), commit.asked(), fit));
  }

  private Outcome recordWork(Command.RecordWork work) {
    Account account = accounts.edit(accounts.get(work.position(), work.rank()));
    int[] limits = account.limitSet().limitsOn(work.cost());
    if (limits.length == 0) {
      return Outcome.Plain.NO_LIMIT;
    } else if (!account.hasPeriods(limits, timeMs)) {
      return Outcome.Plain.NO_PERIOD;
    }
    Fit fit =
        charge(Excess.of(account, limits, work.cost(), forExcess(account, work.proof()), timeMs));
    return fit == null
        ? Outcome.Plain.SHORT
        : record(work.position(), new KeyRecord.Recorded(timeMs, work.cost(), fit));
  }

  /** Null, with nothing charged, if this holder has too little. */
  private @Nullable Fit charge(Excess excess) {
    if (!excess.isFree()) {
      return null;
    }
    excess.charge(upgraded);
    return excess.fit();
  }

  private Outcome giveBack(HoldTerms hold, HoldState state) {
    Account account = withPeriodsOf(hold);
    if (ClaimCommands.freesGathered(account, hold, null)) {
      return Outcome.Plain.SHORT;
    }
    end(account, hold, null);
    return record(
        hold.position(),
        new KeyRecord.Unused(hold.decidedAtMs(), hold.expiresAtMs(), hold.cost(), state));
  }

  private Hold extend(Hold hold, long ttlMs) {
    long wanted = Math.min(timeMs + ttlMs, hold.decidedAtMs() + Rules.MAX_TTL_MS);
    return keep(hold.expiringAt(Math.max(hold.expiresAtMs(), wanted)));
  }

  /** A hold is settled in the period that admitted it. */
  private void end(Account account, HoldTerms hold, @Nullable Cost charged) {
    for (int limit : hold.limits()) {
      Allotment allotment = account.touch(limit, hold.decidedAtMs());
      allotment.settle(
          Headroom.amountOn(account, limit, hold.cost()),
          charged == null ? 0 : Headroom.amountOn(account, limit, charged));
      allotment.repay();
    }
    holds.remove(hold.position());
  }

  private Account withPeriodsOf(HoldTerms hold) {
    Account account = accounts.edit(accounts.get(hold.position(), hold.rank()));
    if (!account.hasPeriods(hold.limits(), hold.decidedAtMs())) {
      List<Period> periods = whole(hold).periods();
      for (int i = 0; i < periods.size(); i++) {
        account.open(hold.limits()[i], periods.get(i), hold.decidedAtMs(), timeMs);
      }
    }
    return account;
  }

  private Hold whole(HoldTerms hold) {
    return requireNonNull(holds.get(hold.position()));
  }

  private Hold keep(Hold hold) {
    holds.put(hold);
    return hold;
  }

  private KeyRecord record(Position position, KeyRecord record) {
    store(position, timeMs, record);
    return record;
  }

  private void store(Position position, long endedAtMs, KeyRecord record) {
    records.put(position, endedAtMs, upgraded ? record : record.asFormat2());
  }

  private Outcome applyOnAccount(Command.OnAccount command) {
    Position home = command.home();
    boolean here =
        (command instanceof Command.Change
                || command instanceof Command.Judge
                || command instanceof Command.Owe)
            ? bounds.contains(home)
            : bounds.overlaps(Bounds.ofWorkspace(home));
    if (!here) {
      return Outcome.Plain.MOVED;
    }
    Account found = accounts.find(home, command.workspace());
    Account account = found == null ? accounts.blank(home, command.workspace(), bounds) : found;
    switch (command) {
      case Command.Change change -> {
        return new LimitChanges(accounts, account, records, change, timeMs, upgraded).apply();
      }
      case Command.Open open -> accounts.edit(account).open(open.limit(), open.period(), timeMs);
      case Command.Adopt adopt -> accounts.edit(account).adopt(adopt.limitSet());
      case Command.Settle settle -> accounts.edit(account).settle(settle.limitSetVersion());
      case Command.Give(_, _, Position peer, Units units) -> {
        return transfer(
            account, units.budget(), own -> own.give(peer, own.isGathered() ? 0 : units.amount()));
      }
      case Command.Round(_, _, Budget budget, long round, BigInteger given) -> {
        return transfer(
            account,
            budget,
            account.isHome()
                ? own -> own.enterRound(round)
                : own -> own.follow(home, round, given));
      }
      case Command.Owe(_, _, Units(Budget budget, long total)) -> {
        if (!account.has(budget)) {
          return Outcome.Plain.NO_PERIOD;
        }
        Debts.raiseTo(accounts.edit(account), budget.limit(), budget.periodStartMs(), total);
      }
      case Command.Judge judge -> claimCommands().judge(accounts.edit(account), judge);
      case Command.Copy copy -> claimCommands().copy(accounts.edit(account), copy);
      case Command.Receive(_, _, Position peer, Budget budget, BigInteger total) -> {
        return transfer(account, budget, own -> own.receive(peer, total));
      }
    }
    return Outcome.Plain.DONE;
  }

  private ClaimCommands claimCommands() {
    return new ClaimCommands(accounts, holds, claims, this::store, timeMs, upgraded);
  }

  private Outcome transfer(Account account, Budget budget, Consumer<Allotment> action) {
    if (!account.has(budget)) {
      return Outcome.Plain.NO_PERIOD;
    }
    action.accept(accounts.edit(account).touch(budget.limit(), budget.periodStartMs()));
    return Outcome.Plain.DONE;
  }
}
