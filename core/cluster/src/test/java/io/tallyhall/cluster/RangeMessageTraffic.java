package io.tallyhall.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Clients that each charge their own share of the workspaces, and all of them the hot one. */
final class RangeMessageTraffic {
  static final String HOT = "hot";
  private static final long GAP_NANOS = 100_000_000;

  /** Calls that have ended. */
  static final class Count {
    long ended;
    long undecided;

    void add(boolean decided) {
      ended++;
      undecided += decided ? 0 : 1;
    }

    @Override
    public String toString() {
      return undecided + " of " + ended;
    }
  }

  final Count hot = new Count();
  final Count others = new Count();

  private final TestCluster world;
  private final int workspaces;
  private final List<TestClient> clients = new ArrayList<>();
  private boolean stopped;

  RangeMessageTraffic(TestCluster world, int clientCount, int workspaces) {
    this.world = world;
    this.workspaces = workspaces;
    for (int i = 0; i < clientCount; i++) {
      int client = i;
      clients.add(newClient());
      clients.getLast().after(world.random.nextLong(GAP_NANOS), () -> send(client));
    }
  }

  void stop() {
    stopped = true;
  }

  /** The workspaces that their own client cannot reach. */
  Set<String> unreachable() {
    return unreachableBy(clients);
  }

  /** The same for a client that starts now. */
  Set<String> unreachableByANewClient() {
    return unreachableBy(List.of(newClient()));
  }

  private Set<String> unreachableBy(List<TestClient> askers) {
    Set<String> unreachable = new TreeSet<>();
    Count count = new Count();
    for (int i = 0; i < workspaces + askers.size(); i++) {
      String workspace = i < workspaces ? "w" + (i + 1) : HOT;
      askers
          .get(i % askers.size())
          .charge(
              workspace,
              decided -> {
                count.add(decided);
                if (!decided) {
                  unreachable.add(workspace);
                }
              });
    }
    world.await(
        "every call has ended",
        2 * TestClient.DEADLINE_MILLIS,
        () -> count.ended == workspaces + askers.size());
    return unreachable;
  }

  private TestClient newClient() {
    return new TestClient(world, world.nodes.stream().map(node -> node.name + ":2").toList());
  }

  private void send(int index) {
    if (!stopped) {
      TestClient client = clients.get(index);
      int rank = 1 + index + clients.size() * world.random.nextInt(workspaces / clients.size());
      client.charge("w" + rank, others::add);
      client.charge(HOT, hot::add);
      client.after(GAP_NANOS, () -> send(index));
    }
  }
}
