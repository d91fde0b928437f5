package io.tallyhall.ledger.limits;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.command.Command;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PausesTest {
  private static final Position HOME = Position.home("w");

  private final Ledger ledger = new Ledger(Bounds.ALL, (_, _, _, _) -> {});

  @Test
  void aReplacedLimitIsPausedUntilItIsPutAgain() {
    ledger.apply(new Command.Upgrade());
    put(10, PeriodKind.DAY);
    put(20, PeriodKind.MONTH);
    put(30, PeriodKind.DAY);
    assertThat(liveAt(9, 10, 19, 20, 29, 30)).containsExactly(10, 19, 30);
  }

  @Test
  void nothingIsStoredBeforeTheUpgradeAndAnUntimedDeletionCountsFromTheFirstPut() {
    put(10, PeriodKind.DAY);
    delete(20);
    assertThat(limit().pauses()).isEqualTo(Pauses.NONE);
    ledger.apply(new Command.Upgrade());
    put(30, PeriodKind.DAY);
    assertThat(liveAt(15, 25, 35)).containsExactly(35);
  }

  @Test
  void theOldestPausesAreJoinedAndSurviveEncoding() {
    ledger.apply(new Command.Upgrade());
    put(10, PeriodKind.DAY);
    for (int i = 1; i <= Pauses.MAX_SPANS + 1; i++) {
      delete(20L * i);
      put(20L * i + 10, PeriodKind.DAY);
    }
    assertThat(limit().pauses().spans()).hasSize(Pauses.MAX_SPANS);
    assertThat(liveAt(15, 25, 35, 45, 55, 65, 75)).containsExactly(15, 55, 75);
    ByteWriter out = new ByteWriter();
    limit().write(out);
    assertThat(Limit.read(new ByteReader(out.toArray()))).isEqualTo(limit());
  }

  private void put(long atMs, PeriodKind kind) {
    ledger.state().advanceTo(atMs);
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", kind), 100, null, 0, true, "");
    ledger.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
  }

  private void delete(long atMs) {
    ledger.state().advanceTo(atMs);
    ledger.apply(new Command.Change(HOME, new Request.DeleteLimit("w", "t", null, 0)));
  }

  private long[] liveAt(long... instants) {
    return LongStream.of(instants).filter(limit()::wasLiveAt).toArray();
  }

  private Limit limit() {
    return requireNonNull(ledger.state().accounts().find(HOME, "w")).limitSet().limit(0);
  }
}
