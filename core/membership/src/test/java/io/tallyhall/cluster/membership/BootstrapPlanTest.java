package io.tallyhall.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangeDescriptor;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BootstrapPlanTest {
  private static final int FOUNDERS = 2_550;

  @Test
  void eachRangeOfALargeFoundingIsWorkedOutOnceForAllItsVoters() {
    List<Member> founders = IntStream.rangeClosed(1, FOUNDERS).mapToObj(this::founder).toList();
    var settings = new BootstrapSettings(List.of("n1:1"), FOUNDERS, 3, 4);

    Map<Long, JoinResponse> responses =
        BootstrapPlan.draw(founders, Purpose.USE, settings, new Random(1)).responses();

    Set<RangeDescriptor> made = Collections.newSetFromMap(new IdentityHashMap<>());
    responses.values().forEach(response -> made.addAll(response.founded()));
    assertThat(made)
        .hasSize(1 + 4 * FOUNDERS)
        .allMatch(
            range ->
                range.voters().size() == 3
                    && range.voters().stream()
                        .allMatch(voter -> responses.get(voter).founded().contains(range)));
  }

  private Member founder(int id) {
    String name = "n" + id;
    int machine = id / 3;
    return new Member(
        id,
        1,
        name,
        name + ":3",
        name + ":2",
        name + ":1",
        "zone" + machine % 3,
        "machine" + machine,
        ClusterFormat.NEWEST,
        0,
        1);
  }
}
