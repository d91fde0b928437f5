package io.tallyhall.ledger.state;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.table.FrozenTable;
import io.tallyhall.ledger.table.SegmentedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A range's open holds. Each is kept encoded: as five objects, holds were most of the collector's
 * work and of the decision thread's cache misses.
 */
public final class Holds implements LedgerPart<Holds> {
  /**
   * How long after its expiry a hold may still count. A leader's time may lag by 700 ms unnoticed,
   * and the two together must stay within the second that is promised.
   */
  public static final long GRACE_MS = 250;

  /** Encoded, without the key, the owner and the limits. */
  private static final int BYTES_PER_HOLD = 48;

  private static final int BYTES_PER_LIMIT = 12;

  private record Search(long workspace, long dueMs, long changes, boolean found) {
    boolean answers(long askedWorkspace, long askedDueMs, long changesNow) {
      return workspace == askedWorkspace && dueMs == askedDueMs && changes == changesNow;
    }
  }

  private final SegmentedTable encoded;
  private final OverrunningHolds overrunning;
  private final ByteWriter scratch = new ByteWriter();

  /** By some bits of workspace. While the sweeper is behind, a turn's calls all ask the same. */
  private final @Nullable Search[] searches = new Search[8];

  private long changes;
  private long boundRenewedThroughMs = Long.MIN_VALUE;

  private final WaitingCommits waitingCommits = new WaitingCommits();

  Holds() {
    this(new SegmentedTable(), new OverrunningHolds(new SegmentedTable()));
  }

  private Holds(SegmentedTable encoded, OverrunningHolds overrunning) {
    this.encoded = encoded;
    this.overrunning = overrunning;
  }

  public int size() {
    return encoded.size();
  }

  /** No hold expires earlier. {@link Long#MAX_VALUE} stands for never. */
  public long soonestExpiryMs() {
    return encoded.soonest();
  }

  @Override
  public long heapBytes() {
    return encoded.heapBytes() + waitingCommits.heapBytes() + overrunning.heapBytes();
  }

  /** About what a hold on that many limits will add to {@link #heapBytes}. */
  public static int heapBytesFor(int keyBytes, int limits) {
    return SegmentedTable.heapBytesFor(BYTES_PER_HOLD + keyBytes + limits * BYTES_PER_LIMIT);
  }

  /** About what the holds of the workspace that {@code position} lies in take. */
  public long heapBytesOf(Position position) {
    return encoded.heapBytesWithin(Bounds.ofWorkspace(position));
  }

  /** Whether that workspace has a hold here that must no longer count at {@code nowMs}. */
  public boolean hasOverdue(Position position, long nowMs) {
    long dueMs = nowMs - GRACE_MS;
    if (!anyMayExpireBy(dueMs)) {
      return false;
    }
    int index = (int) position.workspace() & (searches.length - 1);
    Search search = searches[index];
    if (search == null || !search.answers(position.workspace(), dueMs, changes)) {
      boolean found = encoded.hasDue(Bounds.ofWorkspace(position), dueMs);
      search = new Search(position.workspace(), dueMs, changes, found);
      searches[index] = search;
    }
    return search.found;
  }

  /** Likewise for the subject that {@code position} lies with. Every replica finds the same. */
  public boolean hasOverdueOfSubject(Position position, long nowMs) {
    long dueMs = nowMs - GRACE_MS;
    return anyMayExpireBy(dueMs) && encoded.hasDue(Bounds.ofSubject(position), dueMs);
  }

  /**
   * The table's soonest expiry is only a bound, which outlives its hold. A follower has no sweeper
   * to bring it up to date, and without that each of its commands would search every segment.
   */
  private boolean anyMayExpireBy(long dueMs) {
    if (encoded.soonest() <= dueMs && boundRenewedThroughMs < dueMs) {
      boundRenewedThroughMs = dueMs;
      encoded.scanDue(dueMs, _ -> false);
    }
    return encoded.soonest() <= dueMs;
  }

  public @Nullable Hold get(Position position) {
    ByteReader value = encoded.get(position);
    return value == null ? null : Hold.read(value);
  }

  public @Nullable HoldTerms terms(Position position) {
    ByteReader value = encoded.get(position);
    return value == null ? null : Hold.readTerms(position, value);
  }

