package io.tallyhall.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.FeedSelection;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** One connection of {@code tallyhall feed --into}, with all the SQL that it sends. */
final class FeedConnection {
  /** As PostgreSQL says of a transaction that must be tried again. */
  private static final String CONFLICT = "40001";

  private static final String INSERT =
      """
      insert into tallyhall.line_items
      select id, type, workspace, key, decided_at, subject, member, coalesce(labels, '{}'), amounts
      from json_to_recordset(?::json) as given (
        id text, type text, workspace text, key text, decided_at timestamptz,
        subject text, member text, labels jsonb, amounts jsonb)
      on conflict (decided_at, id) do nothing
      """;

  private static final String READ_CURSOR =
      """
      insert into tallyhall.feed_cursors (workspace, part) values (?, ?)
      on conflict (workspace, part) do update set part = excluded.part returning cursor
      """;

  private static final String MOVE_CURSOR =
      """
      update tallyhall.feed_cursors set cursor = ?, complete_through = ?::timestamptz
      where workspace = ? and part = ? and cursor is not distinct from ?
      """;

  private final Connection connection;
  private final String workspace;
  private final String part;

  FeedConnection(DatabaseUrl url, FeedSelection selection) throws SQLException {
    workspace = requireNonNullElse(selection.workspace(), "");
    part = selection.part() + "/" + selection.parts();
    connection = url.connect();
    connection.setAutoCommit(false);
  }

  /** Returns the stored cursor. Only the first run needs the right to create the tables. */
  @Nullable String setUp() throws SQLException, IOException {
    try (Statement sql = connection.createStatement();
        PreparedStatement read = connection.prepareStatement(READ_CURSOR);
        InputStream schema = requireNonNull(getClass().getResourceAsStream("feed.sql"))) {
      // Parts may start together.
      begin("hashtext('tallyhall feed')");
      if (!isTrue(sql, "select current_setting('server_encoding') = 'UTF8'")) {
        throw new SQLException("the database must have the encoding UTF8, as names and keys do");
      } else if (!isTrue(
          sql,
          "select exists (select from pg_tables where (schemaname, tablename) = ('tallyhall', 'feed_cursors'))")) {
        sql.execute(new String(schema.readAllBytes(), UTF_8));
      }
      read.setString(1, workspace);
      read.setString(2, part);
      try (ResultSet row = read.executeQuery()) {
        String cursor = row.next() ? row.getString(1) : null;
        connection.commit();
        return cursor;
      }
    }
  }

  private static boolean isTrue(Statement sql, String question) throws SQLException {
    try (ResultSet answer = sql.executeQuery(question)) {
      return answer.next() && answer.getBoolean(1);
    }
  }

  /** Begins a transaction, for which {@link #commitAfter} can wait under that number. */
  void begin(long page) throws SQLException {
    begin(Long.toString(page));
  }

  /**
   * Whatever the database's default is, a statement must see what ended while a lock was awaited.
   */
  private void begin(String lock) throws SQLException {
    try (Statement sql = connection.createStatement()) {
      sql.execute(
          "set transaction isolation level read committed; select pg_advisory_xact_lock(%s)"
              .formatted(lock));
    }
  }

  void insert(String jsonRows) throws SQLException {
    try (PreparedStatement insert = connection.prepareStatement(INSERT)) {
      insert.setString(1, jsonRows);
      insert.executeUpdate();
    }
  }

  /**
   * Waits until that page's transaction has ended, and commits only if the cursor is then at {@code
   * from}. The wait is in the database, which can so break a deadlock with another follower.
   */
  void commitAfter(long page, @Nullable String from, String to, String completeThrough)
      throws SQLException {
    try (Statement sql = connection.createStatement();
        PreparedStatement move = connection.prepareStatement(MOVE_CURSOR)) {
      sql.execute("select pg_advisory_xact_lock(" + page + ")");
      move.setString(1, to);
      move.setString(2, completeThrough);
      move.setString(3, workspace);
      move.setString(4, part);
      move.setString(5, from);
      if (move.executeUpdate() != 1) {
        throw new SQLException(
            "its cursor in the database has changed; is another tallyhall feed running?", CONFLICT);
      }
      connection.commit();
    }
  }

  /** From any thread. It rolls back what is not committed. */
  void abort() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
