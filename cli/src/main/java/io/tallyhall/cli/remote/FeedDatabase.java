package io.tallyhall.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tallyhall.api.FeedSelection;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/**
 * The tables of {@code tallyhall feed --into}. A page's rows and its cursor are one transaction.
 */
final class FeedDatabase implements FeedSink {
  /** The follower should begin again from the stored cursor, which a failover may have set back. */
  static final class Interrupted extends IOException {
    private static final long serialVersionUID = 1;

    private Interrupted(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  /** A lost connection, a rollback, a lack of resources, a shutdown, or a standby. */
  private static final String PASSING_STATES = "(08|40|53|57)...|25006";

  private static final String INSERT =
      """
      insert into tallyhall.line_items
      select id, type, workspace, key, decided_at, subject, member, coalesce(labels, '{}'), amounts
      from json_to_recordset(?::json) as given (
        id text, type text, workspace text, key text, decided_at timestamptz,
        subject text, member text, labels jsonb, amounts jsonb)
      on conflict (id) do nothing
      """;

  private static final String MOVE_CURSOR =
      """
      update tallyhall.feed_cursors set cursor = ?, complete_through = ?::timestamptz
      where workspace = ? and part = ? and cursor is not distinct from ?
      """;

  private final Connection connection;
  private final String workspace;
  private final String part;
  private final ArrayNode appended = Api.JSON.createArrayNode();
  private @Nullable String cursor;

  FeedDatabase(DatabaseUrl url, FeedSelection selection) throws IOException {
    workspace = requireNonNullElse(selection.workspace(), "");
    part = selection.part() + "/" + selection.parts();
    try {
      connection = url.connect();
    } catch (SQLException e) {
      throw failure(e);
    }
    try {
      connection.setAutoCommit(false);
      createTables();
      readCursor();
      connection.commit();
    } catch (SQLException e) {
      close();
      throw failure(e);
    }
  }

  /** Only the first run needs the right to create them. */
  private void createTables() throws SQLException, IOException {
    try (Statement sql = connection.createStatement();
        InputStream schema = requireNonNull(FeedDatabase.class.getResourceAsStream("feed.sql"))) {
      // Parts may start together.
      sql.execute("select pg_advisory_xact_lock(hashtext('tallyhall feed'))");
      if (!isTrue(sql, "select current_setting('server_encoding') = 'UTF8'")) {
        throw new SQLException("the database must have the encoding UTF8, as names and keys do");
      } else if (!isTrue(
          sql,
          "select exists (select from pg_tables where (schemaname, tablename) = ('tallyhall', 'feed_cursors'))")) {
        sql.execute(new String(schema.readAllBytes(), UTF_8));
      }
    }
  }

  private static boolean isTrue(Statement sql, String question) throws SQLException {
    try (ResultSet answer = sql.executeQuery(question)) {
      return answer.next() && answer.getBoolean(1);
    }
  }

  private void readCursor() throws SQLException {
    try (PreparedStatement read =
        connection.prepareStatement(
            """
            insert into tallyhall.feed_cursors (workspace, part) values (?, ?)
            on conflict (workspace, part) do update set part = excluded.part returning cursor
            """)) {
      read.setString(1, workspace);
      read.setString(2, part);
      try (ResultSet row = read.executeQuery()) {
        cursor = row.next() ? row.getString(1) : null;
      }
    }
  }

  @Override
  public @Nullable String cursor() {
    return cursor;
  }

  @Override
  public void append(JsonNode rows) {
    rows.forEach(appended::add);
  }

  @Override
  public boolean isFull() {
    return !appended.isEmpty();
  }

  @Override
  public void commit(String next, String completeThrough) throws IOException {
    try (PreparedStatement move = connection.prepareStatement(MOVE_CURSOR);
        PreparedStatement insert = connection.prepareStatement(INSERT)) {
      move.setString(1, next);
      move.setString(2, completeThrough);
      move.setString(3, workspace);
      move.setString(4, part);
      move.setString(5, cursor);
      if (move.executeUpdate() != 1) {
        throw new Interrupted(
            "its cursor in the database has changed; is another tallyhall feed running?", null);
      }
      insert.setString(1, Api.JSON.writeValueAsString(appended));
      insert.executeUpdate();
      connection.commit();
    } catch (SQLException e) {
      throw failure(e);
    }
    cursor = next;
    appended.removeAll();
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  private static IOException failure(SQLException e) {
    String message = "PostgreSQL: " + e.getMessage();
    return requireNonNullElse(e.getSQLState(), "").matches(PASSING_STATES)
        ? new Interrupted(message, e)
        : new IOException(message, e);
  }
}
