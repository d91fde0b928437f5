package io.tallyhall.ledger.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Allowance;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.RecordSink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The replicated state of one range: its parts, its time and its format. It knows no rule.
 *
 * <p>A leader is handed it for reading. Its mutators and its parts' are public only for the rules,
 * which lie in another package, and {@code LedgerAccessTest} keeps the rest of a node from them.
 */
public final class LedgerState {

  private final RecordSink records;
  private final Function<LedgerState, Edition> editions;
  private final Accounts accounts;
  private final Holds holds;
  private final Claims claims;
  private final Subjects subjects;
  private final PinnedBindings pinnedBindings;
  private final Histories histories;
  private final PartyAlerts partyAlerts;
  private final Plans plans;
  private final LossMark lossMark;
  private final PurgedPeriods purgedPeriods;

  // Calls and changes each have their own allowance, so that a flood of calls keeps no grant out.
  private final Allowance callAllowance = new Allowance();
  private final Allowance changeAllowance = new Allowance();
  private final Allowance reviewAllowance = new Allowance();

  private Bounds bounds;
  private long timeMs;
  private long turnedBackFromMs;
  private RestoreState restoreState = RestoreState.NONE;
  private boolean upgraded;

  /** 0 until an entry of version 6. A child's is above its parent's. */
  private long generation;

  private boolean usesFormat7;
  private boolean usesFormat8;
  private boolean usesFormat9;

  /** Of the entry that is being applied, so no image has it. */
  private int entryVersion;

  /** {@code editions} gives the rules for the format that a ledger has reached. */
  public LedgerState(Bounds bounds, RecordSink records, Function<LedgerState, Edition> editions) {
    this(
        bounds,
        records,
        editions,
        new Accounts(),
        new Holds(),
        new Claims(),
        new Subjects(),
        new PinnedBindings(),
        new PartyAlerts(),
        new Histories(),
        new Plans(),
        new LossMark(),
        new PurgedPeriods());
  }

