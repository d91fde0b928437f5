package io.tallyhall.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameSplitterTest {
  private final List<byte[]> bodies = new ArrayList<>();
  private int keptBytes;
  private final FrameSplitter splitter =
      new FrameSplitter(
          1_000,
          (bytes, at, length) -> bodies.add(Arrays.copyOfRange(bytes, at, at + length)),
          kept -> keptBytes = kept);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 7, 64, 1_003, 5_000})
  void framesComeOutWholeHoweverTheStreamIsCut(int piece) {
    List<byte[]> sent = new ArrayList<>();
    ByteBuffer stream = ByteBuffer.allocate(5_000);
    for (int size : new int[] {0, 1, 1_000, 0, 0, 3, 4, 500, 1_000, 0}) {
      byte[] body = new byte[size];
      new Random(size).nextBytes(body);
      sent.add(body);
      stream.putInt(size).put(body);
    }

    for (int at = 0; at < stream.position(); at += piece) {
      splitter.write(stream.array(), at, Math.min(piece, stream.position() - at));
      assertThat(keptBytes).isLessThanOrEqualTo(2 * (at + piece));
    }

    assertThat(bodies).containsExactlyElementsOf(sent);
    assertThat(keptBytes).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_001, Integer.MAX_VALUE, -1, Integer.MIN_VALUE})
  void aLengthOverTheLimitIsRefusedAsSoonAsItIsWhole(int length) {
    byte[] header = ByteBuffer.allocate(4).putInt(length).array();
    splitter.write(header, 0, 3);

    assertThatThrownBy(() -> splitter.write(header, 3, 1)).hasMessageEndingWith("exceeds 1000");
  }
}
