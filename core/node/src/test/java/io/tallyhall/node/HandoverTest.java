package io.tallyhall.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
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

  @Test
  void aCallTakesAtMostNineHopsThroughAHandover() throws IOException {
    MemoryCluster cluster = MemoryCluster.found(List.of("a", "b", "c"), 1);
    cluster.lead("a");
    long range = rangeOfTheWorkspace(cluster).id();
    var caller = new SteadyCaller(cluster);
    caller.call(100);
    int usualHops = caller.call(20);

    cluster.node("a").admin(new AdminRequest.Move(range, "a", "b", 0, true), _ -> {});
    int hops = caller.call(CHARGES);

    assertThat(caller.leader).isEqualTo("b");
    assertThat(usualHops).as("there, two hops and a sync, and back").isLessThanOrEqualTo(5);
    assertThat(hops).as("and three hops and a sync more").isLessThanOrEqualTo(9);
  }

  /** Sends a charge in every step, to the leader that it last heard of. A hop takes a step. */
  private static final class SteadyCaller {
    private final MemoryCluster cluster;
    private final List<Integer> waits = new ArrayList<>();
    private List<Runnable> travelling = new ArrayList<>();
    private String leader = "a";
    private int step;

    SteadyCaller(MemoryCluster cluster) {
      this.cluster = cluster;
    }

    /** Returns the longest wait, in hops. */
    int call(int charges) {
      waits.clear();
      for (int sent = 0; waits.size() < charges; sent++, step++) {
        List<Runnable> arriving = travelling;
        travelling = new ArrayList<>();
        arriving.forEach(Runnable::run);
        if (sent < charges) {
          attempt(step);
        }
        cluster.run(10);
      }
      return Collections.max(waits);
    }

    private void attempt(int firstStep) {
      Request charge =
          Request.Decide.charge(MemoryCluster.WORKSPACE, "k" + firstStep, Amounts.of("tokens", 1));
      Node node = cluster.node(leader);
      travelling.add(
          () -> send(node, charge, answer -> travelling.add(() -> hear(answer, firstStep))));
    }

    private void hear(Answer answer, int firstStep) {
      if (answer instanceof Answer.Retry retry) {
        leader = retry.route().leader();
        attempt(firstStep);
      } else {
        assertThat(answer).isInstanceOf(Answer.Allowed.class);
        waits.add(step - firstStep);
      }
    }
  }

  private static AdminReply.RangeInfo rangeOfTheWorkspace(MemoryCluster cluster) {
    AdminReply listed = cluster.admin("a", new AdminRequest.ListRanges(MemoryCluster.WORKSPACE));
    return ((AdminReply.Ranges) listed).ranges().getFirst();
  }

  private static void send(Node node, Request request, Consumer<Answer> answer) {
    node.attempt(request, request.position(), Long.MAX_VALUE, answer);
  }
}
