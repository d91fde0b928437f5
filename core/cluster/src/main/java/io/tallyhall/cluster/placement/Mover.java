package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaHost;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The wanting side of a {@link Move}: repeats it to whoever leads the group, until it ends. */
public final class Mover {
  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);
  private static final long QUICK_PAUSE_MILLIS = 15;
  private static final long SLOW_PAUSE_MILLIS = 200;
  private static final long CALL_TIMEOUT_MILLIS = 500;
  private static final long DESTINATION_PATIENCE_MILLIS = 5_000;
  private static final long LONGEST_MOVE_MILLIS = 15 * 60_000;

  /** Two moves could otherwise pass the leadership to and fro for ever. */
  private static final long HANDOVER_PATIENCE_MILLIS = 2_000;

  private static final class Job {
    final Move move;
    final boolean waitsItsTurn;
    final int votersToKeep;
    final long startedMillis;
    final Consumer<Move.State> done;
    boolean blocked;
    long unfinishedMillis;

    Job(
        Move move,
        boolean waitsItsTurn,
        int votersToKeep,
        long nowMillis,
        Consumer<Move.State> done) {
      this.move = move;
      this.waitsItsTurn = waitsItsTurn;
      this.votersToKeep = votersToKeep;
      this.startedMillis = nowMillis;
      this.unfinishedMillis = nowMillis;
      this.done = done;
    }
  }

  private final Wiring node;
  private final Map<Long, Job> jobs = new LinkedHashMap<>();
  private final int configuredReplicas;

  Mover(Wiring node, int configuredReplicas) {
    this.configuredReplicas = configuredReplicas;
    this.node = node;
  }

  /** An operator's move, which waits for any other move of the group. */
  public void order(Move move, Consumer<Move.State> done) {
    run(move, true, done);
  }

  /** Placement's own move, which gives way to any other. */
  void start(long group, long from, long to, boolean lead, Consumer<Move.State> done) {
    run(new Move(node.environment().random().nextLong(), group, from, to, lead, 0), false, done);
  }

  /** A move that waits its turn does not count: it may be waiting for a repair. */
  boolean isMoving(long group) {
    return jobs.values().stream().anyMatch(job -> job.move.group() == group && !job.blocked);
  }

  int count() {
    return (int) jobs.values().stream().filter(job -> !job.blocked).count();
  }

  private void run(Move move, boolean waitsItsTurn, Consumer<Move.State> done) {
    RangeDescriptor range = node.routes().get(move.group());
    int voters = range == null ? configuredReplicas : range.voters().size();
    int votersToKeep = Math.min(configuredReplicas, voters % 2 == 0 ? voters + 1 : voters);
    Job job = new Job(move, waitsItsTurn, votersToKeep, node.nowMillis(), done);
    jobs.put(move.id(), job);
    repeat(job);
  }

  private void repeat(Job job) {
    Move move = job.move;
    RangeDescriptor range = node.routes().get(move.group());
    long age = node.nowMillis() - job.startedMillis;
    boolean deserted = false;
    if (move.to() != Peers.NOBODY) {
      node.calls().probe(move.to(), CALL_TIMEOUT_MILLIS);
      deserted = Math.min(age, node.book().silenceMillis(move.to())) > DESTINATION_PATIENCE_MILLIS;
    }
    if (range == null || deserted || age > LONGEST_MOVE_MILLIS) {
      end(job, Move.State.ABANDONED);
      return;
    }
    if (job.blocked
        || range.voters().contains(move.from())
        || !range.voters().contains(move.to())) {
      job.unfinishedMillis = node.nowMillis();
    } else if (node.nowMillis() - job.unfinishedMillis
        > HANDOVER_PATIENCE_MILLIS + move.stallMillis()) {
      end(job, move.from() == Peers.NOBODY ? Move.State.ABANDONED : Move.State.DONE);
      return;
    }
    node.calls()
        .call(
            range.contact(node.book(), node.environment().random()),
            MoveSteps.STEP,
            new Move.Order(move, node.book().members(List.of(move.to())), job.votersToKeep),
            CALL_TIMEOUT_MILLIS,
            progress -> {
              Move.State state = progress == null ? Move.State.UNDER_WAY : progress.state();
              if (progress != null) {
                node.routes().learn(progress.page());
                job.blocked = state == Move.State.BLOCKED;
              }
              if (state == Move.State.UNDER_WAY
                  || (state == Move.State.BLOCKED && job.waitsItsTurn)) {
                refreshIfStale(range, age);
                node.after(
                    Math.clamp(age / 20, QUICK_PAUSE_MILLIS, SLOW_PAUSE_MILLIS), () -> repeat(job));
              } else {
                end(job, state);
              }
            });
  }

  private void refreshIfStale(RangeDescriptor range, long ageMillis) {
    if (ageMillis > CALL_TIMEOUT_MILLIS && range.group() != ReplicaHost.DIRECTORY) {
      node.finder().route(range.bounds().first());
    }
  }

  private void end(Job job, Move.State state) {
    Move move = job.move;
    jobs.remove(move.id());

    LOG.debug(
        "Move of range {} from {} to {}: {} after {} ms",
        move.group(),
        node.nameOf(move.from()),
        node.nameOf(move.to()),
        state,
        node.nowMillis() - job.startedMillis);
    job.done.accept(state);
  }
}
