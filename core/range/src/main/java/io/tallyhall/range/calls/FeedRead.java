package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.FeedCursor;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.FeedRestore;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.command.LineItem;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.ReadStep;
import io.tallyhall.storage.RecordPages;
import io.tallyhall.storage.records.RecordStore;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads one page of the feed from a range's records, which the store keeps by time. */
public final class FeedRead {
  /** A span ends this long ago, so that most ranges' clocks and claims have passed it. */
  private static final long SETTLE_MS = 100;

  /** A reader whose pass ends within this of the present has caught up. */
  private static final long CAUGHT_UP_MS = 1_000;

  /** Of the oldest span. Later ones may be longer, since they are further from expiring. */
  private static final long FIRST_SPAN_MS = TimeUnit.HOURS.toMillis(1);

  private static final Answer OTHER_ORIGIN =
      new Answer.Conflict(
          "this cursor is from before a restore, or from another cluster; read again without it, and skip the ids that you have",
          null);

  private final LeaderTerm term;
  private final LedgerState ledger;
  private final RangeAttempt attempt;
  private final ReadFeed request;

  private FeedRead(LeaderTerm term, RangeAttempt attempt, ReadFeed request) {
    this.term = term;
    this.attempt = attempt;
    this.request = request;
    ledger = term.ledger();
  }

  /** Its place in the log moves the range's time on, after which the span can get no new record. */
  public static void start(LeaderTerm term, RangeAttempt attempt, ReadFeed request) {
    FeedRead read = new FeedRead(term, attempt, request);
    FeedCursor cursor = request.cursor();
    if (cursor != null && read.hasWholeSpan(cursor) && cursor.origin() == read.origin()) {
      // What is stored never changes, so even a deposed leader may give it.
      read.scan(cursor);
    } else {
      ReadStep.submit(term, attempt, read::readInLogOrder);
    }
  }

  private @Nullable Answer readInLogOrder() {
    FeedCursor cursor = request.cursor();
    if (ledger.restoreState().isLoading()) {
      term.node().redispatch(attempt);
      return null;
    } else if (cursor == null) {
      cursor = new FeedCursor(origin(), nowMs(), 0, 0, attempt.position(), 0, false);
    } else if (cursor.origin() != origin()) {
      return conflictWith(cursor);
    }
    if (cursor.isBetweenPasses()) {
      cursor = cursor.passingUntil(endOfSpanFrom(cursor.fromMs()));
    }
    if (!hasWholeSpan(cursor)) {
      return page(List.of(), cursor, false);
    }
    scan(cursor);
    return null;
  }

  private Answer conflictWith(FeedCursor cursor) {
    long restoredAtMs = ledger.restoreState().finishedAtMs();
    if (restoredAtMs <= cursor.startedAtMs()) {
      return OTHER_ORIGIN;
    }
    // The backup's cluster may have had the shortest retention, which is that of a hold.
    long sinceMs = Math.max(keptSinceMs(), restoredAtMs - Rules.MAX_TTL_MS);
    if (cursor.fromMs() <= sinceMs - RecordStore.MARGIN_MS
        && readingMs(cursor) >= RecordStore.MARGIN_MS) {
      // A reader that went on by itself would hide the gap.
      return new Answer.Conflict(
          "this cursor is from before a restore and is at %s, so rows until %s may be gone; read again without it, and skip the ids that you have"
              .formatted(Instant.ofEpochMilli(cursor.fromMs()), Instant.ofEpochMilli(sinceMs)),
          null);
    }
    var restore =
        new FeedRestore(
            Long.toHexString(origin()),
            Instant.ofEpochMilli(restoredAtMs),
            Instant.ofEpochMilli(sinceMs));
    return new Answer.Conflict(restore.toMessage(), null);
  }

  private long origin() {
    return term.node().clusterId() ^ ledger.restoreState().backup();
  }

