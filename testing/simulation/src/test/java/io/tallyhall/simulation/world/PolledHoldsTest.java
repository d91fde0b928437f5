package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each replica is asked about a hold just as the leader answers, when the followers know least. */
class PolledHoldsTest extends ShopOnThreeNodes {
  private static final long TTL_MS = 20_000;

  private Request.Decide reserve;
  private Request.ConfirmHold poll;
  private Machine leader;
  private List<Machine> followers;

  /** On a split workspace, a hold of nearly the whole budget is a claim. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void everyVoterConfirmsAHoldThatHasJustBeenGranted(int ways) {
    open(ways);

    List<Answer.Confirmation> all = confirmations();

    assertThat(all).extracting(Answer.Confirmation::voter).hasSize(3).doesNotHaveDuplicates();
    assertThat(all).extracting(Answer.Confirmation::roster).containsOnly(all.getFirst().roster());
    assertThat(all).extracting(Answer.Confirmation::majority).containsOnly(2);
  }

  @ParameterizedTest
  @CsvSource({"COMMIT,1", "RELEASE,1", "EXTEND,1", "COMMIT,4", "RELEASE,4"})
  void onlyAVoterThatWasLeftOutConfirmsAHoldThatHasChanged(Op op, int ways) {
    open(ways);
    leaveOutAFollower();

    Answer answer =
        askLeader(
            switch (op) {
              case COMMIT -> Request.Decide.commit(SHOP, reserve.key(), Amounts.NONE);
              case RELEASE -> Request.Decide.release(SHOP, reserve.key());
              default -> Request.Decide.extend(SHOP, reserve.key(), 2 * TTL_MS);
            });

    assertThat(answer.status()).isIn(Status.COMMITTED, Status.RELEASED, Status.EXTENDED);
    assertThat(confirmations()).hasSize(1);
    world.runFor(300 * MILLI);
    assertThat(confirmations()).hasSize(1);
  }

  @Test
  void aVoterWhoseDiskIsFromBeforeTheEndConfirmsNothing() {
    open(1);
    leaveOutAFollower();
    Machine rolledBack = followers.getLast();
    var old = rolledBack.disk().copy();
    askLeader(Request.Decide.release(SHOP, reserve.key()));

    rolledBack.cutPower();
    leader.kill();
    rolledBack.replaceDisk(old);
    rolledBack.start();
    world.runFor(5 * SECOND);

    assertThat(confirmations()).hasSize(1);
  }

  @Test
  void noVoterConfirmsAHoldThatHasRunOutThoughNoLogSaysSo() {
    open(1);
    world.runFor((TTL_MS - 1_200) * MILLI);
    leader.kill();
    cluster.network().cut(followers.getFirst(), followers.getLast());
    assertThat(confirmations()).hasSize(2);

    world.runFor(300 * MILLI);

    assertThat(confirmations()).isEmpty();
  }

  private void open(int ways) {
    start(ways);
    for (int i = 0; reserve == null || (ways > 1 && isAtHome(range())); i++) {
      reserve = Request.Decide.reserve(SHOP, "k" + i, tokens(990), TTL_MS);
    }
    leader =
        cluster.machines().stream()
            .filter(it -> it.replicas().stream().anyMatch(view -> hasKey(view) && view.serving()))
            .findAny()
            .orElseThrow();
    followers = cluster.machines().stream().filter(it -> !it.equals(leader)).toList();
    Answer.HoldView hold = requireNonNull(((Answer.Allowed) askLeader(reserve)).hold());
    poll = new Request.ConfirmHold(SHOP, reserve.position(), range().group(), hold.expiresAtMs());
  }

  private void leaveOutAFollower() {
    world.runFor(SECOND);
    cluster.network().cut(leader, followers.getFirst());
  }

  private ReplicaView range() {
    return cluster.machines().getFirst().replicas().stream()
        .filter(this::hasKey)
        .findAny()
        .orElseThrow();
  }

  private boolean hasKey(ReplicaView view) {
    return view.group() != Groups.DIRECTORY && view.bounds().contains(reserve.position());
  }

  private static boolean isAtHome(ReplicaView range) {
    return range.bounds().contains(Position.home(SHOP));
  }

  private Answer askLeader(Request request) {
    return ask(List.of(leader), request).getFirst();
  }

  private List<Answer.Confirmation> confirmations() {
    return ask(cluster.machines().stream().filter(it -> it.process() != null).toList(), poll)
        .stream()
        .filter(Answer.Confirmation.class::isInstance)
        .map(Answer.Confirmation.class::cast)
        .toList();
  }

  private List<Answer> ask(List<Machine> machines, Request request) {
    List<Answer> answers = new ArrayList<>();
    for (Machine machine : machines) {
      machine.input(
          node -> node.attempt(request, request.position(), Long.MAX_VALUE / 2, answers::add));
    }
    assertThat(world.runUntil(() -> answers.size() == machines.size(), 5 * SECOND)).isTrue();
    return answers;
  }
}
