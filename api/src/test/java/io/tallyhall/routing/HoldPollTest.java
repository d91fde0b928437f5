package io.tallyhall.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.routing.RoutingFixture.Sent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reserve is allowed after its caller's timeout, and is then resent. */
class HoldPollTest {
  private static final Request RESERVE =
      Request.Decide.reserve("quillbyte", "r", Amounts.of("tokens", 1), 5_000);
  private static final Answer.HoldView HOLD = new Answer.HoldView(HoldState.OPEN, 9);
  private static final Answer OPEN = new Answer.Allowed(1, HOLD, false);
  private static final Answer REPLAY = new Answer.Allowed(1, HOLD, true);
  private static final Answer NO = new Answer.Refused(Status.NOT_FOUND, "ask the leader");

  private final RoutingFixture client = RoutingFixture.ledByA();

  @BeforeEach
  void timeOut() {
    client.confirming.addAll(RoutingFixture.NODES);
    attempt();
    client.pass(105);
  }

  @Test
  void theFollowersAloneConfirmAKeptAnswer() {
    client.answerNext(OPEN);
    List<Answer> heard = attempt();
    assertThat(client.sent)
        .extracting(Sent::request)
        .hasSize(2)
        .containsOnly(new Request.ConfirmHold("quillbyte", RESERVE.position(), 7, 9));

    say("b", yes(2));
    assertThat(heard).isEmpty();
    say("c", yes(3));

    assertThat(heard).containsExactly(REPLAY);
  }

  @Test
  void aResendThatHasJoinedIsPolledForOnceTheAnswerComes() {
    List<Answer> heard = attempt();
    assertThat(client.sent).hasSize(1);

    client.answerNext(OPEN);
    say("b", NO);
    say("c", yes(3));
    assertThat(heard).isEmpty();
    say("a", yes(1));

    assertThat(heard).containsExactly(REPLAY);
  }

  @Test
  void theLeaderIsAskedInPlaceOfAFollowerThatLags() {
    client.answerNext(OPEN);
    attempt();
    say("c", yes(3));
    client.pass(55);
    client.sent.clear();

    attempt();

    assertThat(client.sent).extracting(Sent::address).containsExactly("c", "a");
  }

  @Test
  void noResendCountsOnAPollThatBeganBeforeIt() {
    client.answerNext(OPEN);
    attempt();
    List<Answer> later = attempt();

    say("b", yes(2));
    say("c", yes(3));

    assertThat(later).isEmpty();
  }

  @Test
  void afterARefusalTheLeaderIsAskedAndItsBusyIsNotPassedOn() {
    client.answerNext(OPEN);
    List<Answer> heard = attempt();
    say("b", NO);
    say("a", NO);
    say("c", yes(3));

    assertThat(client.answerNext(RoutingFixture.busy(5)).request()).isEqualTo(RESERVE);
    assertThat(heard).extracting(Answer::status).containsExactly(Status.UNKNOWN);
    attempt();
    assertThat(client.sent).extracting(Sent::request).containsExactly(RESERVE);
  }

  @Test
  void oneVoterCountsOnceAndOnlyWithThoseOfItsRoster() {
    client.answerNext(OPEN);
    List<Answer> heard = attempt();

    say("b", yes(1));
    say("c", yes(1));
    say("a", new Answer.Confirmation(3, 51, 2));

    assertThat(heard).isEmpty();
    assertThat(client.sent).extracting(Sent::request).containsExactly(RESERVE);
  }

  @Test
  void replicasThatOweALatePollGetNoOtherUntilASecondAfterTheirAnswer() {
    client.answerNext(OPEN);
    List<Answer> heard = attempt();
    client.pass(130);
    assertThat(heard).extracting(Answer::status).containsExactly(Status.UNKNOWN);
    attempt();
    assertThat(client.sent.removeLast().request()).isEqualTo(RESERVE);
    say("b", yes(2));
    client.pass(900);
    attempt();
    assertThat(client.sent).extracting(Sent::address).containsExactly("c");
    client.pass(125);

    attempt();

    assertThat(client.sent).extracting(Sent::address).containsExactly("c", "b", "a");
  }

  @Test
  void aNodeOwesAtMost64Polls() {
    client.answerNext(OPEN);

    for (int i = 0; i < 200; i++) {
      attempt();
    }

    assertThat(client.sent).filteredOn(it -> it.address().equals("b")).hasSize(64);
  }

  @Test
  void nodesOfTheLastReleaseAreNotPolled() {
    client.confirming.retainAll(List.of("b"));
    client.answerNext(OPEN);

    assertThat(attempt()).isEmpty();
    assertThat(client.sent).extracting(Sent::request).containsExactly(RESERVE);
  }

  @Test
  void aHoldThatHasEndedNeedsNoPoll() {
    Answer ended = new Answer.Allowed(1, new Answer.HoldView(HoldState.RELEASED, 9), true);
    client.answerNext(ended);

    assertThat(attempt()).containsExactly(ended);
  }

  private static Answer yes(long voter) {
    return new Answer.Confirmation(voter, 50, 2);
  }

  private void say(String address, Answer answer) {
    Sent question =
        client.sent.stream().filter(it -> it.address().equals(address)).findFirst().orElseThrow();
    client.sent.remove(question);
    client.answer(question, answer);
  }

  private List<Answer> attempt() {
    List<Answer> heard = new ArrayList<>();
    client.router.attempt(RESERVE, RESERVE.position(), 100, heard::add);
    return heard;
  }
}
