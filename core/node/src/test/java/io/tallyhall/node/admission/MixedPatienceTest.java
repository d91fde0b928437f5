package io.tallyhall.node.admission;

import static io.tallyhall.node.admission.FixedCapacityNode.ADDRESS;
import static io.tallyhall.node.admission.VirtualTime.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import io.tallyhall.routing.Resender;
import io.tallyhall.routing.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers who wait 100 ms overload a workspace, in virtual time. Two others wait for 2 s. */
class MixedPatienceTest {
  private static final int DECISIONS_PER_MS = 20;
  private static final int LOAD_MS = 5_000;

  private final VirtualTime time = new VirtualTime();
  private final FixedCapacityNode node = new FixedCapacityNode(time, DECISIONS_PER_MS);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Router> routers = new ArrayList<>();
  private int keys;

  @ParameterizedTest
  @ValueSource(ints = {22, 30})
  void patientCallsAreNotOvertakenUntilTheyAreRefused(int hastyPerMs) {
    Callers patient = new Callers(2, 2_000);
    Callers hasty = new Callers(38, 100);

    for (int ms = 0; ms < LOAD_MS + 3_000; ms++) {
      time.runUntil(ms * MS);
      if (ms < LOAD_MS) {
        patient.charge(1);
        hasty.charge(hastyPerMs);
      }
      node.workForAMillisecond();
    }
    assertThat(patient.allowed).isEqualTo(LOAD_MS);
    assertThat(hasty.allowed).isGreaterThan(LOAD_MS * DECISIONS_PER_MS * 6 / 10);
  }

  private final class Callers {
    private final List<Resender> clients = new ArrayList<>();
    private final long timeoutMs;
    int allowed;

    Callers(int count, long timeoutMs) {
      this.timeoutMs = timeoutMs;
      List<String> nodes = List.of(ADDRESS);
      for (int i = 0; i < count; i++) {
        int own = routers.size();
        var router = new Router(node.connect(() -> routers.get(own)), time, random, nodes, 1 << 20);
        router.learn(new Route(1, Bounds.ALL, 1, 1, ADDRESS, nodes));
        routers.add(router);
        clients.add(new Resender(router, time, random, 1 << 19));
      }
    }

    void charge(int calls) {
      for (int i = 0; i < calls; i++) {
        clients
            .get(random.nextInt(clients.size()))
            .send(
                Request.Decide.charge("w", "k" + keys++, Amounts.of("tokens", 1)),
                timeoutMs,
                answer -> allowed += answer.status() == Status.ALLOWED ? 1 : 0);
      }
    }
  }
}
