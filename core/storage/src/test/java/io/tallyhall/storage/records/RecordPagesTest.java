package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.RecordPages;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class RecordPagesTest {
  private static final int WANTED = 21;

  @Test
  void pagesGiveEachRecordOnceWhileTablesAreFiledAndMerged() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      TestStore test = new TestStore(seed);
      long fromMs = test.now() - 2 * Row.WINDOW_MS;
      long throughMs = test.now() - 1_000;
      Set<String> expected = new TreeSet<>();
      for (int i = 0; i < 500; i++) {
        Position position = test.anyPosition();
        long endedAtMs = test.now() - test.random.nextLong(3 * Row.WINDOW_MS);
        byte[] payload = {(byte) (i % 3 == 0 ? 0 : WANTED), 1};
        test.store.put(position, endedAtMs, payload, payload.length);
        if (payload[0] == WANTED && endedAtMs >= fromMs && endedAtMs <= throughMs) {
          expected.add(position + " " + endedAtMs);
        }
        if (i == 400) {
          test.importAll(Bounds.ALL, test.export(Bounds.ALL));
        }
      }

      List<String> given = new ArrayList<>();
      Position next = Position.MIN;
      do {
        int max = 1 + test.random.nextInt(30);
        List<RecordPages.Page> pages = new ArrayList<>();
        var query =
            new RecordPages.Query(new Bounds(next, Position.MAX), fromMs, throughMs, WANTED, max);
        test.store.pages().read(query, pages::add, () -> {});
        churn(test);
        test.machine.workers().runAll();
        assertThat(pages.getFirst().records()).hasSizeLessThanOrEqualTo(max);
        pages.getFirst().records().forEach(it -> given.add(it.position() + " " + it.endedAtMs()));
        next = pages.getFirst().last().next();
      } while (!next.equals(Position.MIN));

      assertThat(given).containsExactlyElementsOf(expected);
    }
  }

  @Test
  void aPageWaitsForNoLaneThatRestsOnABusyNode() throws IOException {
    TestStore test = new TestStore(0);
    test.store.put(test.anyPosition(), test.now(), new byte[] {WANTED}, 1);
    List<RecordPages.Page> pages = new ArrayList<>();

    test.store
        .pages()
        .read(new RecordPages.Query(Bounds.ALL, 0, test.now(), WANTED, 10), pages::add, () -> {});
    test.machine.workers().runOne(Workers.Lane.FEED);

    assertThat(pages).flatMap(RecordPages.Page::records).hasSize(1);
  }

  /** Enough for the tables that a waiting page will read to be filed, and offered for reuse. */
  private static void churn(TestStore test) {
    for (int i = 0; i < 500; i++) {
      test.store.put(test.anyPosition(), test.now(), new byte[] {WANTED}, 1);
      for (Workers.Lane lane : List.of(Workers.Lane.FLUSH, Workers.Lane.READ, Workers.Lane.MERGE)) {
        test.machine.workers().runOne(lane);
      }
    }
  }
}
