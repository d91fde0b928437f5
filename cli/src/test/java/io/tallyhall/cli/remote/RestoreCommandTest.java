package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class RestoreCommandTest {
  @Test
  void theClusterDecidesAboutTheWebhookUnlessAnOptionDoes() {
    assertThat(keepsWebhook("backup")).isNull();
    assertThat(keepsWebhook("backup", "--with-webhook")).isTrue();
    assertThat(keepsWebhook("backup", "--without-webhook")).isFalse();
  }

  private static @Nullable Boolean keepsWebhook(String... arguments) {
    return CommandLine.populateCommand(new RestoreCommand(), arguments).options().keepsWebhook();
  }
}
