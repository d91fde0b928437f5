package io.tallyhall.audit;

import static io.tallyhall.audit.history.AuditSettings.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Promise;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A limit by the minute is put at 12:00:30, and read at 12:05. */
class NewLimitAuditTest {
  private static final long NOON = Instant.parse("2027-01-15T12:00:00Z").toEpochMilli();
  private static final long MINUTE = 60_000;

  @Test
  void anEarlierPeriodMustHaveNoRow() {
    assertThat(brokenByReading(NOON - MINUTE, false)).isEmpty();
    assertThat(brokenByReading(NOON - MINUTE, true)).containsExactly(Promise.P9);
  }

  @Test
  void itsFirstPeriodMustHaveOne() {
    assertThat(brokenByReading(NOON, true)).isEmpty();
    assertThat(brokenByReading(NOON, false)).containsExactly(Promise.P2);
  }

  private static Set<Promise> brokenByReading(long startMs, boolean hasRow) {
    var history = new ScriptedClient(new AuditSettings(true, 100 * MILLI, MILLI, 0, 1_000 * MILLI));
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MINUTE);
    long putAt = (NOON + 30_000) * MILLI;
    history
        .sent(new Request.PutLimit("w", "tokens", spec, 100, null, 1), putAt)
        .answered(new Answer.Limit("tokens", spec, 100, 1), putAt + MILLI);
    var row =
        new LimitUsage(
            "tokens", "tokens", 100, 0, 0, 100, startMs, startMs + MINUTE, true, false, 0);
    long readAt = (NOON + 5 * MINUTE) * MILLI;
    history
        .sent(new Request.ReadUsage("w", startMs), readAt)
        .answered(new Answer.Usage(hasRow ? List.of(row) : List.of()), readAt + MILLI);
    return history.finish().counts.keySet();
  }
}