  /** Visits holds in order from {@code first}, for as long as the visitor returns true. */
  public void scan(Position first, Predicate<Hold> visitor) {
    encoded.scan(first, value -> visitor.test(Hold.read(value)));
  }

  /** Visits the holds that expire by {@code timeMs}, for as long as the visitor returns true. */
  public void scanDue(long timeMs, Predicate<Position> visitor) {
    encoded.scanDue(timeMs, visitor);
  }

  /** That workspace's holds that expire by {@code timeMs}; null if there are over {@code most}. */
  public @Nullable List<HoldTerms> due(Position workspace, long timeMs, int most) {
    List<Position> due = new ArrayList<>();
    return encoded.scanDue(
            Bounds.ofWorkspace(workspace), timeMs, key -> due.add(key) && due.size() <= most)
        ? due.stream().map(key -> requireNonNull(terms(key))).toList()
        : null;
  }

  /** The instant of a hold that ends now. A call comes after the events of its own millisecond. */
  public long endOf(HoldTerms hold, long nowMs) {
    WaitingCommits.Kept commit = waitingCommits.get(hold.position());
    return Math.min(hold.expiresAtMs(), (commit == null ? nowMs : commit.sinceMs()) + 1);
  }

  /**
   * The latest instant up to {@code timeMs} that lies before the end of each of that workspace's
   * holds here.
   */
  public long endedThroughMs(Position workspace, long timeMs) {
    return endedThroughMs(workspace, timeMs, Set.of());
  }

  /** The same, as if the holds of those keys had ended. */
  public long endedThroughMs(Position workspace, long timeMs, Set<Position> ending) {
    long[] throughMs = {Math.min(timeMs, waitingCommits.oldestSinceMs(workspace, ending))};
    if (encoded.soonest() <= timeMs) {
      encoded.scanDue(
          Bounds.ofWorkspace(workspace),
          throughMs[0],
          key -> {
            if (!ending.contains(key)) {
              throughMs[0] = Math.min(throughMs[0], requireNonNull(terms(key)).expiresAtMs() - 1);
            }
            return true;
          });
    }
    return throughMs[0];
  }

  public long prefetch(Position[] positions, int opening, int count) {
    return encoded.prefetch(positions, opening, count);
  }

  public void put(Hold hold) {
    changes++;
    scratch.clear();
    hold.write(scratch);
    encoded.put(hold.position(), scratch, hold.expiresAtMs());
    overrunning.put(hold);
  }

  public void remove(Position position) {
    changes++;
    encoded.remove(position);
    waitingCommits.remove(position);
    overrunning.remove(position);
  }

  /** Only that commit may end such a hold, however long ago the hold ran out. */
  public boolean hasWaitingCommit(Position position) {
    return waitingCommits.get(position) != null;
  }

  public OverrunningHolds overrunning() {
    return overrunning;
  }

  public WaitingCommits waitingCommits() {
    return waitingCommits;
  }

  @Override
  public Consumer<ImageWriter> freeze() {
    FrozenTable frozen = encoded.freeze();
    List<WaitingCommits.Kept> commits = waitingCommits.all();
    return image -> {
      frozen.read(hold -> hold.copyRestTo(image.begin(ImageItem.HOLD)));
      commits.forEach(commit -> commit.write(image.begin(ImageItem.WAITING_COMMIT)));
    };
  }

  @Override
  public void join(ImageItem item, ImageReader image) {
    if (item == ImageItem.WAITING_COMMIT) {
      waitingCommits.keep(WaitingCommits.Kept.read(image.get()));
    } else {
      put(image.hold());
    }
  }

  @Override
  public void restore(RestoreItem item, LedgerState ledger) {
    if (item instanceof RestoreItem.OfHold(String workspace, Hold hold)) {
      Account account = ledger.accounts().find(hold.position(), workspace);
      if (account != null && hold.isReadableBy(account.limitSet())) {
        put(hold.ranked(account.rank()));
      }
    }
  }

  @Override
  public Holds cut(LedgerState ledger, Bounds bounds, long generation) {
    return cutAt(bounds.first());
  }

  Holds cutAt(Position first) {
    changes++;
    Holds upper = new Holds(encoded.cutAt(first), overrunning.cutAt(first));
    waitingCommits.moveTo(upper.waitingCommits, first);
    return upper;
  }
}
