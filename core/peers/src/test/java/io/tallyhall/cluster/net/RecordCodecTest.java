package io.tallyhall.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecordCodecTest {
  private record Figure(int value) {}

  private final RecordCodec<Figure> codec = new RecordCodec<>(Figure.class, true);

  @Test
  void aRepeatedValueIsNotEncodedOrDecodedAgain() {
    byte[] json = codec.write(new Figure(1));
    Figure read = codec.read(json);

    assertThat(codec.write(new Figure(1))).isSameAs(json);
    assertThat(codec.read(json.clone())).isSameAs(read);
  }

  @Test
  void oldValuesAreForgottenAndAllComeBackRight() {
    byte[] first = codec.write(new Figure(0));
    for (int i = 1; i <= RecordCodec.MAX_REMEMBERED; i++) {
      assertThat(codec.read(codec.write(new Figure(i)))).isEqualTo(new Figure(i));
    }

    assertThat(codec.write(new Figure(0))).isNotSameAs(first).isEqualTo(first);
  }
}
