package io.tallyhall.cluster.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.cluster.placement.Splitter;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordJsonTest {
  record Older(long id) {}

  record Newer(
      long id,
      int count,
      boolean flag,
      String text,
      List<Older> list,
      SortedMap<String, String> map,
      @Nullable List<Long> optionalList,
      @Nullable Older optional) {}

  record Wrapper(Older required) {}

  @Test
  void eachOfTwoReleasesReadsWhatTheOtherWrote() {
    Newer read = RecordJson.read(RecordJson.write(new Older(7)), Newer.class);

    assertThat(read).isEqualTo(new Newer(7, 0, false, "", List.of(), new TreeMap<>(), null, null));
    assertThat(RecordJson.read(RecordJson.write(read), Older.class)).isEqualTo(new Older(7));
  }

  @Test
  void aSplitRequestCrossesBetweenFormats2And3() {
    record Format2(
        long group, Bounds bounds, List<Position> points, Position stalled, long stallMillis) {}
    var request = new Splitter.SplitRequest(7, Bounds.ALL, List.of(Position.home("hot")));

    Format2 read = RecordJson.read(RecordJson.write(request), Format2.class);

    assertThat(read).isEqualTo(new Format2(7, Bounds.ALL, request.points(), Position.MIN, 0));
    assertThat(RecordJson.read(RecordJson.write(read), Splitter.SplitRequest.class))
        .isEqualTo(request);
  }

  @Test
  void aRecordThatHasNoDefaultIsRequired() {
    for (String json : List.of("{}", "{\"required\": null}")) {
      assertThatThrownBy(() -> RecordJson.read(json.getBytes(UTF_8), Wrapper.class))
          .isInstanceOf(MalformedException.class)
          .hasMessageContaining("required");
    }
  }
}
