package io.tallyhall.ledger.state;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AccountCodec;
import io.tallyhall.ledger.budget.AccountShares;
import io.tallyhall.ledger.budget.Footprint;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.SoftHolds;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.table.PagedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A range's accounts. Names that share a hash are told apart by their rank of arrival. */
public final class Accounts implements LedgerPart<Accounts> {
  private static final int MAX_RECENT = 1 << 16;

  /** More accounts than this do not stay in the cache. */
  private static final int CACHED_ACCOUNTS = 16;

  /** The name of an account that only keeps the ranks after it in their places. */
  private static final String REMOVED = "";

  private final PagedMap<Account> bySlot;
  private final DueAccounts due = new DueAccounts();
  private final DueAccounts alertsDue = new DueAccounts();
  private final ChargeRows chargeRows = new ChargeRows();

  /** The slots of those that await a recount. */
  private final NavigableSet<Position> fenced = new TreeSet<>();

  private Object token = new Object();
  private boolean convertsCredit;
  private Footprint footprint = Footprint.NONE;

  /** Accounts lately used, by some bits of hash: one step where the map takes five. */
  private @Nullable Account[] recent = new Account[1];

  Accounts() {
    this(new PagedMap<>(Account::slot));
  }

  private Accounts(PagedMap<Account> bySlot) {
    this.bySlot = bySlot;
  }

  public ChargeRows chargeRows() {
    return chargeRows;
  }

  public boolean isEmpty() {
    return bySlot.size() == 0;
  }

  /** The sum over all accounts. */
  public Footprint footprint() {
    return footprint;
  }

  /** A workspace's first position that about halves the accounts, unless they are very few. */
  public Optional<Position> midpoint() {
    return bySlot.midpoint().map(Position::firstOfWorkspace);
  }

  /** The account of the workspace that {@code position} lies in, for reading. */
  public @Nullable Account find(Position position, String name) {
    for (int rank = 0; ; rank++) {
      Account account = at(position, rank);
      if (account == null || account.name().equals(name)) {
        return account;
      }
    }
  }

  /** Every account with the hash of the workspace that {@code position} lies in. */
  public List<Account> sharingHash(Position position) {
    List<Account> found = new ArrayList<>();
    for (Account account = at(position, 0); account != null; account = at(position, found.size())) {
      found.add(account);
    }
    return found;
  }

  /** Visits accounts from that workspace on, for as long as the visitor returns true. */
  public void scan(Position from, Predicate<Account> visitor) {
    bySlot.scan(from.firstOfWorkspace(), visitor);
  }

  public boolean anyFenced() {
    return !fenced.isEmpty();
  }

  /** Whether an account with that position's hash awaits a recount. */
  public boolean isFenced(Position position) {
    return anyFenced() && sharingHash(position).stream().anyMatch(Account::isFenced);
  }

  public List<Account> fenced() {
    return fenced.stream().map(slot -> get(slot, (int) slot.keyLow())).toList();
  }

  /** After a possible loss. Only the workspaces at a range's two ends can be split. */
  void fenceShared(Bounds bounds, long nowMs) {
    for (Position end : List.of(bounds.first(), bounds.last())) {
      for (Account found : sharingHash(end)) {
        if (found.isShared()) {
          Account account = edit(found);
          account.setFence(account.fence().afterALoss(nowMs));
          noteInstants(account);
        }
      }
    }
  }

  /** The earliest {@link Account#dueAtMs}. */
  public long soonestDueMs() {
    return due.soonestMs();
  }

  /**
   * Visits the accounts that are due by then, the earliest first, while the visitor returns true.
   */
  public void scanDue(long timeMs, Predicate<Account> visitor) {
    due.scan(Long.MIN_VALUE, timeMs, slot -> visitor.test(get(slot, (int) slot.keyLow())));
  }

  public long soonestAlertMs() {
    return alertsDue.soonestMs();
  }

  /**
   * Visits those whose alerts need their leader at any time, from where the last visitor returned
   * false.
   */
  public void scanAlertsUnderWay(Predicate<Account> visitor) {
    alertsDue.scanOnward(0, slot -> visitor.test(get(slot, (int) slot.keyLow())));
  }

  /** Visits the others that have a watched period which has ended by then, the earliest first. */
  public void scanEndedWatches(long timeMs, Predicate<Account> visitor) {
    alertsDue.scan(1, timeMs, slot -> visitor.test(get(slot, (int) slot.keyLow())));
  }

  /** {@link #find} stops at a missing rank, so one that others follow leaves a blank behind. */
  public void remove(Account account) {
    footprint = footprint.minus(account.footprint());
    put(new Account(REMOVED, account.slot(), account.holder(), false));
    for (Account last : sharingHash(account.slot()).reversed()) {
      if (!last.name().equals(REMOVED)) {
        return;
      }
      footprint = footprint.minus(last.footprint());
      bySlot.remove(last.slot());
      recent[recentIndex(last.slot())] = null;
    }
  }

