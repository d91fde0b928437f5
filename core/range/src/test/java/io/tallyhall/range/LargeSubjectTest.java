package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.START_MS;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.subjects.SubjectRow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subject with many counters, windows or overrides loses none of them. */
class LargeSubjectTest {
  private static final Party ANN = Party.of("ann");
  private static final long MINUTE_MS = 60_000;
  private static final long DAY_MS = 86_400_000;

  private Rig rig = new Rig();

  @Test
  void holdsFromManyMinutesKeepLastMonthsUsageAndCanGrow() {
    put("month", each(PeriodKind.MONTH));
    putMany(2, each(PeriodKind.MINUTE));
    charge("january", 700);
    for (int job = 0; job < 120; job++) {
      rig.skipTo(START_MS + 20 * DAY_MS + job * MINUTE_MS);
      assertThat(reserve(job)).isEqualTo(Status.ALLOWED);
    }
    for (int job = 0; job < 120; job++) {
      rig.ask(Request.Decide.report(SHOP, "job" + job, tokens(1), DAY_MS).growingTo(tokens(2)));
    }
    assertThat(usage("month", rig.millis()).held()).isEqualTo(240);
    assertThat(usage("month", START_MS).used()).isEqualTo(700);
    rig.assertSound();
  }

  @Test
  void aFullRowRefusesNewKeysUntilHoldsEnd() {
    putMany(64, each(PeriodKind.MINUTE));
    int most = SubjectRow.FULL_COUNTERS / 64;
    for (int job = 0; job <= most; job++) {
      rig.skipTo(START_MS + job * MINUTE_MS);
      assertThat(reserve(job)).isEqualTo(job < most ? Status.ALLOWED : Status.BUSY);
    }
    rig.ranges.getFirst().changeLeader(true);
    assertThat(reserve(most)).isEqualTo(Status.BUSY);
    assertThat(rig.ask(Request.Decide.commit(SHOP, "job0", tokens(1))).status())
        .isEqualTo(Status.COMMITTED);
    assertThat(reserve(most)).isEqualTo(Status.ALLOWED);
    rig.assertSound();
  }

  @Test
  void workLeavesEachOfManyWindowsOnTime() {
    putMany(64, each(PeriodKind.MINUTE).withSliding(true));
    for (int second = 0; second < 150; second++) {
      rig.skipTo(START_MS + second * 1_000L);
      assertThat(charge("k" + second, 15)).isEqualTo(Status.ALLOWED);
    }
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void anOverrideOfEveryLimitCanChangeAfterANewAnchor(int format) {
    rig = new Rig(format);
    putMany(64, each(PeriodKind.MONTH));
    IntStream.range(0, 64).forEach(i -> rig.ask(new SetOverride(SHOP, ANN, "l" + i, 500L, 0)));
    putMany(64, each(PeriodKind.MONTH).withCalendar("UTC", DAY_MS));
    rig.ask(new SetOverride(SHOP, ANN, "l0", 400L, 0));
    assertThat(charge("over", 401)).isEqualTo(Status.DENIED);
    assertThat(charge("within", 400)).isEqualTo(Status.ALLOWED);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void everyKindOfLimitCanReplaceEveryOther(int format) {
    List<LimitSpec> kinds = new ArrayList<>();
    for (Per per : Per.values()) {
      LimitSpec daily = each(PeriodKind.DAY).withPer(per);
      LimitSpec lifetime = each(PeriodKind.LIFETIME).withPer(per);
      kinds.addAll(
          List.of(
              daily, daily.withSoft(true), daily.withSliding(true), daily.withCalendar("UTC", 1L)));
      kinds.addAll(
          List.of(lifetime, lifetime.withSoft(true), each(PeriodKind.CONCURRENT).withPer(per)));
    }
    for (LimitSpec old : kinds) {
      for (LimitSpec next : kinds) {
        rig = new Rig(format);
        put("l", old);
        put("l", next);
        var reserve =
            Request.Decide.reserve(SHOP, "k", tokens(1), DAY_MS).by(Party.of("team", "ann"));
        assertThat(rig.ask(reserve).status()).isEqualTo(Status.ALLOWED);
      }
    }
  }

  private static LimitSpec each(PeriodKind period) {
    return LimitSpec.of("tokens", period).withPer(Per.SUBJECT);
  }

  private void putMany(int count, LimitSpec spec) {
    IntStream.range(0, count).forEach(i -> put("l" + i, spec));
  }

  private void put(String name, LimitSpec spec) {
    var put = new Request.PutLimit(SHOP, name, spec, 1_000, null, 0).replacing();
    assertThat(rig.ask(put).status()).isEqualTo(Status.OK);
  }

  private Status charge(String key, long amount) {
    return rig.ask(Request.Decide.charge(SHOP, key, tokens(amount)).by(ANN)).status();
  }

  private Status reserve(int job) {
    return rig.ask(Request.Decide.reserve(SHOP, "job" + job, tokens(1), DAY_MS).by(ANN)).status();
  }

  private LimitUsage usage(String name, long atMs) {
    var usage = (Answer.Usage) rig.ask(new ReadSubject(SHOP, ANN, atMs));
    return usage.limits().stream().filter(it -> it.name().equals(name)).findAny().orElseThrow();
  }
}
