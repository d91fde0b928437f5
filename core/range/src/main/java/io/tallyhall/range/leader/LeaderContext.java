package io.tallyhall.range.leader;

import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import io.tallyhall.range.periods.NodeCalendar;
import io.tallyhall.replication.RangeMessenger;
import io.tallyhall.storage.KeyRecords;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The node's services for the leaders of its ranges. */
public interface LeaderContext {
  /** Monotonic, read once a turn. */
  long nanos();

  /** Agreed time, read once a turn; 0 while there is none. */
  long millis();

  /** Whether there is no time only because peers have yet to answer after a pause. */
  boolean awaitsTime();

  /** Runs the task once the node no longer {@link #awaitsTime}, whether or not it then has one. */
  void afterAwaitingTime(Runnable task);

  /** Makes the next reading of either clock a fresh one. */
  void forgetClocks();

  /**
   * The newest format that every node reads. It never falls; nothing newer may be logged or sent.
   */
  int clusterFormat();

  /** Whether what release 0.6.0 added may be logged and sent. */
  default boolean usesFormat6() {
    return clusterFormat() >= StepBatch.FORMAT_6;
  }

  /** Likewise for release 0.7.0. */
  default boolean usesFormat7() {
    return clusterFormat() >= StepBatch.FORMAT_7;
  }

  /** Likewise for release 0.8.0. */
  default boolean usesFormat8() {
    return clusterFormat() >= StepBatch.FORMAT_8;
  }

  /** Likewise for release 0.9.0. */
  default boolean usesFormat9() {
    return clusterFormat() >= StepBatch.FORMAT_9;
  }

  /** It stays through a move of the whole cluster. */
  long clusterId();

  /** Runs a job that is too long for the decision thread, and hands its result back to that. */
  <T> void inWorker(Supplier<T> job, Consumer<T> done);

  /** At least one, since the caller is one. */
  int ledRanges();

  MemoryGuard memory();

  Containment containment();

  AlertLine alerts();

  /** How many of a range's expired holds may be on their way through its log. */
  int expiringAtOnce();

  RandomGenerator random();

  NodeCalendar calendar();

  FairTickets tickets();

  KeyRecords records();

  /** The range that has that position, as far as this node has heard. */
  @Nullable Route route(Position position);

  RangeMessenger messenger();

  /** Runs the task before the node sleeps, and before batches are proposed. */
  void soon(Runnable task);

  /** Runs the task in the node's next turn, after it has looked at its peers' messages. */
  void nextTurn(Runnable task);

  /** Runs the task once the time has moved on by a millisecond. */
  void nextMillisecond(Runnable task);

  /** Whether a range that has started that much in this turn may start a call of that weight. */
  boolean tryStart(int startedInTurn, int weight);

  /**
   * Whether one more workspace may have work logged that no call waits for. All the lane's ranges
   * share one pace, since every workspace may fall due in the same instant. If not, ask again in
   * the {@link #nextMillisecond}.
   */
  boolean tryChore();

  /** A call has been refused because a range could not get to it in time. */
  void noteOverload();

  /** Counts the node's turns. */
  long turn();

  /** Starts the call again with whoever owns its position by then, here or elsewhere. */
  void redispatch(RangeAttempt attempt);

  /** That range has begun to wait for something, so it needs ticks, even if it has been idle. */
  void keepTicking(long range);

  /** Asks for a flush of that range before the node sleeps. */
  void wake(ProposalPipeline pipeline);
}
