package io.tallyhall.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.platform.Zones;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PastReadsTest {
  @Test
  void aFloodOfReadsOfThePastIsRefusedAndOtherCallsAreNot() {
    Rig rig = Rig.withLimit(100, 1);
    for (int i = 1; i < 64; i++) {
      rig.put("limit" + i, 100);
    }
    Request past = new Request.ReadUsage(Rig.SHOP, rig.millis() - 1, true);

    List<List<Answer>> flood = Stream.generate(() -> rig.send(past)).limit(500).toList();
    List<Answer> present = rig.send(new Request.ReadUsage(Rig.SHOP, null));
    rig.settle();

    assertThat(flood.stream().map(rig::await).filter(answer -> answer.status() != Status.BUSY))
        .hasSizeBetween(10, 50);
    assertThat(rig.await(present).status()).isEqualTo(Status.OK);
    assertThat(rig.charge("key", 1).status()).isEqualTo(Status.ALLOWED);
    rig.pass(1_000);
    assertThat(rig.await(rig.send(past)).status()).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aReadWalksBackThroughThePeriodsOnceAsItsPriceAssumes(int ways) {
    Rig rig = Rig.withLimit(100, ways);
    var computed = new AtomicInteger();
    rig.zones =
        name -> {
          computed.incrementAndGet();
          return Zones.UTC_ONLY.find(name);
        };
    long threeYearsAgo = rig.millis() - Duration.ofDays(3 * 365).toMillis();

    Answer answer = rig.ask(new Request.ReadUsage(Rig.SHOP, threeYearsAgo, true));

    assertThat(answer.status()).isEqualTo(Status.OK);
    assertThat(computed).hasValueBetween(36, 2 * 36 - 1);
  }
}
