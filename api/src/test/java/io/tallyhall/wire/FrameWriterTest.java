package io.tallyhall.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import java.io.ByteArrayOutputStream;
import org.junit.jupiter.api.Test;

class FrameWriterTest {
  private static final Answer GOOD = new Answer.Refused(Status.NOT_FOUND, "no such key");

  @Test
  @SuppressWarnings("NullAway")
  void anAnswerThatCannotBeEncodedLeavesNothingInItsFrame() {
    Answer unencodable = new Answer.Refused(Status.INVALID, null);
    var interrupted = new FrameWriter();
    var plain = new FrameWriter();

    interrupted.answer(1, GOOD);
    assertThatThrownBy(() -> interrupted.answer(2, unencodable))
        .isInstanceOf(NullPointerException.class);
    interrupted.answer(3, GOOD);
    plain.answer(1, GOOD);
    plain.answer(3, GOOD);

    assertThat(bytesOf(interrupted)).isEqualTo(bytesOf(plain));
  }

  private static byte[] bytesOf(FrameWriter frames) {
    var bytes = new ByteArrayOutputStream();
    frames.drainTo(bytes::write);
    return bytes.toByteArray();
  }
}
