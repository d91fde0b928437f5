package io.tallyhall.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One pass over ranges that answer in any order. A workspace has 500 of them to itself. */
class FeedPagerTest {
  private static final FeedSelection ALL = FeedSelection.ALL;
  private static final long SPAN_END_MS = 50;
  private static final long HOT = 1L << 62;

  private final Random random = new Random(1);
  private final NavigableSet<Position> ends = new TreeSet<>(List.of(Position.MAX));
  private final NavigableSet<Position> stored = new TreeSet<>();
  private final List<String> given = new ArrayList<>();
  private Position lateRange = Position.MIN;
  private double busyShare;
  private int roundTrips;

  FeedPagerTest() {
    random.longs(12_000).forEach(at -> ends.add(new Position(at, -1, -1)));
    random.longs(500).forEach(at -> ends.add(new Position(HOT, at, -1)));
  }

  @Test
  void aPassOverManyRangesWithFewRowsTakesFewRoundTrips() {
    random.longs(300).forEach(at -> stored.add(new Position(at, 1, 1)));

    assertThat(pass(ReadFeed.DEFAULT_ROWS).completeThroughMs()).isEqualTo(SPAN_END_MS);

    assertThat(roundTrips).isLessThan(ends.size() / 8);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 300, ReadFeed.MAX_ROWS})
  void everyRowComesOnceThoughPagesFillUpAndRangesRefuse(int max) {
    random.longs(2_000).forEach(at -> stored.add(new Position(at, 1, 1)));
    random.longs(2_000).forEach(at -> stored.add(new Position(HOT, at, 1)));
    busyShare = 0.01;

    assertThat(pass(max).completeThroughMs()).isEqualTo(SPAN_END_MS);
  }

  @Test
  void oneRangesLateRowHoldsBackCompleteThrough() {
    lateRange = ends.ceiling(new Position(Long.MAX_VALUE, 0, 0));

    assertThat(pass(ReadFeed.DEFAULT_ROWS).completeThroughMs()).isZero();
  }

  private FeedPage pass(int max) {
    String cursor = new FeedCursor(1, 0, 0, SPAN_END_MS, Position.MIN, 0, false).toText(ALL);
    while (true) {
      if (fill(ReadFeed.of(ALL, cursor, max)) instanceof FeedPage page) {
        assertThat(page.rows()).hasSizeLessThanOrEqualTo(max);
        page.rows().forEach(row -> given.add(row.id()));
        cursor = page.nextCursor();
        if (!page.hasMore()) {
          assertThat(given).isEqualTo(stored.stream().map(Position::toString).toList());
          return page;
        }
      }
    }
  }

  private Answer fill(ReadFeed request) {
    List<Runnable> sent = new ArrayList<>();
    List<Answer> pages = new ArrayList<>();
    int began = roundTrips;
    FeedPager.fill(
        request,
        (read, answered) -> sent.add(() -> answered.accept(answer(read))),
        () -> roundTrips - began < 300,
        pages::add);
    while (!sent.isEmpty()) {
      roundTrips++;
      List<Runnable> arriving = new ArrayList<>(sent);
      sent.clear();
      Collections.shuffle(arriving, random);
      arriving.forEach(Runnable::run);
    }
    assertThat(pages).hasSize(1);
    return pages.get(0);
  }

  private Answer answer(ReadFeed read) {
    if (random.nextDouble() < busyShare) {
      return new Answer.Retry(Status.BUSY, "busy", 0, null);
    }
    Position end = ends.ceiling(read.position());
    Position last = Collections.min(List.of(end, read.last()));
    List<Position> found =
        stored.subSet(read.position(), true, last, true).stream().limit(read.max()).toList();
    FeedCursor next =
        read.cursor()
            .meetingALateRow(end.equals(lateRange) ? SPAN_END_MS : 0)
            .after(found.size() == read.max() ? found.get(found.size() - 1) : last, ALL.bounds());
    return new FeedPage(
        found.stream().map(FeedPagerTest::row).toList(),
        next.toText(ALL),
        next.completeThroughMs(),
        !next.isBetweenPasses());
  }

  private static FeedRow row(Position at) {
    return new FeedRow(
        at.toString(),
        FeedRow.Type.BILLED,
        "w",
        "k",
        Amounts.of("tokens", 1),
        1,
        null,
        null,
        Labels.NONE);
  }
}
