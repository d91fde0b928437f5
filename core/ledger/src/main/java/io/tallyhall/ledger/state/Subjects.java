package io.tallyhall.ledger.state;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.CommandRow;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.subjects.RowSizes;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.ledger.table.SegmentedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a range's subjects and members. Each is kept encoded, so millions take no objects.
 */
public final class Subjects extends TablePart<Subjects> {
  private static final int PURGED_AT_ONCE = 1_000;

  private final RowReserves reserves = new RowReserves();

  /** Spares {@link #isFull} its look-up in nearly every range. */
  private boolean mayHaveLongRows;

  Subjects() {
    this(new SegmentedTable(), false);
  }

  private Subjects(SegmentedTable table, boolean mayHaveLongRows) {
    super(ImageItem.SUBJECT, table);
    this.mayHaveLongRows = mayHaveLongRows;
  }

  /** What that party's row takes of the heap or has reserved, under the account's limits. */
  public int heapBytesFor(Account account, Party party, Per level) {
    RowSizes sizes = reserves.sizesOf(account.slot(), account.limitSet());
    return (int)
        SegmentedTable.heapBytesOfRows(
            RowReserves.HEAD_BYTES + SubjectRow.nameOf(party, level).length + sizes.of(level));
  }

  /** What that party's row takes now; 0 if it has none. */
  public int heapBytesOf(Account account, Party party, Per level) {
    ByteReader value = table.get(SubjectRow.positionOf(account, party, level));
    return value == null ? 0 : SegmentedTable.heapBytesFor(value.remaining());
  }

  @Override
  public long heapBytes() {
    return super.heapBytes() + reserves.heapBytes();
  }

  /** By how much the rows may still grow. */
  public long reservedBytes() {
    return reserves.reservedBytes();
  }

  public long reservedBytesOf(Position workspace) {
    return reserves.reservedBytesOf(workspace);
  }

  public long countOf(Position workspace, Per level) {
    return reserves.countOf(workspace, level);
  }

  /** Must follow whatever may have changed the account's limits. */
  public void follow(Account account) {
    reserves.follow(account.slot(), account.limitSet());
  }

  /** The middle row, if more heap than that lies beside its subject, which no split can divide. */
  public Optional<Position> midpoint(long aboveBytes) {
    return table
        .midpoint()
        .filter(row -> heapBytes() - table.heapBytesWithin(Bounds.ofSubject(row)) > aboveBytes);
  }

  /** See {@link SubjectRow#isFull}. */
  public boolean isFull(Account account, Party party, Per level, long nowMs) {
    if (!mayHaveLongRows || !party.names(level)) {
      return false;
    }
    SubjectRow row = of(account, party, level);
    row.dropStale(account.limitSet(), nowMs);
    if (!row.isFull()) {
      return false;
    }
    row.dropEndedOverrides(account.limitSet(), nowMs);
    return row.isFull();
  }

  /** A copy of the row, or an empty one. */
  public SubjectRow of(Account account, Party party, Per level) {
    ByteReader value = table.get(SubjectRow.positionOf(account, party, level));
    SubjectRow stored =
        value == null
            ? null
            : SubjectRow.read(value, SubjectRow.nameOf(party, level), account.limitSet());
    if (stored == null || !stored.isReadableBy(account.limitSet())) {
      return SubjectRow.empty(account.slot().workspace(), account.rank(), party, level);
    }
    stored.follow(account.limitSet());
    return stored;
  }

  public @Nullable SubjectRow get(Position position) {
    ByteReader value = table.get(position);
    return value == null ? null : SubjectRow.read(value);
  }

  /** Visits copies in order from {@code first}, for as long as the visitor returns true. */
  public void scan(Position first, Predicate<SubjectRow> visitor) {
    table.scan(first, value -> visitor.test(SubjectRow.read(value)));
  }

  /** First lets free room repay overage, and drops what can no longer be read. */
  public void store(SubjectRow row, LimitSet limitSet, LedgerState ledger) {
    row.repay(limitSet, ledger.claims().ofParties());
    row.dropStale(limitSet, ledger.timeMs());
    ledger.edition().shorten(row, limitSet);
    if (row.isEmpty()) {
      drop(row);
    } else if (!put(row, row.dueMs(limitSet, ledger.timeMs()), limitSet)) {
      if (ledger.usesFormat9()) {
        row.shortenWindows();
      }
      if (!put(row, row.dueMs(limitSet, ledger.timeMs()), limitSet)) {
        // Only with thousands of limits from before cluster format 8, which bounds their number.
        row.squeeze(limitSet);
        put(row, row.dueMs(limitSet, ledger.timeMs()), limitSet);
      }
    }
  }

