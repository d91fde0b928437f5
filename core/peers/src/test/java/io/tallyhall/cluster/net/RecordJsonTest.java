package io.tallyhall.cluster.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.bytes.MalformedException;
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
  void aRecordThatHasNoDefaultIsRequired() {
    for (String json : List.of("{}", "{\"required\": null}")) {
      assertThatThrownBy(() -> RecordJson.read(json.getBytes(UTF_8), Wrapper.class))
          .isInstanceOf(MalformedException.class)
          .hasMessageContaining("required");
    }
  }
}
