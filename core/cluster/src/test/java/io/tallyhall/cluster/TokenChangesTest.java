package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.admin.TokenTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directory judges each change of a token, whatever the asking node believes. */
class TokenChangesTest {
  private final TestCluster cluster = TestCluster.ready(3);

  @Test
  void ofTokensMadeAtOnceUnderOneNameOneIsKept() {
    List<AdminReply> replies = atOnce(i -> put("app", "secret " + i, null, 1_000));

    assertThat(replies).filteredOn(Done.class::isInstance).hasSize(1);
    assertThat(cluster.directoryLeader().cluster.sharedSettings().values())
        .containsEntry("token/app", "secret " + replies.indexOf(new Done("saved")));
  }

  @Test
  void ofSecretsThatReplaceTheSameOneOnlyOneIsKept() {
    List<AdminReply> replies =
        atOnce(i -> new AdminRequest.PutSetting("webhook", "secret " + i, null, ""));

    assertThat(replies).filteredOn(Done.class::isInstance).hasSize(1);
    String kept = "secret " + replies.indexOf(new Done("saved"));
    assertThat(cluster.directoryLeader().cluster.sharedSettings().values())
        .containsEntry("webhook", kept);
    assertThat(atOnce(_ -> new AdminRequest.PutSetting("webhook", "next", null, kept)))
        .allMatch(Done.class::isInstance);
  }

  @Test
  void tokensMadeAtOnceKeepToTheirBound() {
    assertThat(atOnce(i -> put("app" + i, "secret", null, 4)))
        .filteredOn(Done.class::isInstance)
        .hasSize(4);
  }

  @Test
  void ofNamesThatAreGivenOneSecretAtOnceOneIsKept() {
    var terms = new TokenTerms(null, 1_000, "secret\n");

    assertThat(atOnce(i -> new AdminRequest.PutSetting("token/app" + i, "secret\n" + i, terms)))
        .filteredOn(Done.class::isInstance)
        .hasSize(1);
  }

  @Test
  void aRepeatOfATokensMakingSucceeds() {
    assertThat(atOnce(_ -> put("app", "secret", null, 1))).allMatch(Done.class::isInstance);
  }

  @Test
  void aRevokedTokenMakesNoOtherThroughANodeThatHasNotHeard() {
    TestNode leader = cluster.directoryLeader();
    TestNode stale = aFollower();
    cluster.admin(leader, put("ops", "ops secret", null, 1_000), Done.class);
    cluster.run(2_000);
    cluster.cutOff.add(stale);
    cluster.ask(leader, put("ops", null, null, 1_000));
    cluster.await("it is revoked", 1_000, () -> leader.cluster.sharedSettings().values().isEmpty());
    assertThat(stale.cluster.sharedSettings().values()).containsKey("token/ops");
    cluster.cutOff.clear();

    Failed failed = cluster.admin(stale, put("back", "door", "ops", 1_000), Failed.class);

    assertThat(failed.status()).isEqualTo(Status.UNAUTHORIZED);
    assertThat(leader.cluster.sharedSettings().values()).isEmpty();
  }

  @Test
  void aRevocationThatIsDoneHasReachedEveryNodeThatAnswers() {
    TestCluster large = TestCluster.ready(12);
    large.admin(large.node("n1"), put("app", "secret", null, 1_000), Done.class);
    large.run(5_000);
    large.node("n12").kill();

    large.admin(large.node("n1"), put("app", null, null, 1_000), Done.class);

    assertThat(large.running()).allMatch(node -> node.cluster.sharedSettings().values().isEmpty());
  }

