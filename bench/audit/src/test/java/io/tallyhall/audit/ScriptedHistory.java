package io.tallyhall.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.history.Promise;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A workspace with a limit of 100 a minute, whose calls and answers a test writes out. */
abstract class ScriptedHistory {
  static final long MS = 1_000_000;
  static final long NOON = Instant.parse("2027-01-15T12:00:00Z").toEpochMilli();
  static final long MINUTE = 60_000;
  static final LimitSpec SPEC = LimitSpec.of("tokens", PeriodKind.MINUTE);
  static final Answer ALLOWED = new Answer.Allowed(NOON, null, false);
  static final Answer REPLAYED = new Answer.Allowed(NOON, null, true);
  static final Answer HELD = held(HoldState.OPEN, false);
  static final Answer DENIED = new Answer.Denied(NOON, "tokens", NOON + MINUTE, false);
  static final Answer MOVING = new Answer.Retry(Status.MOVING, "", 1, null);
  static final Answer VOIDED = new Answer.Closed(Status.VOIDED, false);
  static final Answer RELEASED = new Answer.Closed(Status.RELEASED, false);
  static final Request READ = new Request.ReadUsage("w", null);

  final ScriptedClient history =
      new ScriptedClient(new AuditSettings(true, 100 * MS, 1, 0, AuditSettings.NEVER));
  long now;

  @BeforeEach
  void putALimitOf100() {
    resize(100);
  }

  Findings broken(Promise... promises) {
    Findings findings = history.finish();
    assertThat(findings.counts.keySet()).as("%s", findings.examples).containsExactly(promises);
    return findings;
  }

  void call(Request request, Answer answer) {
    history.sent(request, now + MS).answered(answer, now + 2 * MS);
    now += 3 * MS;
  }

  void resize(long size) {
    call(
        new Request.PutLimit("w", "tokens", SPEC, size, null, size),
        new Answer.Limit("tokens", SPEC, size, 1));
  }

  static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }

  static Decide charge(String key, long amount) {
    return Decide.charge("w", key, tokens(amount));
  }

  static Decide reserve(String key, long amount) {
    return Decide.reserve("w", key, tokens(amount), 1_000);
  }

  static Answer held(HoldState state, boolean replayed) {
    return new Answer.Allowed(NOON, new Answer.HoldView(state, NOON + 1_000), replayed);
  }

  static Answer committed(long amount, long shortfall) {
    return new Answer.Committed(
        tokens(amount), shortfall == 0 ? Amounts.NONE : tokens(shortfall), false);
  }

  static Answer usage(long limit, long used, long held) {
    return new Answer.Usage(
        List.of(
            new LimitUsage(
                "tokens",
                "tokens",
                limit,
                used,
                held,
                limit,
                NOON,
                NOON + MINUTE,
                false,
                false,
                0)));
  }
}
