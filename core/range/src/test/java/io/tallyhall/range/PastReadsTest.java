package io.tallyhall.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
}
