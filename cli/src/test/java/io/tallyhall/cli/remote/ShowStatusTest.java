package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class ShowStatusTest {
  @Test
  void aNodeThatReachesNoMajorityDoesNotSpeakForTheOthers() {
    assertThat(outageShownWith(1))
        .startsWith("unavailable through this node")
        .contains("cut off")
        .doesNotContain("no range can decide");
    assertThat(outageShownWith(2))
        .startsWith("unavailable: no range can decide")
        .doesNotContain("cut off");
  }

  @Test
  void aNodeThatKnowsTooLittleDoesNotSpeakForEveryRange() {
    ObjectNode health = JsonNodeFactory.instance.objectNode();
    health.put("partial", true).put("nodes", 3).put("nodes_up", 3);

    assertThat(shown(health.put("state", "degraded"))).startsWith("degraded, or worse");
    assertThat(shown(health.put("state", "unavailable").put("ranges", 0)))
        .startsWith("unavailable through this node");
  }

  private static String outageShownWith(int nodesUp) {
    ObjectNode health = JsonNodeFactory.instance.objectNode();
    health.put("state", "unavailable").put("stale", true).put("nodes", 3).put("nodes_up", nodesUp);
    return shown(health);
  }

  private static String shown(ObjectNode health) {
    StringWriter shown = new StringWriter();
    new ClusterCommands.ShowStatus().show(health, new PrintWriter(shown));
    return shown.toString();
  }
}
