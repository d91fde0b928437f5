package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.admin.TokenTerms;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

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
  void tokensMadeAtOnceKeepToTheirBound() {
    assertThat(atOnce(i -> put("app" + i, "secret", null, 4)))
        .filteredOn(Done.class::isInstance)
        .hasSize(4);
  }

  @Test
  void aRepeatOfATokensMakingSucceeds() {
    assertThat(atOnce(_ -> put("app", "secret", null, 1))).allMatch(Done.class::isInstance);
  }

  @Test
  void aRevokedTokenMakesNoOtherThroughANodeThatHasNotHeard() {
    TestNode leader = cluster.directoryLeader();
    TestNode stale =
        cluster.nodes.stream().filter(node -> node != leader).findFirst().orElseThrow();
    cluster.admin(leader, put("ops", "ops secret", null, 1_000), Done.class);
    cluster.run(2_000);
    cluster.cutOff.add(stale);
    cluster.admin(leader, put("ops", null, null, 1_000), Done.class);
    assertThat(stale.cluster.sharedSettings().values()).containsKey("token/ops");
    cluster.cutOff.clear();

    Failed failed = cluster.admin(stale, put("back", "door", "ops", 1_000), Failed.class);

    assertThat(failed.status()).isEqualTo(Status.UNAUTHORIZED);
    assertThat(leader.cluster.sharedSettings().values()).isEmpty();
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
