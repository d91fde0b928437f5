package io.tallyhall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.simulation.faults.Fault;
import io.tallyhall.simulation.world.FaultPoint;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SimulateCommandTest {
  private final StringWriter output = new StringWriter();

  @Test
  void everyPromiseHoldsAndEveryFaultIsReached() {
    assertThat(simulate("--seeds", "200")).as(output::toString).isZero();
    assertThat(output.toString())
        .contains(Stream.of(Fault.values()).map(fault -> "fault " + fault + " ").toList())
        .contains(Stream.of(FaultPoint.values()).map(moment -> "aimed at " + moment + " ").toList())
        .contains("COMMIT with a shortfall", "RECORD with a shortfall", "RESERVE CONFLICT")
        .contains("limit replaced", "PutLimit MISMATCH", "DeleteLimit MISMATCH")
        .contains("backup (later run) killed", "backup of the restored cluster", "salvage finished")
        .contains("restore killed", "restore --work finished", "restored usage checked exactly")
        .contains("restore refused to guess", "restore --work --accept-guesses finished")
        .contains("allowance of calls was spent", "allowance of changes was spent")
        .contains("so it can open no hold", "expired holds are being")
        .contains("CHARGE TOO_OLD", "with a shortfall", "replica dropped", "200 seeds, 0 failed");
  }

  @Test
  void seedsReplayIdenticallyInAnotherProcess() throws IOException, InterruptedException {
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                SimulateCommandTest.class.getName(),
                "--seeds=6",
                "--backups=0.7",
                "--threads=1")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    simulate("--seeds=6", "--backups=0.7", "--threads=2");
    String replay = new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(other.waitFor()).isZero();
    assertThat(replay).contains("digest", "restored usage checked").isEqualTo(output.toString());
  }

  @Test
  void refusesToTraceManySeeds() {
    assertThat(simulate("--seeds=2", "--trace")).isEqualTo(CommandLine.ExitCode.USAGE);
    assertThat(output.toString()).contains("--trace needs a single --seed");
  }

  /** The other process. */
  static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  private int simulate(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return new CommandLine(new SimulateCommand()).setOut(writer).setErr(writer).execute(arguments);
  }
}
