package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class RestoreCommandTest {
  @Test
  void theWebhookIsKeptUnlessItIsLeftOut() {
    assertThat(keepsWebhook("backup")).isTrue();
    assertThat(keepsWebhook("backup", "--without-webhook")).isFalse();
  }

  private static boolean keepsWebhook(String... arguments) {
    return CommandLine.populateCommand(new RestoreCommand(), arguments).options().keepsWebhook();
  }
}
