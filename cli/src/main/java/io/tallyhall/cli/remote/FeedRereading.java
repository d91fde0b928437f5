package io.tallyhall.cli.remote;

import io.tallyhall.api.FeedRestore;
import io.tallyhall.api.FeedSelection;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings the table into step with a restored cluster. The feed is read again, and its rows from
 * before the restore are noted. Once every part has them all, the table's other rows of that time
 * are set aside, unless the cluster counts their work without their keys. Until then none leaves,
 * so a reading that never ends takes nothing off an invoice.
 */
final class FeedRereading {
  private static final String FIND =
      """
      select followers, to_json(restored_at) #>> '{}' from tallyhall.rereadings
      where workspace = ? and part = ?
      """;

  private static final String BEGIN =
      """
      insert into tallyhall.rereadings values (?, ?, ?, ?::timestamptz, ?::timestamptz)
      on conflict (workspace, part) do update set followers = excluded.followers,
        restored_at = excluded.restored_at, kept_since = excluded.kept_since
      """;

  private static final String NOTE =
      """
      insert into tallyhall.reread_items (%s, followers)
      select *, ? from (%s) as page where decided_at < ?::timestamptz on conflict do nothing
      """
          .formatted(FeedConnection.COLUMNS, FeedConnection.ROWS_OF_A_PAGE);

  /** Gives the times between which they have all noted every row. */
  private static final String IF_ALL_ARE_THROUGH =
      """
      select to_json(max(kept_since)) #>> '{}', to_json(min(restored_at)) #>> '{}'
      from tallyhall.rereadings join tallyhall.feed_cursors using (workspace, part)
      where followers = ? and complete_through > restored_at
      having count(*) = ?::int
      """;

  private static final String IS_MISSING =
      """
      decided_at >= ?::timestamptz and decided_at < ?::timestamptz and ? in ('', workspace)
        and not exists (
          select from tallyhall.reread_items as kept
          where (kept.followers, kept.decided_at, kept.id, kept.amounts)
            = (?, old.decided_at, old.id, old.amounts))
      """;

  /** A log of work may have brought a lost row back under another time, and so another id. */
  private static final String LIST_MISSING =
      """
      select to_json(old) from tallyhall.line_items as old where %s and not exists (
        select from tallyhall.reread_items as kept
        where (kept.followers, kept.workspace, kept.key, kept.type)
          = (?, old.workspace, old.key, old.type))
      """
          .formatted(IS_MISSING);

  private static final String SET_ASIDE =
      """
      with lost as (
        delete from tallyhall.line_items as old where %2$s
        returning %1$s)
      insert into tallyhall.lost_line_items (%1$s, restored_at) select *, ?::timestamptz from lost
      """
          .formatted(FeedConnection.COLUMNS, IS_MISSING);

  /** A hold may have ended with other amounts, under the same id. */
  private static final String REPLACE =
      """
      insert into tallyhall.line_items (%1$s)
      select %1$s from tallyhall.reread_items where followers = ?
        and (decided_at, id) in (select decided_at, id from tallyhall.lost_line_items)
      on conflict (decided_at, id) do nothing
      """
          .formatted(FeedConnection.COLUMNS);

  /** Setting rows aside goes through all of a retention's. */
  private static final Duration LONGEST_END = Duration.ofHours(6);

  private final FeedSelection selection;
  private final String followers;
  private final String restoredAt;

  /** Null once it has been stored. */
  private volatile @Nullable FeedRestore unstored;

  private volatile boolean hasEnded;

  FeedRereading(FeedSelection selection, FeedRestore restore) {
    this(
        selection,
        restore.id() + " " + selection.parts() + " " + FeedConnection.workspaceOf(selection),
        restore.finishedAt().toString());
    unstored = restore;
  }

  private FeedRereading(FeedSelection selection, String followers, String restoredAt) {
    this.selection = selection;
    this.followers = followers;
    this.restoredAt = restoredAt;
  }

  /** The one that an earlier run has left unfinished, if any. */
  static @Nullable FeedRereading find(FeedConnection database, FeedSelection selection)
      throws SQLException {
    List<String> row =
        database.hasTable("rereadings")
            ? database.ask(
                FIND, FeedConnection.workspaceOf(selection), FeedConnection.partOf(selection))
            : List.of();
    return row.isEmpty() ? null : new FeedRereading(selection, row.get(0), row.get(1));
  }

  /** Only the first run, or else the first after a restore, needs the right to create tables. */
  static void createTables(FeedConnection database) throws SQLException, IOException {
    database.createUnlessThere("rereadings", "feed-restores.sql");
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** In a page's transaction, before its turn to commit. */
  void note(FeedConnection database, String jsonRows) throws SQLException, IOException {
    FeedRestore restore = unstored;
    if (restore != null) {
      database.excludeOtherFollowers();
      createTables(database);
      database.run(
          BEGIN,
          FeedConnection.workspaceOf(selection),
          FeedConnection.partOf(selection),
          followers,
          restoredAt,
          restore.keptSince().toString());
      database.run(
          "delete from tallyhall.reread_items where followers not in (select followers from tallyhall.rereadings)");
      unstored = null;
    }
    database.run(NOTE, followers, jsonRows, restoredAt);
  }

  /** Ends that transaction, once it has moved the cursor. */
  void commit(FeedConnection database, String jsonRows, CountedRows counted) throws SQLException {
    boolean ends = endIfThrough(database, jsonRows, counted);
    database.commit();
    hasEnded = ends;
  }

  private boolean endIfThrough(FeedConnection database, String jsonRows, CountedRows counted)
      throws SQLException {
    database.excludeOtherFollowers();
    if (find(database, selection) == null) {
      // It has ended since this page began, and may have set aside a row that the page had skipped.
      database.insert(jsonRows);
    } else {
      List<String> span =
          database.ask(IF_ALL_ARE_THROUGH, followers, Integer.toString(selection.parts()));
      if (span.isEmpty()) {
        return false;
      }
      database.bePatientFor(LONGEST_END);
      String workspace = FeedConnection.workspaceOf(selection);
      database.inParts(
          CountedRows.MOST_ROWS,
          missing -> database.run(NOTE, followers, among(missing, counted), restoredAt),
          LIST_MISSING,
          span.get(0),
          span.get(1),
          workspace,
          followers,
          followers);
      database.run(SET_ASIDE, span.get(0), span.get(1), workspace, followers, span.get(1));
      database.run(REPLACE, followers);
      database.run("delete from tallyhall.rereadings where followers = ?", followers);
    }
    database.run("delete from tallyhall.reread_items where followers = ?", followers);
    return true;
  }

  /** If the cluster is away, the follower begins again as if the database had been. */
  private static String among(String missing, CountedRows counted) throws SQLException {
    try {
      return counted.among(missing);
    } catch (IOException e) {
      throw new SQLException("rolled back, since " + e.getMessage(), "40000", e);
    }
  }
}
