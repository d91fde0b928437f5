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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection of {@code tallyhall feed --into}, with the SQL that stores a page. */
final class FeedConnection {
  static final String COLUMNS =
      "id, type, workspace, key, decided_at, subject, member, labels, amounts";

  static final String ROWS_OF_A_PAGE =
      """
      select id, type, workspace, key, decided_at, subject, member, coalesce(labels, '{}'), amounts
      from json_to_recordset(?::json) as given (
        id text, type text, workspace text, key text, decided_at timestamptz,
        subject text, member text, labels jsonb, amounts jsonb)
      """;

  /** As PostgreSQL says of a transaction that must be tried again. */
  private static final String CONFLICT = "40001";

  private static final String INSERT =
      "insert into tallyhall.line_items %s on conflict (decided_at, id) do nothing"
          .formatted(ROWS_OF_A_PAGE);

  /**
   * Whatever the database's default is, a statement must see what ended while a lock was awaited.
   * The server ends the transaction of a follower whose machine is gone, since its locks would
   * block the next. It also gives up a statement before the follower does, since it would not
   * notice a hang-up while it waits for a lock. Each lasts for one transaction, as a pooler needs.
   */
  private static final String BEGIN =
      """
      set transaction isolation level read committed;
      set local idle_in_transaction_session_timeout = '15s';
      set local tcp_keepalives_idle = 10;
      set local tcp_keepalives_interval = 5;
      set local tcp_keepalives_count = 3;
      select set_config('statement_timeout', coalesce(least(nullif(LONGEST_MS, 0), nullif(
        extract(epoch from current_setting('statement_timeout')::interval) * 1000, 0)), 0)::int::text, true)
      """;

  private static final String READ_CURSOR =
      """
      insert into tallyhall.feed_cursors (workspace, part) values (?, ?)
      on conflict (workspace, part) do update set part = excluded.part returning coalesce(cursor, '')
      """;

  private static final String MOVE_CURSOR =
      """
      update tallyhall.feed_cursors set cursor = ?, complete_through = ?::timestamptz
      where workspace = ? and part = ? and cursor is not distinct from ?
      """;

  private final Connection connection;
  private final FeedSelection selection;
  private final int silenceMs;

  FeedConnection(DatabaseUrl url, FeedSelection selection) throws SQLException {
    this.selection = selection;
    connection = url.connect();
    connection.setAutoCommit(false);
    silenceMs = connection.getNetworkTimeout();
  }

  static String workspaceOf(FeedSelection selection) {
    return requireNonNullElse(selection.workspace(), "");
  }

  static String partOf(FeedSelection selection) {
    return selection.part() + "/" + selection.parts();
  }

  /** Begins a transaction, and returns the stored cursor. */
  @Nullable String setUp() throws SQLException, IOException {
    begin("");
    if (!ask("show server_encoding").equals(List.of("UTF8"))) {
      throw new SQLException("the database must have the encoding UTF8, as names and keys do");
    }
    // Parts may start together. Only the first run needs the right to create the tables.
    if (!hasTable("feed_cursors")) {
      excludeOtherFollowers();
      if (createUnlessThere("feed_cursors", "feed.sql")) {
        FeedRereading.createTables(this);
      }
    }
    String cursor = ask(READ_CURSOR, workspaceOf(selection), partOf(selection)).getFirst();
    return cursor.isEmpty() ? null : cursor;
  }

  boolean hasTable(String name) throws SQLException {
    String question = "select 1 from pg_tables where schemaname = 'tallyhall' and tablename = ?";
    return !ask(question, name).isEmpty();
  }

  /** Returns whether it ran the script. */
  boolean createUnlessThere(String table, String script) throws SQLException, IOException {
    if (hasTable(table)) {
      return false;
    }
    try (InputStream text = requireNonNull(getClass().getResourceAsStream(script))) {
      execute(new String(text.readAllBytes(), UTF_8));
    }
    return true;
  }

  /** Until this transaction ends. */
  void excludeOtherFollowers() throws SQLException {
    execute("select pg_advisory_xact_lock(hashtext('tallyhall feed'))");
  }

  /** Begins a transaction, for which {@link #moveCursorAfter} can wait under that number. */
  void begin(long page) throws SQLException {
    begin("; select pg_advisory_xact_lock(" + page + ")");
  }

  private void begin(String more) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, silenceMs);
    execute(BEGIN.replace("LONGEST_MS", Integer.toString(silenceMs / 4 * 3)) + more);
  }

  /** For the rest of this transaction. */
  void bePatientFor(Duration time) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, (int) time.toMillis());
    execute("set local statement_timeout = " + time.toMillis() / 4 * 3);
  }

  void insert(String jsonRows) throws SQLException {
    run(INSERT, jsonRows);
  }

  /**
   * Waits until that page's transaction has ended, and fails unless the cursor is then at {@code
   * from}. The wait is in the database, which can so break a deadlock with another follower.
   */
  void moveCursorAfter(long page, @Nullable String from, String to, String completeThrough)
      throws SQLException {
    execute("select pg_advisory_xact_lock(" + page + ")");
    try (PreparedStatement move =
        prepare(
            MOVE_CURSOR, to, completeThrough, workspaceOf(selection), partOf(selection), from)) {
      if (move.executeUpdate() != 1) {
        throw new SQLException(
            "its cursor in the database has changed; is another tallyhall feed running?", CONFLICT);
      }
    }
  }

  void commit() throws SQLException {
    connection.commit();
  }

  void run(String sql, String... values) throws SQLException {
    try (PreparedStatement statement = prepare(sql, values)) {
      statement.executeUpdate();
    }
  }

  /** The first row, which is empty if there is none. */
  List<String> ask(String sql, String... values) throws SQLException {
    try (PreparedStatement statement = prepare(sql, values);
        ResultSet rows = statement.executeQuery()) {
      List<String> row = new ArrayList<>();
      int columns = rows.next() ? rows.getMetaData().getColumnCount() : 0;
      while (row.size() < columns) {
        row.add(rows.getString(row.size() + 1));
      }
      return row;
    }
  }

  interface Part {
    void take(String jsonArray) throws SQLException;
  }

  /** For a query whose only column is JSON, and whose rows may not all fit in memory. */
  void inParts(int size, Part part, String sql, String... values) throws SQLException {
    try (PreparedStatement statement = prepare(sql, values)) {
      statement.setFetchSize(size);
      try (ResultSet rows = statement.executeQuery()) {
        List<String> texts = new ArrayList<>();
        for (boolean hasMore = rows.next(); hasMore; ) {
          texts.add(rows.getString(1));
          hasMore = rows.next();
          if (texts.size() == size || !hasMore) {
            part.take("[" + String.join(",", texts) + "]");
            texts.clear();
          }
        }
      }
    }
  }

  private PreparedStatement prepare(String sql, @Nullable String... values) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int i = 0; i < values.length; i++) {
      statement.setString(i + 1, values[i]);
    }
    return statement;
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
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
