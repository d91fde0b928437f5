package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.raft.Message.VoteRequest;
import io.tallyhall.raft.TestGroup.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 leads, and its quorum turns late. */
class LapseTest {
  private final TestGroup group = new TestGroup(3);
  private final List<Envelope> sent = group.record();

  LapseTest() {
    group.witnessesTime = true;
    group.await(() -> !group.raft(1).mustConfirmTime());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void besideAStarvedFollowerItGoesOnWithNoVote(boolean deathIsNoticed) {
    group.run(100);
    group.node(3).crash();
    if (deathIsNoticed) {
      group.node(1).act(raft -> raft.peerLost(3));
    }
    group.starved = 2;
    group.node(1).propose("unwitnessed");
    group.await(() -> !group.node(1).isServing());

    assertThat(group.await(group.node(1)::isServing)).isLessThan(2_000);

    group.commit(1, "next");
    assertThat(group.node(1).applied).containsExactly("next");
    assertThat(sent).noneMatch(it -> it.message() instanceof VoteRequest asks && !asks.preVote());
  }

  @Test
  void anEntryThatOnlyALostWitnessHasStoredIsReplaced() {
    group.node(2).knowsTime = false;
    group.blocked = it -> it.from() == 3;
    group.node(1).propose("dropped");
    group.run(50);
    assertThat(group.raft(3).stored()).isGreaterThan(group.raft(1).stored());
    group.isolate(3);
    group.await(() -> !group.node(1).isServing());

    group.node(2).knowsTime = true;
    group.await(group.node(1)::isServing);
    group.commit(1, "kept");
    assertThat(group.raft(1).term()).isEqualTo(2);

    group.heal();
    group.await(() -> group.node(3).applied.equals(List.of("kept")));
  }

  @Test
  void followersThatCanElectWithoutItDo() {
    group.blocked = it -> it.to() == 1;

    group.await(() -> group.leader().filter(it -> it.id != 1).isPresent());

    assertThat(group.millis()).isLessThan(2_000);
  }

  @Test
  void theAnswersOfAVoterThatIsRecoveringDoNotEndIt() {
    group.node(2).crash();
    group.node(3).crash();
    group.node(2).restart();
    group.run(2_000);

    for (int look = 0; look < 100; look++) {
      group.run(100);
      assertThat(group.raft(1).leader()).isEqualTo(Raft.NOBODY);
    }
  }

  @Test
  void itDoesNotHandOverToTheStarvedFollowerUntilThatIsPrompt() {
    besideAStarvedFollowerItGoesOnWithNoVote(true);
    for (int look = 0; look < 1_000; look++) {
      group.run(10);
      assertThat(group.raft(1).transferTo(2)).isFalse();
    }

    group.starved = Raft.NOBODY;
    group.await(() -> group.raft(1).transferTo(2));
  }
}
