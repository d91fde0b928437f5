package io.tallyhall.range;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.ListMembers;
import io.tallyhall.api.ListSubjects;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The list of members across an upgrade and a purge. {@link SubjectsModelTest} has the rest. */
class MembersTest {
  private static final ListMembers OF_ANN = new ListMembers(Rig.SHOP, Party.of("ann"), 10);

  private final Rig rig = new Rig(7);

  @Test
  void aMemberFromFormat7IsListedWithoutANameUntilItsNextWorkOrOverride() {
    limitEachMember();
    charge("a", "phone", 1);
    charge("b", "desk", 2);
    override("van", 50);
    assertThat(rig.ask(OF_ANN).status()).isEqualTo(Status.BUSY);

    rig.clusterFormat = 8;
    assertThat(listed()).containsExactlyInAnyOrder("null 1 {}", "null 2 {}", "null 0 {keys=50}");
    charge("c", "phone", 4);
    override("van", 60);
    rig.split(3);
    rig.settle();
    List.copyOf(rig.ranges).forEach(range -> range.changeLeader(true));
    rig.settle();
    assertThat(listed()).containsExactlyInAnyOrder("phone 5 {}", "null 2 {}", "van 0 {keys=60}");
    rig.assertSound();
  }

  @Test
  void membersAreNoSubjectsAndEndWithAPurge() {
    rig.clusterFormat = 8;
    limitEachMember();
    charge("a", "phone", 1);
    var subjects =
        (Answer.Subjects) rig.ask(new ListSubjects(Rig.SHOP, Position.home(Rig.SHOP), 9));
    assertThat(subjects.subjects()).isEmpty();

    assertThat(rig.ask(WorkspaceChange.delete(Rig.SHOP, true, 0)).status()).isEqualTo(Status.OK);
    for (int hour = 0; hour < 60; hour++) {
      rig.skipTo(rig.millis() + TimeUnit.HOURS.toMillis(1));
      rig.ask(OF_ANN);
      rig.pass(1_000);
    }
    assertThat(rig.ask(OF_ANN).status()).isEqualTo(Status.NOT_FOUND);
    limitEachMember();
    assertThat(listed()).isEmpty();
  }

  @Test
  void aCursorIsGoodOnlyForItsSubject() {
    assertThatThrownBy(() -> OF_ANN.from(Party.of("bob").positionIn(Rig.SHOP)))
        .hasMessage("cursor belongs to another subject");
  }

  private void limitEachMember() {
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.LIFETIME).withPer(Per.MEMBER);
    assertThat(rig.ask(new Request.PutLimit(Rig.SHOP, "keys", spec, 10, null, 0)).status())
        .isEqualTo(Status.OK);
  }

  private void charge(String key, String member, long amount) {
    rig.ask(Request.Decide.charge(Rig.SHOP, key, Rig.tokens(amount)).by(Party.of("ann", member)));
  }

  private void override(String member, long size) {
    rig.ask(new SetOverride(Rig.SHOP, Party.of("ann", member), "keys", size, 0));
  }

  private List<String> listed() {
    return ((Answer.Members) rig.ask(OF_ANN))
        .members().stream()
            .map(it -> it.name() + " " + it.usage().getFirst().used() + " " + it.overrides())
            .toList();
  }
}
