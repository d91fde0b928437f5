package io.tallyhall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Seeds that show known issues. Any change to the core can hide one without fixing it. */
class OpenSeedsTest {
  @ParameterizedTest
  @CsvSource({
    "66111066, stuck at mending with no call",
    "66112860, stuck at ending the calls under way"
  })
  void expectedToFail(String seed, String failure) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);

    new CommandLine(new SimulateCommand()).setOut(writer).setErr(writer).execute("--seed", seed);

    assertThat(output.toString()).contains(failure);
  }
}
