package io.tallyhall.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PurgedSpan;
import java.util.List;
import org.junit.jupiter.api.Test;

class PurgedPeriodsJsonTest {
  @Test
  void aListOfWorkspacesHasThemOnlyIfThereAreAny() {
    assertThat(pageWith()).doesNotContain("purged");
    assertThat(pageWith(new PurgedSpan(0, 1_000)))
        .contains(
            "\"purged_periods\":[{\"ended_from\":\"1970-01-01T00:00:00Z\",\"ended_through\":\"1970-01-01T00:00:01Z\"}]");
  }

  private static String pageWith(PurgedSpan... spans) {
    var response =
        Responses.asOf(new Answer.Workspaces(List.of(), List.of(), null, List.of(spans)), null);
    String body = response.content().toString(UTF_8);
    response.release();
    return body;
  }
}
