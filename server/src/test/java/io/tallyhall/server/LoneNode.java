package io.tallyhall.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.node.Node;
import io.tallyhall.node.NodeSettings;
import io.tallyhall.node.Tuning;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Network;
import io.tallyhall.platform.Timers;
import io.tallyhall.platform.Workers;
import io.tallyhall.server.runtime.FolderDisk;
import io.tallyhall.server.runtime.JdkZones;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A cluster of one on a real folder, run on the calling thread at a chosen time of day. */
final class LoneNode implements Clock, Workers, AutoCloseable {
  private static final int MAX_TURNS = 100_000;
  private static final NodeSettings SETTINGS =
      new NodeSettings(
          "lone",
          "lone:1",
          "lone:2",
          "lone:3",
          "zone",
          "host",
          List.of(),
          1,
          true,
          3,
          NodeSettings.MIN_RETENTION_MS,
          false,
          NodeSettings.defaultClockJumpMs(false),
          // The folders of earlier releases were written at other addresses.
          true);

  private final Queue<Runnable> jobs = new ArrayDeque<>();
  private final Instant start;
  private final FolderDisk disk;
  private final Node node;
  private long nanos;

  LoneNode(Path folder, Instant start, Tuning tuning) throws IOException {
    this.start = start;
    disk = new FolderDisk(folder);
    node =
        Node.open(
            SETTINGS,
            new Environment(
                    this,
                    new Timers(this),
                    new Random(start.toEpochMilli()),
                    (address, _, _) -> jobs.add(() -> refuseConnection(address)),
                    disk,
                    this)
                .withZones(new JdkZones()),
            tuning);
    // A folder of an earlier release needs this once. Any other refuses it, or has had it.
    while (admin(new AdminRequest.Init(ClusterKind.SINGLE, true, false))
            instanceof AdminReply.Failed failed
        && failed.status() != Status.CONFLICT) {
      run(Duration.ofMillis(100));
    }
    turnUntil(node::isReady);
  }

  /** Resends until there is a decision. */
  Answer ask(Request request) {
    Answer answer = null;
    for (int i = 0; i < 1_000 && (answer == null || answer instanceof Answer.Retry); i++) {
      answer =
          await(done -> node.attempt(request, request.position(), nanos + 1_000_000_000, done));
    }
    return answer;
  }

  AdminReply admin(AdminRequest request) {
    return await(done -> node.admin(request, done));
  }

  void run(Duration time) {
    long until = nanos + time.toNanos();
    turnUntil(() -> nanos >= until);
  }

  Map<String, String> settings() {
    return this.<SortedMap<String, String>>await(node::watchSettings);
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return start.plusNanos(nanos).toEpochMilli();
  }

  @Override
  public <T> void submit(Lane lane, Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    jobs.add(
        () -> {
          try {
            done.accept(job.run());
          } catch (IOException e) {
            failed.accept(e);
          }
        });
  }

  @Override
  public void close() throws IOException {
    node.close();
    disk.close();
  }

  /** Nothing listens where a released folder's node once ran. */
  private void refuseConnection(String address) {
    node.connectionLost(new Network.Loss(address, false));
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    turnUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  private void turnUntil(BooleanSupplier done) {
    int turns = 0;
    do {
      assertThat(turns++).as("turns of a node that makes no progress").isLessThan(MAX_TURNS);
      nanos += 1_000_000;
      node.turn();
      while (!jobs.isEmpty()) {
        jobs.remove().run();
      }
    } while (!done.getAsBoolean());
  }
}