  public boolean outgrowCache() {
    return bySlot.size() > CACHED_ACCOUNTS;
  }

  /** For calls, which are about to find their accounts by name. */
  void prefetch(Position[] positions, int count) {
    if (outgrowCache()) {
      long touched = 0;
      for (Account account : prefetchCounters(positions, count, true)) {
        touched += account == null ? 0 : account.name().length();
      }
      Prefetch.keep(touched);
    }
  }

  /** No key's loads wait for another's, so the cache misses of several accounts overlap. */
  public @Nullable Account[] prefetchCounters(
      Position[] positions, int count, boolean forTheLeader) {
    long rowless = chargeRows.prefetch(positions, count, forTheLeader);
    @Nullable Account[] found = new Account[Long.bitCount(rowless)];
    for (int i = 0; rowless != 0; rowless &= rowless - 1) {
      found[i++] = recent[recentIndex(positions[Long.numberOfTrailingZeros(rowless)])];
    }
    long touched = 0;
    for (Account account : found) {
      touched += account == null ? 0 : account.prefetchLimits();
    }
    for (Account account : found) {
      touched += account == null ? 0 : account.prefetchCounters();
    }
    Prefetch.keep(touched);
    return found;
  }

  /** Null if it has gone since. */
  public @Nullable Account inSlot(Position slot) {
    return at(slot, (int) slot.keyLow());
  }

  public Account get(Position position, int rank) {
    return requireNonNull(at(position, rank));
  }

  public Account edit(Account account) {
    chargeRows.forget(account.slot());
    return own(account);
  }

  /**
   * Only for moving amounts between free, held and used. A charge's row reads what is free each
   * time, so it stays, unless a wallet or a credit may take note of the move.
   */
  public Account editAmounts(Account account) {
    return account.limitSet().hasWallets() || account.hasCredit() ? edit(account) : own(account);
  }

  private Account own(Account account) {
    Account owned = account.ownedBy(token);
    if (!owned.equals(account)) {
      store(owned);
    }
    return owned;
  }

  /** An account with no limits, which is kept only once it is edited. */
  public Account blank(Position home, String name, LedgerState ledger) {
    Bounds bounds = ledger.bounds();
    HolderName holder =
        bounds.contains(home)
            ? HolderName.of(home, 0)
            : HolderName.of(bounds.first(), ledger.generation());
    return new Account(
        name,
        slot(home, sharingHash(home).size()),
        holder,
        !bounds.covers(Bounds.ofWorkspace(home)));
  }

  /** For an account that is not here yet. */
  private void put(Account account) {
    store(account);
    measure(account);
  }

  /** Brings the sum up to date with an account here that has changed by more than its counters. */
  public void measure(Account account) {
    footprint = footprint.minus(account.footprint()).plus(account.measure());
    noteInstants(account);
  }

  public void noteInstants(Account account) {
    if (account.isFenced()) {
      fenced.add(account.slot());
    } else {
      fenced.remove(account.slot());
    }
    alertsDue.set(account.slot(), AlertTimes.dueAtMs(account));
    noteDue(account);
  }

  /** Makes a change of that limit's periods, and keeps the sum up to date. */
  public void changePeriods(Account account, int limit, Runnable change) {
    footprint = footprint.minus(account.footprint());
    account.changeAndMeasure(limit, change);
    footprint = footprint.plus(account.footprint());
  }

  public void noteDue(Account account) {
    due.set(account.slot(), convertsCredit && isOfFormat6(account) ? 0 : account.dueAtMs());
  }

  /** Until a split home announces its waiting change, no holder stops for it. */
  private static boolean isOfFormat6(Account account) {
    return !account.isFenced()
        && (account.awaitsAWallet()
            || (account.isShared() && account.isHome() && !account.order().isAnnounced()));
  }

  /** From cluster format 7, older credit is due to go into wallets. */
  void beginConvertingCredit() {
    convertsCredit = true;
    bySlot.forEach(this::noteDue);
  }

  private void store(Account account) {
    chargeRows.forget(account.slot());
    bySlot.put(account);
    recent[recentIndex(account.slot())] = account;
  }

  @Override
  public long heapBytes() {
    return footprint.bytes() + due.heapBytes() + alertsDue.heapBytes();
  }

  @Override
  public Consumer<ImageWriter> freeze() {
    token = new Object();
    chargeRows.forgetAll();
    PagedMap<Account> frozen = bySlot.freeze();
    return image ->
        frozen.scan(
            Position.MIN,
            account -> {
              image.begin(ImageItem.ACCOUNT);
              AccountCodec.write(account, image);
              return true;
            });
  }

  @Override
  public void join(ImageItem item, ImageReader image) {
    Account account = image.account();
    if (!account.isHome() && image.into().bounds().contains(account.slot())) {
      absorb(account, image);
    } else if (bySlot.get(account.slot()) != null) {
      throw new MalformedException("a range has two accounts of one workspace");
    } else {
      put(account);
    }
  }

