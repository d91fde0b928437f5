package io.tallyhall.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RouteMapTest {
  private static final int SLOTS = 24;

  @Test
  void aParentLivesOnWhereNoChildIsKnownYet() {
    RouteMap map = new RouteMap();
    Route parent = route(0, 20, 1);
    Route child = route(5, 9, 2);
    map.put(child);
    map.put(parent);
    assertThat(Stream.of(4, 5, 9, 10, 21).map(slot -> map.get(at(slot))))
        .containsExactly(parent, child, child, parent, null);
  }

  @Test
  void agreesWithOneSlotPerPosition() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      RouteMap map = new RouteMap();
      Route[] model = new Route[SLOTS];
      for (int step = 0; step < 40; step++) {
        int first = random.nextInt(SLOTS);
        int last = random.nextInt(first, SLOTS);
        Route route = route(first, last, random.nextInt(2 + step / 4));
        map.put(route);
        for (int i = first; i <= last; i++) {
          model[i] =
              model[i] == null || model[i].generation() <= route.generation() ? route : model[i];
        }
        assertThat(IntStream.range(0, SLOTS).mapToObj(i -> map.get(at(i))))
            .as("seed %d", seed)
            .containsExactly(model);
      }
    }
  }

  @Test
  void routesReachBothEndsOfTheKeyspaceAndOnlyAnotherLeaderIsAChange() {
    RouteMap map = new RouteMap();
    Route whole = new Route(1, Bounds.ALL, 2, 0, "a", List.of());

    assertThat(map.put(route(5, 9, 1))).isTrue();
    assertThat(map.put(whole)).isTrue();
    assertThat(map.put(whole)).isFalse();
    assertThat(map.put(route(5, 9, 1))).isFalse();

    assertThat(Stream.of(Position.MIN, at(7), Position.MAX).map(map::get)).containsOnly(whole);
  }

  private static Position at(int slot) {
    return new Position(0, 0, slot);
  }

  private static Route route(int first, int last, long generation) {
    return new Route(1, new Bounds(at(first), at(last)), generation, 0, null, List.of());
  }
}
