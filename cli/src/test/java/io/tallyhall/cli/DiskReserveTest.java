package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.server.Server;
import io.tallyhall.server.runtime.Halt;
import io.tallyhall.server.runtime.WarmUp;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;
import picocli.CommandLine;

class DiskReserveTest {
  private static final int LANES = 8;

  @Test
  void theFreeDiskThatANodeNeedsDoesNotGrowWithItsLanes(@TempDir Path dir) throws Exception {
    Process node =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx512m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                NodeJvm.classPath(),
                UnstartedNode.class.getName(),
                "--name=n1",
                "--data=" + dir.resolve("data"),
                "--lanes=" + LANES)
            .redirectErrorStream(true)
            .start();

    List<String> output = node.inputReader().lines().toList();

    assertThat(node.waitFor()).as("%s", output).isZero();
    assertThat(output).contains("reserves: " + Collections.nCopies(LANES, 256L << 20));
  }

  /**
   * Assembles a server without opening its ports, and prints the reserve of each lane's store. It
   * reads private fields, since only a small volume shows the reserve from outside.
   */
  static final class UnstartedNode {
    private UnstartedNode() {}

    public static void main(String[] options) {
      Thread.setDefaultUncaughtExceptionHandler(Halt::because);
      Server server =
          ReflectionSupport.newInstance(
              Server.class,
              CommandLine.populateCommand(new NodeCommand(), options).settings(),
              new WarmUp(Duration.ZERO, 0, _ -> {}));
      FieldSupport fields = FieldSupport.extraction();
      List<?> lanes = fields.fieldValue("node.lanes", List.class, server);
      List<Long> reserves =
          lanes.stream()
              .map(
                  lane ->
                      fields.fieldValue("logic.records.settings.reserveBytes", Long.class, lane))
              .toList();
      System.out.println("reserves: " + reserves);
      Halt.with(0);
    }
  }
}
