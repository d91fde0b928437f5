package io.tallyhall.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GateTest {
  private static final Amounts ONE = Amounts.of("requests", 1);
  private static final Answer ALLOWED = new Answer.Allowed(1, null, false);
  private static final Answer REFUNDED = new Answer.Refunded(ONE, 2, false);
  private static final Answer BUSY = new Answer.Retry(Status.BUSY, "", 0, null);
  private static final Answer UNKNOWN = new Answer.Retry(Status.UNKNOWN, "", 0, null);
  private static final long HEAP_FOR_THREE = 3 * 65_536;

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final FollowUps.Counts counts = new FollowUps.Counts(HEAP_FOR_THREE);
  private final Gate gate = new Gate(cluster, counts);
  private final List<Status> told = new ArrayList<>();
  private boolean waits = true;

  private Decide ask(Op op, String workspace, @Nullable String id) {
    var call = new GateCall(op, workspace, Party.of("ann"), ONE, id);
    Decide request = gate.requestFor(call);
    gate.decide(
        request,
        () -> waits,
        answer -> told.add(gate.conclude(call, request, answer, waits).status()));
    return request;
  }

  private Decide charge() {
    return ask(Op.CHARGE, "acme", null);
  }

  @Test
  void eachCallGetsANewKeyThatLiesWithItsSubject() {
    Decide first = charge();

    assertThat(charge().key()).isNotEqualTo(first.key());
    assertThat(first.party().offsetFrom(first.position())).isZero();
  }

  @Test
  void anAnswerThatTheProxyHearsNeedsNothingMore() {
    for (Answer answer : List.of(ALLOWED, BUSY)) {
      charge();
      cluster.answer(answer);
    }

    assertThat(told).containsExactly(Status.ALLOWED, Status.BUSY);
    assertThat(cluster.unanswered).isEmpty();
  }

  @Test
  void aChargeInDoubtIsFinishedAndRefunded() {
    Decide charge = charge();
    cluster.answer(UNKNOWN);
    assertThat(told).containsExactly(Status.UNKNOWN);
    cluster.answer(BUSY);
    cluster.pass(FollowUps.PAUSE_MS);

    assertThat(cluster.answer(ALLOWED)).isEqualTo(charge.asFinishOnly());
    cluster.answer(UNKNOWN);
    cluster.pass(FollowUps.PAUSE_MS);
    assertThat(cluster.answer(REFUNDED))
        .isEqualTo(Decide.refund("acme", charge.key(), Amounts.NONE));
    assertThat(List.of(counts.open.sum(), counts.refunded.sum())).containsExactly(0L, 1L);
  }

  @Test
  void aChargeWhoseProxyHasLeftIsRefundedAndNeverCalledAllowed() {
    Decide charge = charge();
    waits = false;
    cluster.answer(ALLOWED);
    charge();

    assertThat(told).containsExactly(Status.UNKNOWN, Status.INVALID);
    assertThat(cluster.answer(REFUNDED))
        .isEqualTo(Decide.refund("acme", charge.key(), Amounts.NONE));
    assertThat(cluster.unanswered).isEmpty();
  }

  @Test
  void aProxysOwnIdIsLeftToTheProxy() {
    Decide first = ask(Op.CHARGE, "acme", "r1");
    cluster.answer(UNKNOWN);

    assertThat(cluster.unanswered).isEmpty();
    assertThat(ask(Op.CHARGE, "acme", "r1")).isEqualTo(first);
  }

  @Test
  void aRefusedRecordIsSentAgainAndSoIsNotCalledBusy() {
    waits = false;
    Decide record = ask(Op.RECORD, "acme", null);
    cluster.answer(BUSY);
    cluster.pass(FollowUps.PAUSE_MS);

    assertThat(told).containsExactly(Status.UNKNOWN);
    assertThat(cluster.unanswered)
        .extracting(ScriptedCluster.Sent::request)
        .containsExactly(record);
  }

  @Test
  void followUpsGoOneAtATimeInEachWorkspaceAndAreBounded() {
    for (String workspace : List.of("a", "a", "b", "c")) {
      ask(Op.CHARGE, workspace, null);
    }
    for (int i = 0; i < 4; i++) {
      cluster.answer(UNKNOWN);
    }
    assertThat(cluster.unanswered).hasSize(2);
    assertThat(counts.abandoned.sum()).isEqualTo(1);

    cluster.answer(BUSY);
    cluster.answer(new Answer.Closed(Status.VOIDED, false));
    cluster.pass(FollowUps.PATIENCE_MS + 1);
    assertThat(List.of(counts.open.sum(), counts.abandoned.sum())).containsExactly(0L, 3L);
  }
}
