package io.tallyhall.simulation.backup;

import static io.tallyhall.simulation.world.World.MILLI;

import io.tallyhall.cli.backup.ClusterAccess;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.server.security.Webhook;
import io.tallyhall.simulation.world.Alarm;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.SimulatedProcess;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code tallyhall backup} or {@code restore}. The command blocks, so the world runs
 * inside its calls and pauses, and it must not be started from an event.
 */
public final class SimulatedAccess implements ClusterAccess {
  /** The command, as the command line would call it. */
  public interface Command<T> {
    T run(ClusterAccess access) throws IOException;
  }

  private static final class Killed extends RuntimeException {
    Killed() {
      super("the command was killed", null, false, false);
    }
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final World world;
  private final SimulatedCluster cluster;
  private long patienceNanos = 3_000 * MILLI;
  private BooleanSupplier killed = () -> false;
  private long killAtCall = Long.MAX_VALUE;
  private long interludeAtCall = Long.MAX_VALUE;
  private Runnable interlude = () -> {};
  private long calls;
  private String failure = "";

  /** Thrown again at every later call, since a command that has ended cannot clean up. */
  private @Nullable RuntimeException end;

  public SimulatedAccess(World world, SimulatedCluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  /** A call that is given up after this long may still act. */
  public SimulatedAccess waitingFor(long nanos) {
    patienceNanos = nanos;
    return this;
  }

  public SimulatedAccess killedAt(Alarm alarm) {
    killed = alarm::hasRung;
    return this;
  }

  /** That call is still sent. */
  public SimulatedAccess killedAtCall(long number) {
    killAtCall = number;
    return this;
  }

  /** The command stands still before that call, while another one runs. */
  public SimulatedAccess interruptedBy(Runnable other, long atCall) {
    interlude = other;
    interludeAtCall = atCall;
    return this;
  }

  /** Empty if the command failed or was killed. {@code name} is for the trace and the report. */
  public <T> Optional<T> run(String name, Command<T> command) {
    world.trace(() -> "COMMAND " + name);
    try {
      T result = command.run(this);
      world.trace(() -> "COMMAND " + name + " gave " + result);
      world.reached(name + " finished");
      return Optional.of(result);
    } catch (IOException | Killed | MemoryDisk.Crash e) {
      failure = name + ": " + e.getMessage();
      world.trace(() -> "COMMAND " + failure);
      world.reached(name + (e instanceof IOException ? " failed" : " killed"));
      return Optional.empty();
    }
  }

  /** Why {@link #run} gave nothing. */
  public String failure() {
    return failure;
  }

  @Override
  public List<String> nodes() {
    return cluster.machines().stream().map(Machine::name).toList();
  }

  @Override
  public <R extends BackupReply> R call(String node, BackupRequest request, Class<R> type)
      throws IOException {
    List<BackupReply> replies = new ArrayList<>();
    boolean[] refused = {false};
    step(
        () -> {
          if (++calls == interludeAtCall) {
            interlude.run();
          }
          Machine machine = cluster.machines().get(nodes().indexOf(node));
          cluster.network().carry(() -> arrive(machine, request, replies, () -> refused[0] = true));
          new Alarm(world, patienceNanos)
              .await(() -> !replies.isEmpty() || refused[0] || isKilled());
        });
    if (replies.isEmpty()) {
      throw new Unavailable(node + " did not answer");
    } else if (replies.getFirst() instanceof BackupReply.Failed failed) {
      throw ClusterAccess.failure(node, failed.status(), failed.message());
    }
    return type.cast(replies.getFirst());
  }

  /** Tokens belong to the server, which is not simulated. */
  @Override
  public void restoreToken(String name, String stored) {
    throw new Violation("backup", "the backup has a token " + name + ", which nobody made");
  }

  /** One at a time, and as often backwards as not, since no order may matter. */
  @Override
  public <T> void forEach(List<T> items, int atOnce, Task<T> task) throws IOException {
    for (T item : world.nanos() / MILLI % 2 == 0 ? items : items.reversed()) {
      task.run(item);
    }
  }

  @Override
  public Duration timeout() {
    return TIMEOUT;
  }

  @Override
  public long millis() {
    return world.nanos() / MILLI;
  }

  @Override
  public void pause(long millis) {
    step(() -> new Alarm(world, millis * MILLI).await(this::isKilled));
  }

  private void arrive(
      Machine machine, BackupRequest request, List<BackupReply> replies, Runnable refuse) {
    SimulatedProcess process = machine.process();
    if (process == null) {
      if (machine.refusesConnections()) {
        refuse.run();
      }
      return;
    }
    process.onExit(refuse);
    process.input(
        node -> {
          // The server refuses a command that means another cluster.
          if (cluster.hasLeftBehind(node.clusterName().id())) {
            refuse.run();
            return;
          }
          process
              .lanes()
              .backup(
                  request,
                  reply -> {
                    world.trace(() -> machine.name() + " replies to " + request + " with " + reply);
                    cluster.network().carry(() -> replies.add(reply));
                  });
        });
  }

  private boolean isKilled() {
    return calls >= killAtCall || killed.getAsBoolean();
  }

  private void step(Runnable waiting) {
    try {
      if (end == null) {
        waiting.run();
        end = isKilled() ? new Killed() : null;
      }
    } catch (RuntimeException e) {
      end = e;
    }
    if (end != null) {
      throw end;
    }
  }

  @Override
  public void restoreWebhook(Webhook webhook) {
    throw new Violation("backup", "the backup has a webhook, which nobody set");
  }
}
