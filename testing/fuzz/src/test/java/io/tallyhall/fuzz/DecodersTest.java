package io.tallyhall.fuzz;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.bytes.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DecodersTest {
  private static final int MUTANTS = 2_000;
  private static final byte[] EDGES = {0, 1, 2, 0x7f, (byte) 0x80, (byte) 0xff, '"', '-', '9', '}'};

  private static List<byte[]> traffic;

  @BeforeAll
  static void recordTraffic() throws IOException {
    traffic = SampleTraffic.record();
  }

  static List<Decoder> decoders() {
    return Decoders.all();
  }

  @ParameterizedTest
  @MethodSource("decoders")
  void anyBytesAreRefusedCleanlyOrGiveAValueThatSurvivesARoundTrip(Decoder decoder) {
    List<byte[]> samples = new ArrayList<>(Samples.find(decoder, traffic));

    samples.add(new byte[64]);
    SplittableRandom random = new SplittableRandom(decoder.name().hashCode());
    for (int i = 0; i < MUTANTS; i++) {
      byte[] mutant = mutate(samples.get(random.nextInt(samples.size())), random);
      decoder.check(mutant).filter(_ -> random.nextInt(8) == 0).ifPresent(samples::add);
    }
  }

  @Test
  void aDecoderThatCrashesOrChangesItsValueIsCaught() {
    Decoder crashes = new Decoder("crashes", bytes -> bytes[1]);
    Decoder drifts =
        new Decoder(
            "drifts", bytes -> bytes[0] + 1, value -> new byte[] {((Integer) value).byteValue()});
    assertThatThrownBy(() -> crashes.check(new byte[1])).hasMessageContaining("IndexOutOfBounds");
    assertThatThrownBy(() -> drifts.check(new byte[1])).hasMessageContaining("changes");
  }

  private static byte[] mutate(byte[] sample, RandomGenerator random) {
    int at = random.nextInt(sample.length + 1);
    ByteWriter out = new ByteWriter().raw(sample, 0, at);
    switch (random.nextInt(5)) {
      case 0 -> out.u8(random.nextInt());
      case 1 -> out.u8(EDGES[random.nextInt(EDGES.length)]);
      case 2 -> out.varint(random.nextLong() >> random.nextInt(Long.SIZE));
      case 3 -> out.raw(sample, at / 2, Math.min(at - at / 2, random.nextInt(32)));
      default -> {}
    }
    int resume = Math.min(sample.length, at + (random.nextInt(4) == 0 ? random.nextInt(64) : 1));
    return out.raw(sample, resume, sample.length - resume).toArray();
  }
}
