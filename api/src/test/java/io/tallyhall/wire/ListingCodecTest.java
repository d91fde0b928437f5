package io.tallyhall.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.PurgedSpan;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListingCodecTest {
  @Test
  void purgedPeriodsCrossTheWire() {
    var codec = new ListingCodec();
    Request request = new Request.ListWorkspaces(Position.MIN, 10, true);
    Answer answer =
        new Answer.Workspaces(
            List.of("a"), List.of("b"), Position.MAX, List.of(new PurgedSpan(5, 9)));
    var out = new ByteWriter();
    assertThat(codec.write(request, out)).isTrue();
    assertThat(codec.write(answer, Hello.VERSION, out)).isTrue();

    var in = new ByteReader(out.toArray());
    assertThat(codec.readRequest(in.u8(), in)).isEqualTo(request);
    assertThat(codec.readAnswer(in.u8(), in)).isEqualTo(answer);
  }
}