  /** A pending claim's record will be stored under the time at which it was made. */
  private boolean hasWholeSpan(FeedCursor cursor) {
    return !cursor.isBetweenPasses() && cursor.beforeMs() <= ledger.nextRecordsFromMs();
  }

  private long endOfSpanFrom(long fromMs) {
    long longestMs = keptSinceMs() + FIRST_SPAN_MS + 2 * Math.max(0, fromMs - keptSinceMs());
    long endMs = Math.min(longestMs, Math.min(nowMs() - SETTLE_MS, ledger.nextRecordsFromMs()));
    // A restore that is run again stores some records again, under a later time. One span must have
    // both.
    return Math.max(endMs, ledger.restoreState().finishedAtMs() + 1);
  }

  /** A range's time may have run ahead, and the others would not reach it. */
  private long nowMs() {
    return Math.min(term.node().millis(), term.time().nowMs());
  }

  private long keptSinceMs() {
    return term.node().records().remembersSinceMs(nowMs());
  }

  private long readingMs(FeedCursor cursor) {
    return nowMs() - cursor.startedAtMs();
  }

  /** The reader has missed a row if a record of this time or later has expired. */
  private long owedSinceMs(FeedCursor cursor) {
    long keptAtItsStartMs = keptSinceMs() - readingMs(cursor);
    // What expires in a reader's first hour was beyond the retention when it began.
    return readingMs(cursor) < RecordStore.MARGIN_MS
        ? Long.MAX_VALUE
        : Math.max(Math.max(1, cursor.fromMs()), keptAtItsStartMs);
  }

  private static Answer tooOld(FeedCursor cursor, long keptSinceMs) {
    return new Answer.Refused(
        Status.TOO_OLD,
        "this cursor is at %s, and rows are kept only since %s; read again without it"
            .formatted(Instant.ofEpochMilli(cursor.fromMs()), Instant.ofEpochMilli(keptSinceMs)));
  }

  private void scan(FeedCursor cursor) {
    Position end = request.last();
    Bounds bounds =
        new Bounds(cursor.next(), ledger.bounds().contains(end) ? end : ledger.bounds().last());
    term.node()
        .records()
        .pages()
        .read(
            new RecordPages.Query(
                bounds,
                cursor.fromMs(),
                cursor.beforeMs() - 1,
                LineItem.RECORD_PREFIX,
                request.max()),
            page -> scanned(cursor, page),
            () -> term.refusals().busy(attempt, "busy: the range's records cannot be read now"));
  }

  private void scanned(FeedCursor cursor, RecordPages.Page page) {
    if (!term.pipeline().owns(page.last())) {
      // A split has taken the accounts that name these rows.
      term.node().redispatch(attempt);
      return;
    }
    long owedSinceMs = owedSinceMs(cursor);
    long keptSinceMs = keptSinceMs();
    if (term.node().records().forgottenThroughMs(nowMs()) >= owedSinceMs) {
      attempt.reply(tooOld(cursor, keptSinceMs));
      return;
    }
    FeedCursor next =
        cursor
            .meetingALateRow(ledger.claims().lateRowAtMs())
            .after(page.last(), request.selection().bounds());
    boolean hasMore = !next.isBetweenPasses() || next.fromMs() < nowMs() - CAUGHT_UP_MS;
    FeedRows rows =
        new FeedRows(page.records(), ledger.accounts(), request.selection().workspace());
    term.node()
        .inWorker(
            () -> {
              List<FeedRow> decoded = rows.decode();
              return rows.hasPurgedRowBetween(owedSinceMs, keptSinceMs)
                  ? tooOld(cursor, keptSinceMs)
                  : page(decoded, next, hasMore);
            },
            attempt::reply);
  }

  private Answer page(List<FeedRow> rows, FeedCursor next, boolean hasMore) {
    return new FeedPage(rows, next.toText(request.selection()), next.completeThroughMs(), hasMore);
  }
}
