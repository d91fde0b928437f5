package io.tallyhall.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request.Decide;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RateLimitHeadersTest {
  private static final Decide CHARGE = Decide.charge("acme", "k", Amounts.of("requests", 2));

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final RateLimitHeaders headers = new RateLimitHeaders(cluster);

  private CompletableFuture<String> allow(Party party, long atMs) {
    return headers.after(CHARGE.by(party), new Answer.Allowed(atMs, null, false));
  }

  private static Answer left(String name, long amount) {
    return new Answer.Usage(
        List.of(
            new LimitUsage(name, "requests", 100, 100 - amount, 0, 100, 0, 60_000, false, false, 0),
            new LimitUsage("other", "tokens", 0, 0, 0, 0, 0, Answer.NEVER, false, false, 0)));
  }

  @Test
  void itNamesTheTightestLimitAndCountsDownBetweenReads() {
    Party ann = Party.of("ann");
    var first = allow(ann, 500);
    cluster.answer(left("all", 50));
    cluster.answer(left("each", 7));

    assertThat(first).isCompletedWithValue("\"each\";r=7;t=60");
    assertThat(allow(ann, 1_000)).isCompletedWithValue("\"each\";r=5;t=59");
    assertThat(headers.after(CHARGE.by(ann), new Answer.Denied(1_000, "all", 60_000, false)))
        .isCompletedWithValue("\"all\";r=1;t=59");
    assertThat(cluster.unanswered).isEmpty();
  }

  private static LimitUsage limit(String name, long left, long endMs) {
    return new LimitUsage(name, "requests", left, 0, 0, left, 0, endMs, false, false, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, year, 0, 3600",
    "9, 9, year, 9, 3600",
    "0, 1, year, 1, 3600",
    "1, 2, hour, 1, 60",
    "9007199254740990, 9007199254740991, hour, 999999999999999, 60"
  })
  void itNamesTheLimitThatBindsLongestInAtMostFifteenDigits(
      long ofHour, long ofYear, String name, long left, long seconds) {
    var limits = List.of(limit("hour", ofHour, 60_000), limit("year", ofYear, 3_600_000));
    for (List<LimitUsage> order : List.of(limits, limits.reversed())) {
      var header = new RateLimitHeaders(cluster).after(CHARGE, new Answer.Allowed(0, null, false));
      cluster.answer(new Answer.Usage(order));

      assertThat(header).isCompletedWithValue("\"" + name + "\";r=" + left + ";t=" + seconds);
    }
  }

  @Test
  void aBusyCallerNeverWaitsButForANewPeriod() {
    var _ = allow(Party.NONE, 0);
    for (int left = 90; left > 50; left -= 10) {
      cluster.answer(left("all", left));
      cluster.pass(RateLimitHeaders.FRESH_MS - 1);
      assertThat(allow(Party.NONE, 0)).isCompletedWithValue("\"all\";r=" + (left - 2) + ";t=60");
    }
    cluster.answer(left("all", 1));

    var next = allow(Party.NONE, 60_000);
    assertThat(next).isNotDone();
    cluster.pass(RateLimitHeaders.PATIENCE_MS);
    assertThat(next).isCompletedWithValue("");
  }

  @Test
  void manyRareCallersCostFewReads() {
    for (int i = 0; i < 100 * RateLimitHeaders.CALLS_PER_READ; i++) {
      var _ = allow(Party.of("user" + i), 0);
    }

    assertThat(cluster.unanswered).hasSize(RateLimitHeaders.READS_PER_SECOND + 100);
  }
}
