package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requesting side of a {@link Move}: repeats it to whoever leads the group, until it ends. */
public final class MoveRequester {
  private static final Logger LOG = LoggerFactory.getLogger(MoveRequester.class);
  private static final Retry.Policy RETRY =
      Retry.Policy.backingOff(15, 0.05, 200).within(15 * 60_000);
  private static final long CALL_TIMEOUT_MILLIS = 500;
  private static final long DESTINATION_TIMEOUT_MILLIS = 5_000;
  private static final long COPY_CHECK_MILLIS = 1_000;

  /** Two moves could otherwise pass the leadership to and fro for ever. */
  private static final long HANDOVER_TIMEOUT_MILLIS = 2_000;

  private static final class Job {
    final Move move;
    final boolean waitsItsTurn;
    final int votersToKeep;

    final Consumer<Move.State> done;
    boolean blocked;
    boolean copyRefused;

    /** Placement's own moves begin with an offer, which a draining node refuses. */
    boolean takerHasAnswered;

    long copyCheckedMillis;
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
      this.takerHasAnswered = !waitsItsTurn;
      this.unfinishedMillis = nowMillis;
      this.copyCheckedMillis = nowMillis - COPY_CHECK_MILLIS;
      this.done = done;
    }
  }

  private final Timers timers;
  private final RandomGenerator random;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final RouteCache routes;
  private final RouteFinder finder;
  private final Map<Long, Job> jobs = new LinkedHashMap<>();
  private final int configuredReplicas;

  public MoveRequester(
      Timers timers,
      RandomGenerator random,
      AddressBook book,
      RpcEndpoint rpc,
      RouteCache routes,
      RouteFinder finder,
      int configuredReplicas) {
    this.configuredReplicas = configuredReplicas;
    this.timers = timers;
    this.random = random;
    this.book = book;
    this.rpc = rpc;
    this.routes = routes;
    this.finder = finder;
  }

  /** An operator's move, which waits for any other move of the group. */
  public void order(Move move, Consumer<Move.State> done) {
    run(move, true, done);
  }

  /** Placement's own move, which gives way to any other. */
  void start(long group, long from, long to, boolean lead, Consumer<Move.State> done) {
    run(new Move(random.nextLong(), group, from, to, lead), false, done);
  }

  /** A move that waits its turn does not count: it may be waiting for a repair. */
  boolean isMoving(long group) {
    return jobs.values().stream().anyMatch(job -> job.move.group() == group && !job.blocked);
  }

  boolean isMovingALeader() {
    return jobs.values().stream().anyMatch(job -> job.move.lead());
  }

  int count() {
    return (int) jobs.values().stream().filter(job -> !job.blocked).count();
  }

  private void run(Move move, boolean waitsItsTurn, Consumer<Move.State> done) {
    RangeDescriptor range = routes.get(move.group());
    int voters = range == null ? configuredReplicas : range.voters().size();
    int votersToKeep =
        Math.clamp(
            voters % 2 == 0 ? voters + 1 : voters,
            ClusterKind.FEWEST_REPLICATED,
            configuredReplicas);
    Job job = new Job(move, waitsItsTurn, votersToKeep, timers.nowMillis(), done);
    jobs.put(move.id(), job);
    Retry.run(timers, RETRY, retry -> repeat(job, retry), () -> end(job, Move.State.ABANDONED));
  }

  private void repeat(Job job, Retry retry) {
    Move move = job.move;
    RangeDescriptor range = routes.get(move.group());
    long age = retry.elapsedMillis();
    boolean destinationSilent = false;
    if (move.to() != Peers.NOBODY) {
      rpc.probe(move.to(), CALL_TIMEOUT_MILLIS);
      destinationSilent =
          Math.min(age, book.silenceMillis(move.to()))
              > rpc.stretch(move.to(), DESTINATION_TIMEOUT_MILLIS);
    }
    if (range == null || destinationSilent || job.copyRefused) {
      end(job, Move.State.ABANDONED);
      return;
    }
    if (move.to() != Peers.NOBODY && !range.voters().contains(move.to())) {
      checkCopy(job, range.learners().contains(move.to()));
      if (!job.takerHasAnswered) {
        job.blocked = true;
        retry.again();
        return;
      }
    }
    if (job.blocked
        || range.voters().contains(move.from())
        || !range.voters().contains(move.to())) {
      job.unfinishedMillis = timers.nowMillis();
    } else if (timers.nowMillis() - job.unfinishedMillis
        > rpc.stretch(move.to(), HANDOVER_TIMEOUT_MILLIS)) {
      end(job, move.from() == Peers.NOBODY ? Move.State.ABANDONED : Move.State.DONE);
      return;
    }
    rpc.call(
        range.contact(book, random),
        MoveExecutor.STEP,
        new Move.StepRequest(move, book.members(List.of(move.to())), job.votersToKeep),
        CALL_TIMEOUT_MILLIS,
        progress -> {
          Move.State state = progress == null ? Move.State.UNDER_WAY : progress.state();
          if (progress != null) {
            routes.learn(progress.page());
            job.blocked = state == Move.State.BLOCKED;
          }
          if (state == Move.State.UNDER_WAY || (state == Move.State.BLOCKED && job.waitsItsTurn)) {
            refreshIfStale(range, age);
            retry.again();
          } else {
            end(job, state);
          }
        });
  }

  /**
   * A taker that has no room would otherwise be waited for, though another has. One that drains may
   * be listed as drained already, and be stopped at any moment.
   */
  private void checkCopy(Job job, boolean isLearner) {
    if (timers.nowMillis() - job.copyCheckedMillis >= COPY_CHECK_MILLIS) {
      job.copyCheckedMillis = timers.nowMillis();
      rpc.call(
          job.move.to(),
          MoveExecutor.HAS_COPY,
          job.move,
          CALL_TIMEOUT_MILLIS,
          copy -> {
            job.takerHasAnswered |= copy != null;
            job.copyRefused =
                copy != null
                    && !copy.complete()
                    && (copy.drains() || (isLearner && copy.refused()));
          });
    }
  }

  private void refreshIfStale(RangeDescriptor range, long ageMillis) {
    if (ageMillis > CALL_TIMEOUT_MILLIS && range.group() != Groups.DIRECTORY) {
      finder.route(range.bounds().first());
    }
  }

  private void end(Job job, Move.State state) {
    Move move = job.move;
    jobs.remove(move.id());

    LOG.debug(
        "Move of range {} from {} to {}: {}",
        move.group(),
        book.nameOf(move.from()),
        book.nameOf(move.to()),
        state);
    job.done.accept(state);
  }
}
