package io.tallyhall.node;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.NodeMembership;
import io.tallyhall.cluster.membership.LaneRoster;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One node as operators and callers see it. Each of its lanes is a whole {@link Node} on a thread
 * of its own, with its own identity, so the rules of recovery apply to each as they stand. Any
 * thread may call these methods. Callbacks run on some lane's thread. See journal/lanes.md.
 */
public final class Lanes {
  /** What one lane is given. {@code thread} runs tasks on its decision thread, in order. */
  public record Seat(Environment environment, Tuning tuning, Consumer<Runnable> thread) {}

  /** Runs jobs that block, in any order or at once, and returns their results in order. */
  public interface Opener {
    List<Node> openAll(List<Workers.Job<Node>> jobs) throws IOException;
  }

  private static final long SHARE_MILLIS = 100;

  private final List<Seat> seats;
  private final List<Node> nodes;
  private final LaneTable table = new LaneTable();
  private final NodeReadiness readiness;

  /** Reads the folders, blocking. {@link LaneRoster} says how many seats there must be. */
  public Lanes(NodeSettings settings, List<Seat> seats, Opener opener) throws IOException {
    this.seats = seats;
    var membership = NodeMembership.of(seats.size(), seats.getFirst().environment().disk());
    readiness =
        new NodeReadiness(
            () -> membership.siblings().admissionOfANewLane() != null, membership.hasBeenReady());
    long[] indexBytes = new long[seats.size()];
    for (int lane = 0; seats.size() > 1 && lane < seats.size(); lane++) {
      indexBytes[lane] = RecordStore.wantedMemoryBytes(seats.get(lane).environment().disk());
    }
    List<Workers.Job<Node>> jobs = new ArrayList<>();
    for (Seat seat : seats) {
      int lane = jobs.size();
      long others = Arrays.stream(indexBytes).sum() - indexBytes[lane];
      jobs.add(
          () ->
              new Node(
                  settings, seat.environment(), seat.tuning(), lane, membership, table, others));
    }
    nodes = opener.openAll(jobs);
  }

  /** An {@link Opener} that needs no thread. */
  public static List<Node> inTurn(List<Workers.Job<Node>> jobs) throws IOException {
    List<Node> opened = new ArrayList<>();
    for (Workers.Job<Node> job : jobs) {
      opened.add(job.run());
    }
    return opened;
  }

  public int count() {
    return nodes.size();
  }

  /** For use on its own thread. The first lane serves operators. */
  public Node lane(int number) {
    return nodes.get(number);
  }

  public List<Node> all() {
    return nodes;
  }

  public int laneOf(Position position) {
    return nodes.size() == 1 ? 0 : table.laneOf(position);
  }

  /**
   * Before the first turn. The heap for state, and the index memory, are the whole node's, since
   * one lane may hold all its data, as after an upgrade.
   */
  public void shareMemory(long stateBytes) {
    List<SharedUse> state = SharedUse.among(count());
    List<SharedUse> reserved = SharedUse.among(count());
    List<SharedUse> index = SharedUse.among(count());
    for (int number = 0; number < count(); number++) {
      int lane = number;
      lane(lane).limitState(stateBytes);
      if (count() > 1) {
        seats
            .get(lane)
            .environment()
            .timers()
            .every(
                SHARE_MILLIS,
                () ->
                    lane(lane)
                        .shareMemory(
                            stateBytes, state.get(lane), reserved.get(lane), index.get(lane)));
      }
    }
  }

  /** Given what each lane has just said of itself, in order. */
  public boolean isReady(List<NodeReadiness.OfLane> lanes) {
    return readiness.judge(lanes);
  }

  /** Whether a load balancer should send calls here. */
  public boolean serves(List<NodeReadiness.OfLane> lanes) {
    return readiness.serves(lanes);
  }

  /** Replies exactly once. */
  public void backup(BackupRequest request, Consumer<BackupReply> reply) {
    new LaneBackups(count(), (lane, asked, answer) -> on(lane, node -> node.backup(asked, answer)))
        .handle(request, reply);
  }

  /** See {@link Node#handOver}. */
  public void handOver(Runnable done) {
    this.<Boolean>gather(
        (lane, ended) -> lane(lane).handOver(() -> ended.accept(true)), _ -> done.run());
  }

  /** Asks each lane on its own thread, and gives the answers in the lanes' order. */
  public <T> void gather(BiConsumer<Integer, Consumer<T>> ask, Consumer<List<T>> done) {
    Gathering.<T>of(count(), (lane, answer) -> on(lane, _ -> ask.accept(lane, answer)), done);
  }

  private void on(int lane, Consumer<Node> task) {
    seats.get(lane).thread().accept(() -> task.accept(lane(lane)));
  }
}