  /** Keeps the row as it is, and has it tidied only then. */
  public void putOff(SubjectRow row, long untilMs, LimitSet limitSet) {
    put(row, untilMs, limitSet);
  }

  /** False if the row is too long. */
  private boolean put(SubjectRow row, long dueMs, @Nullable LimitSet limitSet) {
    scratch.clear();
    row.write(scratch);
    if (scratch.size() > SegmentedTable.MAX_VALUE_BYTES) {
      return false;
    }
    mayHaveLongRows |= scratch.size() > SubjectRow.FULL_COUNTERS;
    int before = table.put(row.position(), scratch, dueMs);
    int after = SegmentedTable.heapBytesFor(scratch.size());
    reserves.count(row.position(), row.level(), row.nameLength(), before, after, limitSet);
    return true;
  }

  /** Loads the rows of those commands' subjects into the cache, with the misses overlapping. */
  public void prefetch(CommandRow[] commands, int count, Holds holds) {
    if (size() == 0) {
      return;
    }
    Position[] rows = new Position[count];
    int found = 0;
    for (int i = 0; i < count; i++) {
      CommandRow command = commands[i];
      HoldTerms hold = command.isCommit() ? holds.terms(command.position) : null;
      Party party = Details.partyOf(hold == null ? command.details : hold.details());
      if (!party.isNone()) {
        int rank = hold == null ? command.rank : hold.rank();
        rows[found++] = party.rowAt(command.position.workspace(), rank, Per.SUBJECT);
      }
    }
    table.prefetch(rows, 0, found);
  }

  @Override
  public void join(ImageItem item, ImageReader image) {
    SubjectRow row = SubjectRow.read(image.get());
    LimitSet limitSet = limitsOf(row, image.into());
    put(row, limitSet == null ? 0 : row.dueMs(limitSet, image.into().timeMs()), limitSet);
  }

  /** Null if a restore has brought the row, and no account that it fits. */
  public static @Nullable LimitSet limitsOf(SubjectRow row, LedgerState ledger) {
    Account account = ledger.accounts().at(row.position(), row.rank());
    return account != null && row.isReadableBy(account.limitSet()) ? account.limitSet() : null;
  }

  /** One step of dropping the workspace's rows from before its purge. */
  public void purgeSome(Account account) {
    List<SubjectRow> rows = new ArrayList<>();
    scan(
        requireNonNull(account.unpurgedFrom()),
        row ->
            row.position().workspace() == account.slot().workspace()
                && rows.add(row)
                && rows.size() <= PURGED_AT_ONCE);
    account.setUnpurgedFrom(rows.size() > PURGED_AT_ONCE ? rows.removeLast().position() : null);
    for (SubjectRow row : rows) {
      if (row.rank() == account.rank() && !row.isRememberedBy(account.limitSet())) {
        drop(row);
      }
    }
  }

  public void drop(SubjectRow row) {
    int before = table.remove(row.position());
    reserves.count(row.position(), row.level(), row.nameLength(), before, 0, null);
  }

  @Override
  public void restore(RestoreItem item, LedgerState ledger) {
    if (item instanceof RestoreItem.OfSubject(String workspace, SubjectRow row, long dueMs)) {
      Account account = ledger.accounts().find(row.position(), workspace);
      put(
          row.ranked(account == null ? 0 : account.rank()),
          dueMs,
          account == null ? null : account.limitSet());
    }
  }

  @Override
  public Subjects cut(LedgerState ledger, Bounds upper, long generation) {
    var moved = new Subjects(table.cutAt(upper.first()), mayHaveLongRows);
    moved.table.scanAll(
        value -> {
          int bytes = SegmentedTable.heapBytesFor(value.remaining());
          Position row = Position.read(value);
          reserves.move(
              moved.reserves,
              row,
              SubjectRow.levelAt(row),
              SubjectRow.readNameLength(value),
              bytes);
        });
    return moved;
  }
}
