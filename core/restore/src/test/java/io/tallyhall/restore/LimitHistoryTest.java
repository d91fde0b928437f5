package io.tallyhall.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class LimitHistoryTest {
  private static final long DAY_MS = 86_400_000;

  private final LimitHistory beforeTheBackup = new LimitHistory(LimitSet.EMPTY);

  @Test
  void workInTheMillisecondOfADeleteMetTheDeletedLimitAndNotALaterOne() {
    beforeTheBackup.change(put("old"), 1_000);
    beforeTheBackup.change(delete("old"), 2_000);
    LimitHistory restored = new LimitHistory(beforeTheBackup.latest());
    restored.change(put("new"), 3_000);

    assertThat(metAt(restored, 2_000)).containsExactly("old");
  }

  @Test
  void misdatedWorkMetTheNearestLimitThatTheBackupHasAsDeleted() {
    beforeTheBackup.change(put("first"), DAY_MS);
    beforeTheBackup.change(delete("first"), DAY_MS + 10_000);
    beforeTheBackup.change(put("second"), DAY_MS + 20_000);
    beforeTheBackup.change(delete("second"), DAY_MS + 20_000);
    LimitHistory restored = new LimitHistory(beforeTheBackup.latest());

    assertThat(metAt(restored, DAY_MS - 500)).containsExactly("first");
    assertThat(metAt(restored, DAY_MS + 10_500)).containsExactly("first");
    assertThat(metAt(restored, DAY_MS + 20_000)).containsExactly("second");
    assertThat(metAt(restored, 2 * DAY_MS)).isEmpty();
  }

  private static List<String> metAt(LimitHistory history, long timeMs) {
    return history.metAt(timeMs, _ -> true).stream().map(Limit::name).toList();
  }

  private static Request put(String name) {
    var spec = new LimitSpec("tokens", PeriodKind.DAY, "UTC", null);
    return new Request.PutLimit("w", name, spec, 10, null, 1, false, "");
  }

  private static Request delete(String name) {
    return new Request.DeleteLimit("w", name, null, 2, "");
  }
}
