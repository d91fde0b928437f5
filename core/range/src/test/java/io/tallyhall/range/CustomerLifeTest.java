package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.PlansTest.onFree;
import static io.tallyhall.range.PlansTest.put;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.api.PurgedSpan;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Suspending, deleting and purging a workspace. */
class CustomerLifeTest {
  private static final Request ALL_USAGE = new Request.ReadUsage(SHOP, null, true);

  private static long usedTokens(Rig rig) {
    return ((Answer.Usage) rig.ask(ALL_USAGE)).limits().getFirst().used();
  }

  private static Answer.Workspaces listed(Rig rig) {
    return (Answer.Workspaces) rig.ask(new Request.ListWorkspaces(Position.MIN, 10, true));
  }

  private static void passHours(Rig rig, int hours) {
    for (int i = 0; i < hours; i++) {
      rig.skipTo(rig.millis() + HOUR_MS);
      rig.pass(400);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aSuspensionDeniesNewWorkAndLetsTheRestGoOn(int ways) {
    Rig rig = onFree(ways);
    String held = rig.keyIn(ways - 1);
    String denied = rig.keyIn(ways - 1);
    rig.reserve(held, 10, HOUR_MS);

    put(rig, EDIT.suspending(true));

    assertThat(
            List.of(
                rig.charge(denied, 0),
                rig.reserve(rig.keyIn(0), 1, 1_000),
                rig.ask(Request.Decide.check(SHOP, tokens(1)))))
        .allMatch(answer -> answer instanceof Answer.Denied denial && denial.suspended());
    Answer growth =
        rig.ask(Request.Decide.report(SHOP, held, tokens(1), HOUR_MS).growingTo(tokens(11)));
    assertThat(((Answer.Reported) growth).grown()).isFalse();
    assertThat(rig.reserve(held, 10, HOUR_MS).status()).isEqualTo(Status.ALLOWED);
    rig.ask(Request.Decide.commit(SHOP, held, tokens(12)));
    rig.ask(Request.Decide.record(SHOP, rig.keyIn(ways - 1), tokens(3)));
    assertThat(usedTokens(rig)).isEqualTo(15);

    put(rig, EDIT.suspending(false));
    assertThat((Answer.Denied) rig.charge(denied, 0))
        .matches(it -> it.suspended() && it.replayed());
    assertThat(rig.charge(rig.keyIn(ways - 1), 1).status()).isEqualTo(Status.ALLOWED);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aDeletedWorkspaceSettlesAndReplaysAndGoesOnFromItsUsage(int ways) {
    Rig rig = onFree(ways);
    rig.ask(PlanChange.put(PlansTest.FREE, true, 0));
    String held = rig.keyIn(ways - 1);
    rig.charge("charged", 30);
    rig.reserve(held, 10, HOUR_MS);

    rig.ask(WorkspaceChange.delete(SHOP, false, 0));

    assertThat(rig.charge(rig.keyIn(ways - 1), 1).status()).isEqualTo(Status.NO_LIMIT);
    assertThat(rig.charge("charged", 30).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.ask(Request.Decide.commit(SHOP, held, tokens(10))).status())
        .isEqualTo(Status.COMMITTED);
    assertThat(rig.ask(new Request.ReadUsage(SHOP, null)).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(listed(rig))
        .extracting("names", "deleted")
        .containsExactly(List.of(), List.of(SHOP));
    passHours(rig, 60);
    assertThat(usedTokens(rig)).isEqualTo(40);

    put(rig, EDIT.onPlan("free"));
    assertThat(rig.charge(rig.keyIn(ways - 1), 61).status()).isEqualTo(Status.DENIED);
    assertThat(listed(rig).names()).containsExactly(SHOP);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aPurgeForgetsTheWorkspaceOnlyOnceItsLastKeyHasExpired(int ways) {
    Rig rig = onFree(ways);
    String held = rig.keyIn(ways - 1);
    rig.charge(rig.keyIn(ways - 1), 60);
    rig.reserve(held, 10, 24 * HOUR_MS);
    rig.ask(WorkspaceChange.delete(SHOP, true, 0));

    passHours(rig, 23);
    rig.ask(Request.Decide.commit(SHOP, held, tokens(10)));
    passHours(rig, 24);
    assertThat(rig.ask(Request.Decide.lookup(SHOP, held)).status()).isEqualTo(Status.FOUND);
    assertThat(usedTokens(rig)).isEqualTo(70);
    long endMs = ((Answer.Usage) rig.ask(ALL_USAGE)).limits().getFirst().periodEndMs();
    assertThat(listed(rig).purged()).isEmpty();
    passHours(rig, 6);

    assertThat(rig.ask(ALL_USAGE).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(rig.ask(Request.Decide.lookup(SHOP, held)).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(listed(rig).withDeleted()).isEmpty();
    assertThat(listed(rig).purged()).map(PurgedSpan::throughMs).containsExactly(endMs);
    assertThat(((RangeMachine) rig.ranges.getFirst().machine).accountsFootprint().periods())
        .isZero();
    assertThat(((RangeMachine) rig.ranges.getFirst().machine).accountsFootprint().accounts())
        .isEqualTo(ways == 1 ? 0 : 1);

    rig.ask(PlanChange.put(PlansTest.FREE, true, 0));
    Request whole = Request.Decide.charge(SHOP, rig.keyIn(ways - 1), tokens(100));
    assertThat(PlansTest.decided(rig, whole).status()).isEqualTo(Status.ALLOWED);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aPurgeDropsSubjectsInBoundedStepsThroughANewLeaderAndANewLife(int ways) {
    Rig rig = onFree(ways);
    var each = LimitSpec.of("calls", PeriodKind.LIFETIME).withPer(Per.SUBJECT);
    rig.ask(new Request.PutLimit(SHOP, "calls", each, 1, null, 0));
    IntStream.range(0, 6_000).forEach(i -> rig.ask(callOf("c" + i, "user" + i)));
    rig.ask(WorkspaceChange.delete(SHOP, true, 0));
    passHours(rig, 49);
    Rig.Range last = rig.ranges.getLast();
    IntSupplier rows = () -> ((RangeMachine) last.machine).ledger().state().subjects().size();
    int before = rows.getAsInt();

    rig.skipTo(rig.millis() + 3 * HOUR_MS);
    rig.send(ALL_USAGE);
    for (int ms = 0; rows.getAsInt() == before; ms++) {
      assertThat(ms).isLessThan(2_000);
      last.frozen = true;
      rig.pass(1);
      last.frozen = false;
      rig.step();
    }
    assertThat(rows.getAsInt()).isEqualTo(before - 1_000);
    last.changeLeader(false);
    rig.send(new Request.PutLimit(SHOP, "calls", each, 1, null, 0));
    rig.pass(1_000);

    assertThat(rows.getAsInt()).isZero();
    assertThat(PlansTest.decided(rig, callOf("new", "user1")).status()).isEqualTo(Status.ALLOWED);
    rig.assertSound();
  }

  private static Request callOf(String key, String subject) {
    return Request.Decide.charge(SHOP, key, Amounts.of("calls", 1)).by(Party.of(subject));
  }

  @Test
  void puttingALimitEndsAPurge() {
    Rig rig = onFree(1);
    rig.charge("k", 60);
    rig.ask(WorkspaceChange.delete(SHOP, true, 0));

    rig.put("tokens", 100);
    passHours(rig, 60);

    assertThat(rig.usage().used()).isEqualTo(60);
  }
}
