package io.tallyhall.routing;

import static io.tallyhall.routing.RoutingFixture.busy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How the resender takes a ticket for each attempt at a limit change. */
class TicketsTest implements Resender.Listener {
  private static final Request.LimitChange CHANGE = new Request.DeleteLimit("w", "tokens", null, 1);
  private static final Request TAKE = new Request.TakeTicket("w");

  private final RoutingFixture stage = RoutingFixture.ledByA();
  private boolean callerWaits = true;

  @BeforeEach
  void sendAChange() {
    stage.givesTickets = false;
    stage.resender.forward(CHANGE, CHANGE.position(), 10_000, this);
  }

  @Test
  void eachAttemptTakesItsOwn() {
    for (long ticket = 7; ticket < 9; ticket++) {
      assertThat(stage.answerNext(new Answer.Ticket(ticket)).request()).isEqualTo(TAKE);
      stage.pass(0);
      assertThat(stage.answerNext(busy(1)).request()).isEqualTo(CHANGE.withTicket(ticket));
      stage.pass(5);
    }
  }

  @Test
  void aHangUpThatCameWithTheTicketStopsTheChange() {
    stage.answerNext(new Answer.Ticket(7));
    callerWaits = false;
    stage.pass(100);

    assertThat(stage.sent).isEmpty();
    assertThat(stage.statuses()).containsExactly(Status.BUSY);
  }

  @Test
  void aTicketThatComesAfterTheCallHasEndedIsNotUsed() {
    stage.pass(10_100);
    assertThat(stage.statuses()).containsExactly(Status.BUSY);

    stage.keepAnswering(new Answer.Ticket(7), 1);
    stage.pass(0);
    assertThat(stage.sent).isEmpty();
  }

  @Test
  void aProbeWhoseCallerHasLeftStillOpensItsGate() {
    stage.answerNext(RoutingFixture.moving(5, null));
    stage.call("held at the gate", 10_000);
    stage.pass(10);
    assertThat(stage.answerNext(new Answer.Ticket(7)).request()).isEqualTo(TAKE);
    callerWaits = false;
    stage.keepAnswering(RoutingFixture.ALLOWED, 50);

    assertThat(stage.statuses()).containsExactlyInAnyOrder(Status.BUSY, Status.ALLOWED);
  }

  @Test
  void aChangeWithItsCallersTicketTakesNoOtherAndEndsWhenItIsRefused() {
    stage.sent.clear();
    stage.resender.forward(CHANGE.withTicket(7), CHANGE.position(), 10_000, this);

    assertThat(stage.answerNext(busy(1)).request()).isEqualTo(CHANGE.withTicket(7));
    assertThat(stage.statuses()).containsExactly(Status.BUSY);
  }

  @Test
  void aSlowTicketIsStillUsed() {
    stage.pass(3_000);
    stage.answerNext(new Answer.Ticket(7));
    stage.pass(0);

    assertThat(stage.sent.getLast().request()).isEqualTo(CHANGE.withTicket(7));
  }

  @Test
  void noRefusalOfATicketLetsTheChangeGoWithoutOne() {
    stage.answerNext(new Answer.Refused(Status.INVALID, "the frame is malformed"));
    stage.pass(0);

    assertThat(stage.sent).isEmpty();
    assertThat(stage.statuses()).containsExactly(Status.INVALID);
  }

  @Override
  public void ended(Answer answer, boolean resent) {
    stage.answers.add(answer);
  }

  @Override
  public boolean wantsResends() {
    return callerWaits;
  }
}
