package io.tallyhall.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.wire.RequestCodec;
import org.junit.jupiter.api.Test;

class OlderNodeFallbackTest {
  @Test
  void aLeaderOfTheLastReleaseGetsThePutInItsOwnForm() {
    RoutingFixture stage = RoutingFixture.ledByA();
    var whole =
        new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 5, null, 1).withTicket(7);
    var omitting = whole.omitting(Omitted.unusedBy(whole.terms()));
    var made = new Answer.Limit("t", whole.spec(), 5, 1);
    stage.resender.send(omitting, 10_000, stage.answers::add);

    assertThat(
            stage
                .answerNext(new Answer.Refused(Status.INVALID, RequestCodec.UNKNOWN_TAG + 70))
                .request())
        .isEqualTo(omitting);
    assertThat(stage.answerNext(made).request()).isEqualTo(whole);
    assertThat(stage.answers).containsExactly(made);
  }
}
