package io.tallyhall.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HandoverTest {
  private static final int CHARGES = 50;

  @Test
  void aCallerThatIsSentToTheSuccessorIsServedThere() throws IOException {
    MemoryCluster cluster = MemoryCluster.found(List.of("a", "b", "c"), 1);
    cluster.lead("a");
    long range = rangeOfTheWorkspace(cluster).id();
    List<Answer> answers = new ArrayList<>();
    List<Request> redirected = new ArrayList<>();

    cluster.node("a").admin(new AdminRequest.Move(range, "a", "b", 0, true), _ -> {});
    for (int key = 0; key < CHARGES; key++) {
      Request charge =
          Request.Decide.charge(MemoryCluster.WORKSPACE, "k" + key, Amounts.of("tokens", 1));
      send(
          cluster.node("a"),
          charge,
          answer -> {
            if (answer instanceof Answer.Retry) {
              redirected.add(charge);
            } else {
              answers.add(answer);
            }
          });
      cluster.run(10);
      redirected.forEach(again -> send(cluster.node("b"), again, answers::add));
      redirected.clear();
    }
    cluster.run(200);

    assertThat(answers).hasSize(CHARGES).hasOnlyElementsOfType(Answer.Allowed.class);
    assertThat(rangeOfTheWorkspace(cluster).leader()).isEqualTo("b");
  }

  private static AdminReply.RangeInfo rangeOfTheWorkspace(MemoryCluster cluster) {
    AdminReply listed = cluster.admin("a", new AdminRequest.ListRanges(MemoryCluster.WORKSPACE));
    return ((AdminReply.Ranges) listed).ranges().getFirst();
  }

  private static void send(Node node, Request request, Consumer<Answer> answer) {
    node.attempt(request, request.position(), Long.MAX_VALUE, answer);
  }
}
