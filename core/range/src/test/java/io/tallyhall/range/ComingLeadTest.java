package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls that reach a node just before it leads their range. */
class ComingLeadTest {
  private final Rig rig = Rig.withLimit(100, 1);
  private final Rig.Range range = rig.ranges.getFirst();

  @BeforeEach
  void follow() {
    range.machine.follow();
    rig.routes = _ -> new Route(range.group(), Bounds.ALL, 1, 1, null, List.of());
  }

  @Test
  void aCallWaitsForTheLeadAndIsDecidedOnce() {
    rig.aboutToLead = true;
    List<Answer> answers = charge();

    range.machine.lead(range);
    rig.pass(200);

    assertThat(answers).extracting(Answer::status).containsExactly(Status.ALLOWED);
  }

  @Test
  void theWaitEndsIfTheLeadDoesNotCome() {
    rig.aboutToLead = true;
    List<Answer> answers = charge();

    rig.pass(99);
    assertThat(answers).isEmpty();
    rig.pass(1);

    assertThat(answers).extracting(Answer::status).containsExactly(Status.MOVING);
  }

  @Test
  void noCallWaitsForALeadThatIsNotComing() {
    assertThat(charge()).extracting(Answer::status).containsExactly(Status.MOVING);
  }

  private List<Answer> charge() {
    return rig.send(Request.Decide.charge(SHOP, "key", tokens(1)));
  }
}
