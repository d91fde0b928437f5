package io.tallyhall.cli.remote;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tallyhall.api.FeedRestore;
import io.tallyhall.api.FeedSelection;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The tables of {@code tallyhall feed --into}. A page's rows and its cursor are one transaction.
 * One connection is too slow, so several insert pages at once, and commit them in their order.
 */
final class FeedDatabase implements FeedSink {
  /** The follower should begin again from the stored cursor, which a failover may have set back. */
  static final class Interrupted extends IOException {
    private static final long serialVersionUID = 1;

    /** Followers that overlap can meet in one, and the other then goes on. */
    final boolean isDeadlock;

    /** The database is there and has let the follower in, but somebody else holds a lock. */
    final boolean isTimeout;

    private Interrupted(String message, SQLException cause) {
      super(message, cause);
      isDeadlock = "40P01".equals(cause.getSQLState());
      isTimeout = List.of("55P03", "57014").contains(cause.getSQLState());
    }
  }

  /**
   * A lost connection, a standby or an idle transaction, a rollback, a lack of resources, a lock or
   * another state of a table, a shutdown or a timeout, and a failure of the server's system.
   */
  private static final String PASSING_STATES = "(08|25|40|53|55|57|58)...";

  /** See journal/feed-into-postgresql.md. */
  private static final int CONNECTIONS = 4;

  private final List<FeedConnection> connections = new ArrayList<>();
  private final Queue<Future<?>> underWay = new ArrayDeque<>();

  /** Pages are numbered from here, apart from those of other followers. */
  private final long firstPage = ThreadLocalRandom.current().nextLong(1L << 32, 1L << 62);

  private final FeedSelection selection;
  private final CountedRows counted;
  private long nextPage = firstPage;
  private long lonePage = firstPage;
  private @Nullable FeedRereading rereading;
  private ArrayNode appended = Api.JSON.createArrayNode();
  private @Nullable String cursor;

  FeedDatabase(DatabaseUrl url, FeedSelection selection, CountedRows counted) throws IOException {
    this.counted = counted;
    this.selection = selection;
    try {
      while (connections.size() < CONNECTIONS) {
        connections.add(new FeedConnection(url, selection));
      }
      FeedConnection first = connections.getFirst();
      cursor = first.setUp();
      rereading = FeedRereading.find(first, selection);
      first.commit();
    } catch (SQLException e) {
      close();
      throw failure(e);
    }
  }

  @Override
  public @Nullable String cursor() {
    return cursor;
  }

  /** The next page is the restored cluster's first. */
  void startOverAfter(FeedRestore restore) {
    rereading = new FeedRereading(selection, restore);
    lonePage = nextPage;
  }

  @Override
  public void append(JsonNode rows) throws IOException {
    awaitAllBut(CONNECTIONS);
    rows.forEach(appended::add);
  }

  @Override
  public boolean isFull() {
    return !appended.isEmpty();
  }

  @Override
  public void commit(String next, String completeThrough) throws IOException {
    commitSoon(next, completeThrough, () -> {});
    awaitAllBut(0);
  }

  @Override
  public void commitSoon(String next, String completeThrough, Runnable committed)
      throws IOException {
    // The first page goes alone, so that a run gets further than the last even if two share a row.
    awaitAllBut(nextPage <= lonePage + 1 ? 0 : CONNECTIONS - 1);
    long page = nextPage++;
    FeedConnection connection = connections.get((int) (page % CONNECTIONS));
    try {
      connection.begin(page);
    } catch (SQLException e) {
      throw failure(e);
    }
    ArrayNode rows = appended;
    String from = cursor;
    FeedRereading again = rereading == null || rereading.hasEnded() ? null : rereading;
    var storing =
        new FutureTask<>(
            () -> {
              try {
                String json = Api.JSON.writeValueAsString(rows);
                if (again != null) {
                  again.note(connection, json);
                }
                connection.insert(json);
                connection.moveCursorAfter(page - 1, from, next, completeThrough);
                if (again == null) {
                  connection.commit();
                } else {
                  again.commit(connection, json, counted);
                }
              } catch (SQLException | IOException | RuntimeException | Error e) {
                // The next page waits for this transaction's end.
                connection.abort();
                throw e;
              }
              committed.run();
              return page;
            });
    underWay.add(storing);
    Thread.ofPlatform().daemon().name("feed-page").start(storing);
    appended = Api.JSON.createArrayNode();
    cursor = next;
  }

  /** Also takes the pages that have ended. The oldest failure is the cause of any others. */
  private void awaitAllBut(int pages) throws IOException {
    while (underWay.size() > pages || (!underWay.isEmpty() && underWay.element().isDone())) {
      try {
        underWay.remove().get();
      } catch (InterruptedException e) {
        throw Api.interrupted(e);
      } catch (ExecutionException e) {
        throw e.getCause() instanceof SQLException cause ? failure(cause) : new IOException(e);
      }
    }
  }

  @Override
  public void close() {
    connections.forEach(FeedConnection::abort);
  }

  private static IOException failure(SQLException e) {
    String message = "PostgreSQL: " + e.getMessage();
    return requireNonNullElse(e.getSQLState(), "").matches(PASSING_STATES)
        ? new Interrupted(message, e)
        : new IOException(message, e);
  }
}
