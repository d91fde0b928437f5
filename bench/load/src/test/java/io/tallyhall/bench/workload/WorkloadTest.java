package io.tallyhall.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.tallyhall.bench.json.StrictJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  private static final Path WORKLOADS = Path.of("../../workloads");

  @Test
  void everyWorkloadOfTheProjectIsValid() throws IOException {
    try (Stream<Path> files = Files.walk(WORKLOADS)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".json")).toList()) {
        assertThat(Workload.read(file).name() + ".json").isEqualTo(file.getFileName().toString());
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "zipf"         | "zpif"         | groups[1].zpif: unknown field
          "count": 1,    | "count": 1.5,  | groups[0].count
          "count": 1,    | "count": 0,    | count must be from 1
          "charge": 0.69 | "charge": 0.5  | groups[1].mix: the shares of mix must sum to 1
          "uuid4"        | "uuid5"        | groups[0].keys.shape
          "uuid4"        | null           | /groups/0/keys/shape must not be null
          "lognormal"    | "normal"       | groups[0].amount: a distribution is
          "ways": 32     | "for_s": 32    | ways
          "do": "split"  | "do": "merge"  | events[1]
          "at_s": 25     | "at_s": 61     | at_s must be from 0 to 60
          "format": 1    | "format": 2    | format must be 1
          "name": "quillbyte" | "name": "other" | an event names quillbyte, which is no group
          """)
  void aMistakeIsNamed(String right, String wrong, String message) throws IOException {
    String text = Files.readString(WORKLOADS.resolve("hot-split.json"));
    assertThat(text).contains(right);
    assertThatThrownBy(() -> Workload.parse(text.replace(right, wrong)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2.5                                | 3
          {"uniform": [0, 10]}               | 5.5
          {"lognormal": [1000, 0.5, 1e9]}    | 1133.6
          {"pareto": [1000, 1, 10000]}       | 3303.1
          {"choice": [[3, 0], [1, 100]]}     | 25
          """)
  void drawsAreCappedThenRoundedUp(String json, double mean) throws IOException {
    assertThat(StrictJson.MAPPER.readValue(json, Distribution.class).mean())
        .isCloseTo(mean, within(mean / 100));
  }

  @Test
  void changesSelectByNameIndexOrAll() throws IOException {
    Workload changed =
        Workload.read(
            WORKLOADS.resolve("hot-split.json"),
            "groups.*.client.protocol=http_batch",
            "groups.neighbours.rate=7",
            "groups.0.client.hedge=null",
            "events.+={\"at_s\": 1, \"do\": \"kill\", \"server\": \"any\"}");
    assertThat(changed.groups())
        .allMatch(group -> group.client().protocol() == Client.Protocol.HTTP_BATCH);
    assertThat(changed.groups())
        .extracting(group -> group.rate().peak())
        .containsExactly(80_000.0, 7.0);
    assertThat(changed.groups().getFirst().client().hedge()).isNull();
    assertThat(changed.events()).hasSize(3).first().isEqualTo(new Event.Kill(1, "any"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seed                                     | write PATH=VALUE
          seed=                                    | the value is missing
          groups.nobody.rate=1                     | the list has no nobody
          groups.0.clinet.callers=1                | nothing there can have callers
          groups.0.client.calers=1                 | calers: unknown field
          groups.0.mix={                           | groups.0.mix: not JSON
          events.+={"do":"kill","server":"any"}    | events[2]: at_s is missing
          steps=[{"do":"expect","that":"spread"}]  | group goes with hot and spread
          """)
  void aMistakenChangeIsNamed(String change, String message) {
    assertThatThrownBy(() -> Workload.read(WORKLOADS.resolve("hot-split.json"), change))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }

  @Test
  void ratesRampStepAndStayFlatBeyondTheEnds() throws IOException {
    RateCurve curve =
        StrictJson.MAPPER.readValue("[[2, 10], [4, 30], [4, 0], [6, 0], [6, 5]]", RateCurve.class);
    assertThat(curve.arrivals(0, 8)).isEqualTo(20 + 40 + 10);
    assertThat(curve.after(0, 35)).isCloseTo(3, within(1e-9));
    assertThat(curve.after(3, 30)).isCloseTo(7, within(1e-9));
    assertThat(RateCurve.burst(1, 2, 10).after(0, 11)).isInfinite();
  }

  @Test
  void keysHaveTheirShape() {
    assertThat(
            java.util
                .UUID
                .fromString(new KeyShapes(KeyShapes.Shape.UUID4, null, null).tail(1, 2, 3))
                .version())
        .isEqualTo(4);
    assertThat(new KeyShapes(KeyShapes.Shape.UUID7, null, null).tail(1, 2, 0xabc))
        .startsWith("00000000-0abc-7");
    assertThat(new KeyShapes(KeyShapes.Shape.HEX, null, null).tail(1, 2, 3))
        .matches("[0-9a-f]{64}");
    KeyShapes padded = new KeyShapes(KeyShapes.Shape.SEQUENTIAL, "req_", 20);
    assertThat(padded.head() + padded.tail(1, 42, 3)).isEqualTo("req_xxxx000000000042");
  }
}