  /** Holds and records name their accounts by rank, so those must agree. */
  public boolean ranksLike(Accounts other, Position workspace) {
    List<Account> own = sharingHash(workspace);
    List<Account> theirs = other.sharingHash(workspace);
    return own.size() >= theirs.size()
        && theirs.stream()
            .allMatch(account -> own.get(account.rank()).name().equals(account.name()));
  }

  private void absorb(Account holder, ImageReader image) {
    LedgerState ledger = image.into();
    Account found = at(holder.slot(), holder.rank());
    if (found == null) {
      throw new MalformedException("a holder's account has no home");
    }
    Account home = edit(found);
    AccountShares.absorb(
        home,
        holder,
        ledger.bounds().last(),
        ledger.generation(),
        ledger.timeMs(),
        ledger.edition().changeRule());
    ledger.edition().boundAbsorbed(home);
    measure(home);
    image.absorbedInto(home);
  }

  @Override
  public void restore(RestoreItem item, LedgerState ledger) {
    long nowMs = ledger.timeMs();
    switch (item) {
      case RestoreItem.OfAccount(Position at, String name, LimitSet limits, List<PastChange> past)
          when find(at, name) == null -> {
        Account account = edit(blank(at.firstOfWorkspace(), name, ledger));
        account.adopt(limits);
        account.settle(limits.version());
        account.remember(past);
        measure(account);
      }
      case RestoreItem.OfPeriod it ->
          restore(
              it.position(),
              it.workspace(),
              it.limit(),
              account -> account.restore(it.limit(), it.period(), it.pool(), it.counters(), nowMs));
      case RestoreItem.OfAlerts it ->
          restore(
              it.position(),
              it.workspace(),
              it.alerts().watches().stream()
                  .mapToInt(watch -> watch.budget().limit())
                  .max()
                  .orElse(0),
              account -> account.setAlerts(account.alerts().plus(it.alerts())));
      case RestoreItem.OfDebt it ->
          restore(
              it.position(),
              it.workspace(),
              it.limit(),
              account -> Debts.restore(account, it.limit(), it.period(), nowMs));
      default -> {}
    }
  }

  private void restore(Position position, String name, int limit, Consumer<Account> change) {
    Account found = find(position, name);
    if (found != null && limit < found.limitSet().limits().size()) {
      Account account = edit(found);
      change.accept(account);
      measure(account);
    }
  }

  @Override
  public Accounts cut(LedgerState ledger, Bounds upper, long generation) {
    Position first = upper.first();
    recent = new Account[1];
    chargeRows.forgetAll();
    if (first.equals(first.firstOfWorkspace())) {
      return cutAt(first);
    }
    Accounts child = cutAt(first.lastOfWorkspace());
    for (Account account : sharingHash(first)) {
      // Home counts as one more whole workspace, and so keeps half of the budget as the pool.
      double claims =
          keyShare(account.first(), ledger.bounds().last()) + (account.isHome() ? 1 : 0);
      Account parent = edit(account);
      if (ledger.usesFormat8() && parent.isHome()) {
        SoftHolds.gatherIfBeyondItsShare(parent);
      }
      Account share =
          AccountShares.divide(
              parent,
              HolderName.of(first, generation),
              upper,
              keyShare(first, upper.last()) / claims,
              ledger.timeMs());
      child.put(
          ledger.usesFormat8()
              ? AccountShares.withPeriodsOfSubjects(share, parent, ledger.timeMs())
              : share);
      measure(parent);
    }
    return child;
  }

  private Accounts cutAt(Position first) {
    Accounts upper = new Accounts(bySlot.cutAt(first));
    upper.convertsCredit = convertsCredit;
    upper.bySlot.forEach(
        account -> {
          upper.footprint = upper.footprint.plus(account.footprint());
          due.moveTo(upper.due, account.slot());
          alertsDue.moveTo(upper.alertsDue, account.slot());
        });
    upper.fenced.addAll(fenced.tailSet(first));
    fenced.tailSet(first).clear();
    footprint = footprint.minus(upper.footprint);
    return upper;
  }

  @Nullable Account at(Position position, int rank) {
    Account account = recent[recentIndex(position)];
    return account != null && account.isAt(position.workspace(), rank)
        ? account
        : search(position, rank);
  }

  private @Nullable Account search(Position position, int rank) {
    if (recent.length < Math.min(MAX_RECENT, 4 * bySlot.size())) {
      recent = new Account[2 * recent.length];
    }
    Account account = bySlot.get(slot(position, rank));
    recent[recentIndex(position)] = account;
    return account;
  }

  private int recentIndex(Position position) {
    return (int) position.workspace() & (recent.length - 1);
  }

  /** The fraction of a workspace's keys that lie from {@code first} to {@code last}. */
  private static double keyShare(Position first, Position last) {
    long lastKey = last.workspace() == first.workspace() ? last.keyHigh() : -1;
    return (((lastKey - first.keyHigh()) >>> 11) + 1) * 0x1p-53;
  }

  private static Position slot(Position position, int rank) {
    return new Position(position.workspace(), 0, rank);
  }
}