  @Test
  void aRevocationIsNotDoneWhileARangesMajorityHasNotHeardOfIt() {
    TestCluster large = TestCluster.ready(12);
    TestNode asked = large.directoryLeader();
    large.admin(asked, put("app", "secret", null, 1_000), Done.class);
    large.run(5_000);
    List<TestNode> rest = new ArrayList<>(large.nodes);
    rest.removeAll(large.directoryReplicas());
    large.cutOff.addAll(rest);

    Failed failed = large.admin(asked, put("app", null, null, 1_000), Failed.class);
    assertThat(failed.status()).isEqualTo(Status.UNKNOWN);
    assertThat(failed.message()).contains("did not answer");

    large.cutOff.clear();
    large.run(5_000);
    large.admin(asked, put("app", null, null, 1_000), Done.class);
    assertThat(large.nodes).allMatch(node -> node.cluster.sharedSettings().values().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTryThatWasHeldUpCannotUndoALaterChange(boolean makes) {
    TestNode leader = cluster.directoryLeader();
    TestNode asked = aFollower();
    if (!makes) {
      cluster.admin(leader, put("app", "old", null, 1_000), Done.class);
    }
    // The first frames are held up for longer and longer, so that one case delays each leg.
    for (int quickMillis = 0; quickMillis < 6; quickMillis++) {
      List<AdminReply> replies = cluster.ask(asked, put("app", makes ? "old" : null, null, 1_000));
      cluster.run(quickMillis);
      asked.sendDelayNanos = TimeUnit.SECONDS.toNanos(10);
      cluster.run(10);
      asked.sendDelayNanos = 0;
      cluster.await("its answer", 8_000, () -> !replies.isEmpty());
      assertThat(replies).singleElement().isInstanceOf(Done.class);
      cluster.admin(leader, put("app", makes ? null : "new", null, 1_000), Done.class);

      cluster.run(15_000);

      assertThat(leader.cluster.sharedSettings().values().get("token/app"))
          .isEqualTo(makes ? null : "new");
    }
  }

  @Test
  void aChangeWhoseAnswerIsLateIsNotMadeAgainAfterALaterOne() {
    TestNode leader = cluster.directoryLeader();
    TestNode asked = aFollower();
    var making = new AdminRequest.PutSetting("token/app", "secret");
    AdminCaller losesTheAnswer =
        new AdminCaller() {
          private boolean tried;

          @Override
          public void confirm(long ticket, Consumer<Boolean> waits) {
            waits.accept(true);
            if (!tried) {
              tried = true;
              // By then the change has reached the leader, which has yet to commit it.
              cluster.at(
                  cluster.nanos() + cluster.latencyNanos * 2,
                  () -> cluster.severed.add(List.of(asked.address, leader.address)));
            }
          }
        };
    List<AdminReply> replies =
        cluster.ask(asked, new AdminRequest.FromCaller(making, losesTheAnswer));
    cluster.await("it is made", 200, () -> !leader.cluster.sharedSettings().values().isEmpty());
    cluster.ask(leader, new AdminRequest.PutSetting("token/app", null));
    cluster.await("it is revoked", 200, () -> leader.cluster.sharedSettings().values().isEmpty());
    cluster.severed.clear();

    cluster.run(8_000);

    assertThat(leader.cluster.sharedSettings().values()).isEmpty();
    assertThat(((Failed) replies.getFirst()).status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void aChangeWhoseCallerHasGoneIsNotMade() {
    var change = new AdminRequest.PutSetting("token/app", "secret");

    cluster.admin(
        aFollower(),
        new AdminRequest.FromCaller(change, (_, waits) -> waits.accept(false)),
        Failed.class);

    cluster.run(2_000);
    assertThat(cluster.directoryLeader().cluster.sharedSettings().values()).isEmpty();
  }

  @Test
  void everyNodeCanChangeATokenWhileItsLinkToTheDirectorysLeaderIsCut() {
    for (TestNode asked : cluster.nodes) {
      TestNode leader = cluster.directoryLeader();
      if (asked != leader) {
        cluster.severed.add(List.of(asked.address, leader.address));
        cluster.run(3_000);
        cluster.admin(asked, put(asked.address, "secret", null, 1_000), Done.class);
        cluster.severed.clear();
        cluster.run(3_000);
      }
    }
  }

  @Test
  void aPinIsMadeEvenIfTheAskedNodeBelievesThatItStands() {
    TestNode leader = cluster.directoryLeader();
    TestNode stale = aFollower();
    cluster.admin(leader, new AdminRequest.Split("w", 1, true, 0), AdminReply.Ranges.class);
    cluster.run(2_000);
    cluster.cutOff.add(stale);
    cluster.ask(leader, new AdminRequest.Split("w", 1, false, 0));
    cluster.await("the unpin", 1_000, () -> leader.cluster.sharedSettings().values().isEmpty());
    cluster.cutOff.clear();

    cluster.admin(stale, new AdminRequest.Split("w", 1, true, 0), AdminReply.Ranges.class);

    assertThat(leader.cluster.sharedSettings().values()).containsValue("w");
  }

  @Test
  void aPinWhoseCallerHasGoneIsNotMade() {
    var pin = new AdminRequest.Split("w", 1, true, 0);

    cluster.admin(
        aFollower(),
        new AdminRequest.FromCaller(pin, (_, waits) -> waits.accept(false)),
        Failed.class);

    cluster.run(2_000);
    assertThat(cluster.directoryLeader().cluster.sharedSettings().values()).isEmpty();
  }

  @Test
  void aDrainThatWasHeldUpMissesALaterNodeOfThatName() {
    TestCluster four = TestCluster.ready(4);
    TestNode asked = four.directoryLeader();
    TestNode named = four.node("n4");
    var drain = new AdminRequest.Drain(named.name, false);
    AdminCaller heldUp = Callers.withTicket(four, asked, drain);
    named.kill();
    named.wipe();
    named.start();
    four.await("its successor is ready", 60_000, named::isReady);

    four.admin(asked, new AdminRequest.FromCaller(drain, heldUp), Failed.class);
    assertThat(four.listedNodes()).allMatch(node -> node.state().equals("up"));

    AdminCaller prompt = Callers.withTicket(four, asked, drain);
    four.admin(asked, new AdminRequest.FromCaller(drain, prompt), Done.class);
  }

  private TestNode aFollower() {
    TestNode leader = cluster.directoryLeader();
    return cluster.nodes.stream().filter(node -> node != leader).findFirst().orElseThrow();
  }

  private List<AdminReply> atOnce(IntFunction<AdminRequest> request) {
    var asked =
        IntStream.range(0, 9)
            .mapToObj(i -> cluster.ask(cluster.nodes.get(i % 3), request.apply(i)))
            .toList();
    cluster.run(2_000);
    return asked.stream().map(List::getFirst).toList();
  }

  private static AdminRequest put(
      String name, @Nullable String value, @Nullable String author, int most) {
    return new AdminRequest.PutSetting("token/" + name, value, new TokenTerms(author, most));
  }
}
