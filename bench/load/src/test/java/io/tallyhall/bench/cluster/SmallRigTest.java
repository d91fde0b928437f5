package io.tallyhall.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class SmallRigTest {
  @TempDir Path folder;

  @Test
  void aThiefStopsItsVictimAndLeavesItRunningEvenWhenInterrupted() throws Exception {
    var victim = new TargetProcess(List.of("sleep", "600"), folder, folder.resolve("log"));
    victim.restart();
    try (var thread = Executors.newSingleThreadExecutor()) {
      var theft =
          thread.submit(
              () -> {
                Thief.rob(victim, 0.99, 1_000, 600, new Random(1));
                return null;
              });
      awaitState(victim, "T");
      theft.cancel(true);
      awaitState(victim, "S");
    } finally {
      victim.kill();
    }
  }

  @Test
  void aChargedProgramHasTheLibrary() throws Exception {
    var options = new ClusterOptions();
    assertThat(PacketCost.launcher(options, folder)).isEmpty();

    options.packetMicros = 25;
    List<String> command =
        Stream.concat(
                PacketCost.launcher(options, folder).stream(), Stream.of("cat", "/proc/self/maps"))
            .toList();
    assertThat(Commands.run(command)).contains("packet-cost.so");
  }

  @Test
  void aGivenClusterCannotBeCharged() {
    var options = new ClusterOptions();
    options.cluster = "cluster.json";
    options.syncMicros = 700;
    assertThatThrownBy(() -> PacketCost.check(options)).hasMessageContaining("that bench starts");
  }

  private static void awaitState(TargetProcess process, String state)
      throws IOException, InterruptedException {
    Path stat = Path.of("/proc", Long.toString(process.pid()), "stat");
    Poll.until(
        Duration.ofMinutes(2),
        () ->
            Files.readString(stat).contains(") " + state + " ")
                ? Optional.empty()
                : Optional.of("its state is not " + state));
  }
}