  private LedgerState(
      Bounds bounds,
      RecordSink records,
      Function<LedgerState, Edition> editions,
      Accounts accounts,
      Holds holds,
      Claims claims,
      Subjects subjects,
      PinnedBindings pinnedBindings,
      PartyAlerts partyAlerts,
      Histories histories,
      Plans plans,
      LossMark lossMark,
      PurgedPeriods purgedPeriods) {
    this.bounds = bounds;
    this.records = records;
    this.editions = editions;
    this.accounts = accounts;
    this.holds = holds;
    this.claims = claims;
    this.subjects = subjects;
    this.pinnedBindings = pinnedBindings;
    this.partyAlerts = partyAlerts;
    this.histories = histories;
    this.plans = plans;
    this.lossMark = lossMark;
    this.purgedPeriods = purgedPeriods;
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

  public Subjects subjects() {
    return subjects;
  }

  public PinnedBindings pinnedBindings() {
    return pinnedBindings;
  }

  public PartyAlerts partyAlerts() {
    return partyAlerts;
  }

  public Plans plans() {
    return plans;
  }

  public Histories histories() {
    return histories;
  }

  public LossMark lossMark() {
    return lossMark;
  }

  public PurgedPeriods purgedPeriods() {
    return purgedPeriods;
  }

  public RestoreState restoreState() {
    return restoreState;
  }

  public void setRestoreState(RestoreState state) {
    restoreState = state;
  }

  /** Whether {@link Command.Upgrade} has been applied, here or before a split made this range. */
  public boolean isUpgraded() {
    return upgraded;
  }

  /** In the order of an image. */
  public List<LedgerPart<?>> parts() {
    return List.of(
        accounts,
        holds,
        claims,
        subjects,
        pinnedBindings,
        histories,
        plans,
        purgedPeriods,
        partyAlerts);
  }

  public RecordSink records() {
    return records;
  }

  /** For a ledger that takes in the state of another, whose bounds end its own. */
  public void extend(Bounds upper, boolean otherIsUpgraded, long otherGeneration) {
    bounds = new Bounds(bounds.first(), upper.last());
    upgraded |= otherIsUpgraded;
    generation = Math.max(generation, otherGeneration);
  }

  /** An estimate. No command's outcome depends on it. */
  public long heapBytes() {
    return accounts.heapBytes()
        + claims.heapBytes()
        + histories.heapBytes()
        + plans.heapBytes()
        + partyAlerts.heapBytes()
        + tableBytes();
  }

  /** What rows and waiting changes have been admitted to take beyond that. */
  public long reservedBytes() {
    return accounts.footprint().reservedBytes() + subjects.reservedBytes();
  }

  /** The part of {@link #heapBytes} which grows with keys and subjects. */
  public long tableBytes() {
    return holds.heapBytes() + subjects.heapBytes() + pinnedBindings.heapBytes();
  }

  /** About the part of {@link #tableBytes} that the workspace at {@code position} has. */
  public long tableBytesOf(Position position) {
    return holds.heapBytesOf(position)
        + subjects.heapBytesOf(position)
        + pinnedBindings.heapBytesOf(position);
  }

  /** An entry's commands follow the rules of its version, which is its cluster format. */
  public void beginEntry(int version, long stampMs) {
    boolean fences = usesFormat9 ? lossMark.awaitsStamp() : version >= 9 && lossMark.isSet();
    entryVersion = version;
    renewAllowances(version >= 8);
    advanceTo(stampMs);
    if (stampMs != 0) {
      lossMark.stamp(timeMs);
    }
    if (version >= 6 && !usesFormat6()) {
      generation = 1;
      upgrade();
    }
    if (version >= 7) {
      enterFormat7();
    }
    if (version >= 8) {
      enterFormat8();
    }
    if (version >= 9) {
      enterFormat9();
    }
    if (fences) {
      accounts.fenceShared(bounds, timeMs);
    }
  }

  public void renewAllowances(boolean inForce) {
    callAllowance.renew(inForce);
    changeAllowance.renew(inForce);
    reviewAllowance.renew(inForce);
  }

  /** For the calls on keys that a wallet counts one by one, or that raise alerts. */
  public Allowance callAllowance() {
    return callAllowance;
  }

  /** For the reviews of alerts that follow commands which cannot wait. */
  public Allowance reviewAllowance() {
    return reviewAllowance;
  }

  /** For a workspace's changes and its wallets' events. */
  public Allowance changeAllowance() {
    return changeAllowance;
  }

  public void enterFormat9() {
    usesFormat9 = true;
  }

  public void enterFormat8() {
    usesFormat8 = true;
  }

  public void enterFormat7() {
    if (!usesFormat7) {
      usesFormat7 = true;
      accounts.beginConvertingCredit();
    }
  }

  /** Whether an entry of version 6 has been applied, here or before a split made this range. */
  public boolean usesFormat6() {
    return generation > 0;
  }

  /** Whether an entry of version 7 has been applied, here or in a range that this one came from. */
  public boolean usesFormat7() {
    return usesFormat7;
  }

  /** The same as {@link #usesFormat7}, for version 8. */
  public boolean usesFormat8() {
    return usesFormat8;
  }

  /** Likewise for version 9. */
  public boolean usesFormat9() {
    return usesFormat9;
  }

  /** The cluster format that it has reached, where 5 stands for any before 6. */
  public int format() {
    return usesFormat9 ? 9 : usesFormat8 ? 8 : usesFormat7 ? 7 : usesFormat6() ? 6 : 5;
  }

  public long generation() {
    return generation;
  }

  public int entryVersion() {
    return entryVersion;
  }

  /** The rules that apply now. */
  public Edition edition() {
    return editions.apply(this);
  }

  /** Ignores an earlier stamp, which a new leader with a slow clock may give. */
  public void advanceTo(long stampMs) {
    timeMs = Math.max(timeMs, stampMs);
  }

  /**
   * Loads what look-ups of at most 64 keys will read into the cache, with the misses overlapping.
   * Returns a bit for each, which is 0 only if it has no hold.
   */
  public long prefetch(Position[] positions, int count) {
    accounts.prefetch(positions, count);
    return holds.prefetch(positions, 0, count);
  }

  public boolean outgrowsCache() {
    return holds.size() > 0 || subjects.size() > 0 || accounts.outgrowCache();
  }

  /** Keeps what lies before the first child. Only the holds next to a cut are visited. */
  public List<LedgerState> split(List<Bounds> children) {
    List<LedgerState> made = new ArrayList<>();
    long next = usesFormat6() ? generation + 1 : 0;
    for (Bounds child : children.reversed()) {
      LedgerState upper =
          new LedgerState(
              child,
              records,
              editions,
              accounts.cut(this, child, next),
              holds.cut(this, child, next),
              claims.cut(this, child, next),
              subjects.cut(this, child, next),
              pinnedBindings.cut(this, child, next),
              partyAlerts.cut(this, child, next),
              histories.cut(this, child, next),
              plans.cut(this, child, next),
              lossMark.copy(),
              purgedPeriods.cut(this, child, next));
      upper.timeMs = timeMs;
      upper.restoreState = restoreState;
      upper.usesFormat7 = usesFormat7;
      upper.usesFormat8 = usesFormat8;
      upper.usesFormat9 = usesFormat9;
      upper.extend(child, upgraded, next);
      made.add(upper);
      bounds = new Bounds(bounds.first(), child.first().previous());
    }
    return made.reversed();
  }

  public void upgrade() {
    if (!upgraded) {
      upgraded = true;
      Debts.oweStoredOverage(accounts);
    }
  }

  /** Runs a change with the time turned back to that instant, if it is past. */
  public Outcome asOf(long atMs, Supplier<Outcome> change) {
    turnedBackFromMs = timeMs;
    timeMs = Math.min(timeMs, atMs);
    Outcome outcome = change.get();
    timeMs = turnedBackFromMs;
    turnedBackFromMs = 0;
    return outcome;
  }

  /** The same as {@link #timeMs}, except while a change applies as of an earlier instant. */
  public long entryTimeMs() {
    return Math.max(timeMs, turnedBackFromMs);
  }
}
