package io.tallyhall.simulation.load;

import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.FeedPager;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.Status;
import io.tallyhall.simulation.history.LineItemCheck.Overtaken;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows one selection of the feed, and refuses a row that comes twice or is not its own. */
public final class FeedReader {
  /** No cursor may be too old sooner. */
  private static final long RETENTION_MS = 24 * 3_600_000;

  private final World world;
  private final Callers callers;
  private final SeededRandom random;
  private final FeedSelection selection;
  private final Map<String, FeedRow> rows = new LinkedHashMap<>();

  /** Since it last began without a cursor. */
  private final Set<String> given = new HashSet<>();

  private final List<Overtaken> overtaken = new ArrayList<>();

  private @Nullable String cursor;
  private long completeThroughMs;
  private long wantedThroughMs;
  private boolean reading;

  FeedReader(World world, Callers callers, FeedSelection selection) {
    this.world = world;
    this.callers = callers;
    this.selection = selection;
    random = world.newRandom();
  }

  public Collection<FeedRow> rows() {
    return rows.values();
  }

  List<Overtaken> overtaken() {
    return overtaken;
  }

  /** Reads one page, unless it is reading already. */
  void readAPage() {
    if (!reading) {
      reading = true;
      int max =
          completeThroughMs < wantedThroughMs ? ReadFeed.MAX_ROWS : random.pickInt(1, 3, 20, 1_000);
      long endNanos = world.nanos() + FeedPager.PAGE_NANOS;
      FeedPager.fill(
          ReadFeed.of(selection, cursor, max),
          callers::askUntilDecided,
          () -> world.nanos() < endNanos && (max == ReadFeed.MAX_ROWS || random.chance(0.9)),
          this::take);
    }
  }

  /** Keeps the callers busy until it has every row that was made by then. */
  void readThrough(long epochMs) {
    wantedThroughMs = epochMs;
    readAPage();
  }

  private void take(Answer answer) {
    reading = false;
    if (answer instanceof FeedPage page) {
      require(page.completeThroughMs() >= completeThroughMs, "complete_through fell");
      page.rows().forEach(this::take);
      world.reached(page.nextCursor().equals(cursor) ? "feed waits for a range" : "feed page");
      cursor = page.nextCursor();
      completeThroughMs = page.completeThroughMs();
    } else {
      require(
          answer.status() == Status.TOO_OLD
              && world.epochMillis() - completeThroughMs > RETENTION_MS,
          "it was answered " + answer);
      cursor = null;
      completeThroughMs = 0;
      given.clear();
    }
    boolean hasMore = !(answer instanceof FeedPage page) || page.hasMore();
    boolean isBehind = completeThroughMs < wantedThroughMs;
    if (hasMore && (isBehind || random.chance(0.3))) {
      readAPage();
    } else if (isBehind) {
      callers.afterAPause(ReadFeed.of(selection, cursor, 1), this::readAPage);
    }
  }

  private void take(FeedRow row) {
    world.reached("feed row " + row.type());
    if (row.decidedAtMs() < completeThroughMs) {
      overtaken.add(new Overtaken(row, completeThroughMs));
    }
    require(given.add(row.id()), "this row came twice: " + row);
    require(
        row.equals(rows.computeIfAbsent(row.id(), _ -> row)), "another row had this id: " + row);
    require(
        selection.workspace() == null || row.workspace().equals(selection.workspace()),
        "it got " + row);
  }

  private void require(boolean condition, String complaint) {
    if (!condition) {
      throw new Violation("feed", selection + ": " + complaint);
    }
  }
}
