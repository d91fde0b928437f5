package io.tallyhall.api;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page of the feed from as many ranges as it takes. It reads a few in turn, to learn how
 * wide they are. While rows are few, it then reads more and more stretches of that width at once. A
 * page has no gap, so what follows an unfinished stretch is left for later.
 *
 * <p>Answers must come one at a time.
 */
public final class FeedPager {
  /** A page that has taken this long should end. */
  public static final long PAGE_NANOS = 1_000_000_000;

  private static final int RANGES_IN_A_STRETCH = 4;
  private static final int MOST_RANGES_IN_A_STRETCH = 32;
  private static final int MOST_STRETCHES = 64;

  /** A row with more amounts counts as several, which bounds a page's bytes. */
  private static final int AMOUNTS_PER_ROW = 4;

  private final BiConsumer<ReadFeed, Consumer<Answer>> ask;
  private final BooleanSupplier hasTime;
  private final Consumer<Answer> done;
  private final FeedSelection selection;
  private final List<FeedRow> rows = new ArrayList<>();
  private @Nullable FeedCursor cursor;
  private int room;

  private FeedPager(
      ReadFeed request,
      BiConsumer<ReadFeed, Consumer<Answer>> ask,
      BooleanSupplier hasTime,
      Consumer<Answer> done) {
    this.ask = ask;
    this.hasTime = hasTime;
    this.done = done;
    selection = request.selection();
    cursor = request.cursor();
    room = request.max();
  }

  /** Ends with a {@link FeedPage}, or with a refusal that came before any row. */
  public static void fill(
      ReadFeed request,
      BiConsumer<ReadFeed, Consumer<Answer>> ask,
      BooleanSupplier hasTime,
      Consumer<Answer> done) {
    new FeedPager(request, ask, hasTime, done).readInTurn();
  }

  private void readInTurn() {
    Position from = cursor == null ? selection.bounds().first() : cursor.next();
    Stretch stretch = new Stretch(cursor, null, room, RANGES_IN_A_STRETCH);
    stretch.read(
        () -> {
          take(stretch);
          if (stretch.refusal != null && rows.isEmpty()) {
            done.accept(stretch.refusal);
          } else if (stretch.mustStop()) {
            end(stretch.hasMore);
          } else {
            BigInteger width = number(requireNonNull(cursor).next()).subtract(number(from));
            readAtOnce(2, width, stretch.used);
          }
        });
  }

  /** The last range is read in turn, since ending the pass needs what all the others have said. */
  private void readAtOnce(int count, BigInteger width, int usedLastTime) {
    FeedCursor from = requireNonNull(cursor);
    List<Stretch> stretches = new ArrayList<>();
    boolean isSparse =
        !from.isBetweenPasses() && width.signum() > 0 && room >= count + 4 * usedLastTime;
    BigInteger end = number(selection.bounds().last());
    for (BigInteger at = number(from.next());
        isSparse && stretches.size() < count && at.add(width).compareTo(end) <= 0;
        at = at.add(width)) {
      Position through = position(at.add(width)).previous();
      stretches.add(
          new Stretch(from.at(position(at)), through, room / count, MOST_RANGES_IN_A_STRETCH));
    }
    if (stretches.isEmpty()) {
      readInTurn();
    }
    List<Stretch> unfinished = new ArrayList<>(stretches);
    for (Stretch stretch : stretches) {
      stretch.read(
          () -> {
            if (unfinished.remove(stretch) && unfinished.isEmpty()) {
              join(stretches, width);
            }
          });
    }
  }

  private void join(List<Stretch> stretches, BigInteger width) {
    int roomBefore = room;
    int reads = 0;
    boolean isWhole = true;
    for (int at = 0; isWhole && at < stretches.size(); at++) {
      take(stretches.get(at));
      reads += stretches.get(at).reads;
      isWhole = stretches.get(at).isFinished();
    }
    if (room <= 0 || !hasTime.getAsBoolean()) {
      end(true);
    } else if (isWhole && reads > 2 * stretches.size()) {
      readAtOnce(Math.min(2 * stretches.size(), MOST_STRETCHES), width, roomBefore - room);
    } else {
      readInTurn();
    }
  }

  private void take(Stretch stretch) {
    rows.addAll(stretch.found);
    room -= stretch.used;
    FeedCursor reached = stretch.reached;
    boolean missedARow = stretch.through != null && requireNonNull(cursor).missesARow();
    cursor = missedARow && reached != null ? reached.meetingALateRow(reached.beforeMs()) : reached;
  }

  private void end(boolean hasMore) {
    FeedCursor next = requireNonNull(cursor);
    done.accept(new FeedPage(rows, next.toText(selection), next.completeThroughMs(), hasMore));
  }

  private static BigInteger number(Position position) {
    return new BigInteger(position.toString(), 16);
  }

  private static Position position(BigInteger number) {
    return new Position(
        number.shiftRight(2 * Long.SIZE).longValue(),
        number.shiftRight(Long.SIZE).longValue(),
        number.longValue());
  }

  /** Some neighbouring ranges, read in turn. */
  private final class Stretch {
    final @Nullable Position through;
    final int mostRows;
    final int mostReads;
    final List<FeedRow> found = new ArrayList<>();
    @Nullable FeedCursor reached;
    @Nullable Answer refusal;
    boolean hasMore = true;
    int used;
    int reads;

    Stretch(@Nullable FeedCursor from, @Nullable Position through, int mostRows, int mostReads) {
      this.reached = from;
      this.through = through;
      this.mostRows = mostRows;
      this.mostReads = mostReads;
    }

    void read(Runnable ended) {
      ask.accept(
          new ReadFeed(selection, reached, mostRows - used, through),
          answer -> {
            note(answer);
            if (++reads == mostReads || isFinished() || mustStop()) {
              ended.run();
            } else {
              read(ended);
            }
          });
    }

    boolean isFinished() {
      return through != null && requireNonNull(reached).next().compareTo(through) > 0;
    }

    boolean mustStop() {
      return refusal != null || !hasMore || used >= mostRows || !hasTime.getAsBoolean();
    }

    private void note(Answer answer) {
      if (answer instanceof FeedPage page) {
        found.addAll(page.rows());
        int amounts = page.rows().stream().mapToInt(row -> row.amounts().size()).sum();
        used += Math.max(page.rows().size(), amounts / AMOUNTS_PER_ROW);
        reached = FeedCursor.parse(page.nextCursor(), selection);
        hasMore = page.hasMore();
      } else {
        refusal = answer;
      }
    }
  }
}
