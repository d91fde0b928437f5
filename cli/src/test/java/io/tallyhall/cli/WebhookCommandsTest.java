package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** These clusters have no limit with alerts, so they send nothing. */
class WebhookCommandsTest {
  private static final String URL = "http://shop.invalid/alerts";

  /** What release 0.6.0 made of that URL, on a cluster without credentials. */
  private static final String GUESSABLE = "whsec_EDWCJGAVADZ0ApRWPle8BPIgTUacZIdXKScYKjBAWbw=";

  @TempDir Path dir;

  @Test
  void aSecretIsRandomAndStaysUntilItIsReplaced() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1)) {
      cluster
          .http(0)
          .post("/v1/admin/backup/webhook", "{'url':'%s','secret':'%s'}".formatted(URL, GUESSABLE))
          .expect(200, "ok");
      String first = secret(cluster, "show");
      assertThat(first).startsWith("whsec_").isNotEqualTo(GUESSABLE);
      assertThat(secret(cluster, "set " + URL)).isEqualTo(first);

      String second = secret(cluster, "set " + URL + " --new-secret");
      assertThat(second).isNotEqualTo(first).isEqualTo(secret(cluster, "show"));

      CommandResult.against(cluster.url(0), "webhook delete").ok();
      assertThat(secret(cluster, "set " + URL)).isNotIn(GUESSABLE, first, second);
    }
  }

  private static String secret(ProcessCluster cluster, String words) throws Exception {
    return CommandResult.against(cluster.url(0), "webhook " + words + " --json")
        .json()
        .path("secret")
        .asText();
  }
}
