package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class DrainCommandTest {
  @Test
  void aWaitFailsOnceTheDrainIsGone() {
    assertThatThrownBy(() -> awaitThrough("down", "up", "drained"))
        .hasMessageContaining("no longer draining");
  }

  @Test
  void aWaitFailsIfTheNodeStaysDown() {
    assertThatThrownBy(() -> awaitThrough("down", "down", "drained"))
        .hasMessageContaining("node3 is down");
  }

  @Test
  void aWaitOutlastsShortRestarts() throws IOException {
    assertThat(awaitThrough("down", "draining", "down", "drained")).isEqualTo("node3 is drained");
  }

  private static String awaitThrough(String... states) throws IOException {
    var command = CommandLine.populateCommand(new ClusterCommands.Drain(), "node3", "--timeout=1");
    Iterator<String> next = List.of(states).iterator();
    try (var node =
        new ScriptedNode(
            it ->
                it.putArray("nodes").addObject().put("name", "node3").put("state", next.next()))) {
      return command.awaitEmpty(node.api()).path("message").asText();
    }
  }
}
