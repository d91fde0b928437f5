package io.tallyhall.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangeMapTest {
  private static final int SLOTS = 24;

  @Test
  void aParentLivesOnWhereNoChildIsKnownYet() {
    RangeMap<Route> map = RangeMap.ofRoutes();
    Route parent = route(0, 20, 1);
    Route child = route(5, 9, 2);
    map.put(child);
    assertThat(map.put(parent)).isTrue();
    assertThat(map.put(parent)).isFalse();

    assertThat(map.get(at(5))).isEqualTo(child);
    assertThat(map.get(at(10))).isEqualTo(parent);
    assertThat(map.get(at(21))).isNull();
    assertThat(map.values()).containsExactly(parent, child);
    assertThat(map.from(at(6), 1)).containsExactly(child);
  }

  @Test
  void agreesWithOneSlotPerPosition() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      RangeMap<Route> map = RangeMap.ofRoutes();
      Route[] model = new Route[SLOTS];
      for (int step = 0; step < 40; step++) {
        int first = random.nextInt(SLOTS);
        int last = random.nextInt(first, SLOTS);
        Route route = route(first, last, random.nextInt(2 + step / 4));
        Route[] before = model.clone();
        if (random.nextInt(10) == 0) {
          Arrays.fill(model, first, last + 1, null);
          map.remove(route.bounds());
        } else {
          for (int i = first; i <= last; i++) {
            model[i] =
                model[i] == null || model[i].generation() <= route.generation() ? route : model[i];
          }
          assertThat(map.put(route)).as("seed %d", seed).isEqualTo(!Arrays.equals(before, model));
        }
        assertThat(IntStream.range(0, SLOTS).mapToObj(i -> map.get(at(i))))
            .as("seed %d", seed)
            .containsExactly(model);
      }
    }
  }

  private static Position at(int slot) {
    return new Position(0, 0, slot);
  }

  private static Route route(int first, int last, long generation) {
    return new Route(1, new Bounds(at(first), at(last)), generation, 0, null, List.of());
  }
}
