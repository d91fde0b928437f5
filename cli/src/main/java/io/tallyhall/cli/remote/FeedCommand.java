package io.tallyhall.cli.remote;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.api.FeedRestore;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.server.net.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "feed",
    description = "Follows the line items into .jsonl files or PostgreSQL, each row exactly once.")
public final class FeedCommand extends RemoteCommand {
  private static final long POLL_MS = 500;

  @Option(
      names = "--to",
      paramLabel = "DIR",
      description = "Gets the files and the cursor. A later run goes on from there.")
  @Nullable Path folder;

  @Option(
      names = "--into",
      paramLabel = "URL",
      description =
          "Or a database, such as postgresql://me@localhost/books, which gets the schema tallyhall.")
  @Nullable String database;

  @Option(names = "--workspace", paramLabel = "NAME", description = "Only this workspace's rows.")
  @Nullable String workspace;

  @Option(names = "--part", paramLabel = "I/N", description = "Only one of N parts, such as 3/16.")
  String part = "1/1";

  @Option(
      names = "--every",
      paramLabel = "SECONDS",
      description = "How often to finish a file (${DEFAULT-VALUE}).")
  int everySeconds = 5;

  @Option(names = "--once", description = "Stop once it has caught up.")
  boolean once;

  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Serve its lag to Prometheus there, at /metrics.")
  @Nullable String metricsAddress;

  private final FeedMetrics metrics = new FeedMetrics();

  /** Until then a failure is more likely a mistake than an outage. */
  private boolean isRunning;

  @Override
  JsonNode ask(Api api) throws IOException {
    FeedSelection selection = FeedSelection.parse(workspace, part);
    if (everySeconds < 1 || everySeconds > 3_600) {
      throw new IllegalArgumentException("--every must be from 1 to 3600 seconds");
    }
    if ((database == null) == (folder == null)) {
      throw new IllegalArgumentException("give either --to DIR or --into URL");
    }
    try (var _ = metricsAddress == null ? null : metrics.serveAt(Address.parse(metricsAddress))) {
      if (database != null) {
        return followInto(api, DatabaseUrl.parse(database), selection);
      }
      try (FeedFolder files = new FeedFolder(requireNonNull(folder), selection)) {
        return follow(api, files);
      }
    }
  }

  /** A follower outlasts an outage of the database too. */
  private JsonNode followInto(Api api, DatabaseUrl url, FeedSelection selection)
      throws IOException {
    while (true) {
      try (FeedDatabase tables = new FeedDatabase(url, selection, new CountedRows(api))) {
        return follow(api, tables);
      } catch (FeedDatabase.Interrupted e) {
        if (once ? !e.isDeadlock : !(isRunning || e.isDeadlock || e.isTimeout)) {
          throw e;
        }
        pauseAfter(e);
      }
    }
  }

  private JsonNode follow(Api api, FeedSink sink) throws IOException {
    long uncommitted = 0;
    long dueNanos = System.nanoTime();
    Instant beganHere = Instant.now();
    Instant began = null;
    for (JsonNode page = readPatiently(api, sink, sink.cursor()); ; ) {
      isRunning = true;
      String cursor = page.path("next_cursor").asText();
      String through = page.path("complete_through").asText();
      boolean hasMore = page.path("has_more").asBoolean();
      if (began == null && page.hasNonNull("as_of")) {
        began = Instant.parse(page.get("as_of").asText());
      }
      // A node of 0.6.0 does not tell the cluster's time.
      boolean ends = once && Instant.parse(through).isAfter(began == null ? beganHere : began);
      sink.append(page.path("rows"));
      uncommitted += page.path("rows").size();
      if (ends) {
        sink.commit(cursor, through);
        return Api.body()
            .put("rows", metrics.rows() + uncommitted)
            .put("complete_through", through);
      } else if (System.nanoTime() - dueNanos >= 0 || sink.isFull()) {
        long rows = uncommitted;
        sink.commitSoon(cursor, through, () -> metrics.noteStored(rows, Instant.parse(through)));
        uncommitted = 0;
        dueNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(everySeconds);
      }
      if (!hasMore) {
        Api.pause(POLL_MS);
      }
      page = readPatiently(api, sink, cursor);
    }
  }

  /** A follower outlasts an outage of the cluster. */
  private JsonNode readPatiently(Api api, FeedSink sink, @Nullable String cursor)
      throws IOException {
    while (true) {
      try {
        return readPastARestore(api, sink, cursor);
      } catch (IOException e) {
        if (once
            || !isRunning
            || (e instanceof Api.Refusal refusal && !refusal.answer.has("retry_after_ms"))) {
          throw e;
        }
        pauseAfter(e);
      }
    }
  }

  /** The new reading begins at once, while the restored cluster still has what it says it has. */
  private JsonNode readPastARestore(Api api, FeedSink sink, @Nullable String cursor)
      throws IOException {
    try {
      return read(api, cursor);
    } catch (Api.Refusal refusal) {
      FeedRestore restore = FeedRestore.from(refusal.answer.path("message").asText());
      if (restore == null || !(sink instanceof FeedDatabase tables)) {
        throw refusal;
      }
      JsonNode first = read(api, null);
      err().println("The cluster has been restored, so the feed is read again");
      tables.startOverAfter(restore);
      return first;
    }
  }

  private void pauseAfter(IOException failure) throws IOException {
    Api.pause(POLL_MS);
    err().println("Trying again: " + failure.getMessage());
  }

  private JsonNode read(Api api, @Nullable String cursor) throws IOException {
    JsonNode page =
        api.get(
            "/v1/feed?page_size="
                + ReadFeed.MAX_ROWS
                + "&part="
                + part
                + (workspace == null ? "" : "&workspace=" + Api.encode(workspace))
                + (cursor == null ? "" : "&cursor=" + Api.encode(cursor)),
            database == null ? Api.JSON::readTree : UnparsedRows::parse);
    if (!page.path("rows").isArray() || !page.path("next_cursor").isTextual()) {
      throw new IOException("the answer has no rows; is --url a Tallyhall node?");
    }
    return page;
  }

  @Override
  void show(JsonNode answer, PrintWriter out) {
    out.printf(
        "wrote %s rows; complete through %s%n",
        TextTable.grouped(answer.path("rows").asLong()), answer.path("complete_through").asText());
  }
}
