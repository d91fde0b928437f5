package io.tallyhall.cluster.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.routes.LocalReplicas;
import java.lang.reflect.Proxy;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecordSizesTest {
  private static final long FREE_BYTES = 200;

  @Test
  void theLanesOfANodeCountItsFreeRoomOnlyOnce() {
    Storage fuller = laneWith(700);
    Storage emptier = laneWith(100);

    assertThat(fuller.capacity() + emptier.capacity()).isEqualTo(700 + 100 + FREE_BYTES);
    assertThat(fuller.isNearlyFull()).isTrue();
    assertThat(emptier.isNearlyFull()).isFalse();
  }

  private static Storage laneWith(long bytes) {
    var onlyCapacity =
        (LocalRanges)
            Proxy.newProxyInstance(
                LocalRanges.class.getClassLoader(),
                new Class<?>[] {LocalRanges.class},
                (_, _, _) -> bytes + FREE_BYTES);
    var sizes = new RecordSizes(new LocalReplicas(1), onlyCapacity);
    sizes.expect(7, bytes);
    sizes.measure(Set.of(7L), 2);
    return sizes.storage();
  }
}
