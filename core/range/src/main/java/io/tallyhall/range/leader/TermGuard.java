package io.tallyhall.range.leader;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.replication.Replica;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All of a leader's code runs under this. A leader changes its ledger only through the log, so an
 * exception can spoil no more than what it keeps for its term. That is never repaired: the leader
 * is replaced by a new one, as after an election.
 *
 * <p>Until then a failed call's key stays in flight, since its command may be on its way.
 */
public final class TermGuard {
  /** So that the calls beside one that keeps failing have the time to finish. */
  private static final long LEAST_TERM_MILLIS = 1_000;

  private static final long LEAST_DISTRUSTED_TERM_MILLIS = 20;

  /** A call that is open this long after such a term may have been lost. */
  private static final long LOST_CALL_MILLIS = 5_000;

  private final Containment node;
  private final Replica replica;

  /** Wider than the ledger's for a while after a split, whose calls have yet to leave. */
  private Bounds bounds;

  private final long begunMillis;
  private final Set<Position> failedAt = new HashSet<>();

  /** By their hashes. The next leader tries their chores again. */
  private final Set<Long> workspacesPutOff = new HashSet<>();

  /** The call whose work threw last, unless that was no call's. */
  private @Nullable RangeAttempt lastThrower;

  private boolean hasFaulted;
  private boolean distrusted;
  private boolean ending;
  private boolean ended;

  TermGuard(Containment node, Replica replica, Bounds bounds) {
    this.node = node;
    this.replica = replica;
    this.bounds = bounds;
    begunMillis = node.timers.nowMillis();
  }

  /** Whether new calls should wait for the next leader. */
  public boolean isEnding() {
    return ending;
  }

  /** If so, none of the leader's code runs any more, except to end its term. */
  public boolean isDistrusted() {
    return distrusted;
  }

  /** For work that several calls may depend on. An exception fails all of the range's calls. */
  public void run(Runnable work) {
    run(null, work);
  }

  /** An exception fails only that call, if there is one. Returns whether the work ended well. */
  public boolean run(@Nullable RangeAttempt call, Runnable work) {
    return endRun(distrusted ? null : attempt(call, work));
  }

  /** The same for each of those calls in turn, until no more work may be done. */
  public void runEach(RangeAttempt[] calls, int from, int to, ObjIntConsumer<RangeAttempt> work) {
    for (int next = from; next < to && !distrusted; ) {
      TermGuard outerGuard = node.guard;
      RangeAttempt outerCall = node.call;
      Throwable fault = null;
      node.guard = this;
      try {
        while (next < to && turnTo(calls[next])) {
          work.accept(calls[next], next++);
        }
      } catch (RuntimeException | AssertionError | StackOverflowError e) {
        lastThrower = node.call;
        fault = e;
      } finally {
        node.guard = outerGuard;
        node.call = outerCall;
      }
      endRun(fault);
    }
  }

  private boolean endRun(@Nullable Throwable fault) {
    if (fault != null && lastThrower != null) {
      fail(lastThrower, fault);
    } else if (fault != null) {
      distrust(fault);
    }
    return fault == null && !distrusted;
  }

  /**
   * Within {@link #run}, for a loop over many calls: the work is now for that one, and an exception
   * fails it alone and ends the run. False if no more work may be done.
   */
  public boolean turnTo(RangeAttempt call) {
    node.call = call;
    return !distrusted;
  }

  /** Tells a step something, as work for its call if it has one. */
  void tell(LogStep step, Runnable telling) {
    run(step instanceof AttemptStep ofCall ? ofCall.attempt : null, telling);
  }

  /** For work that only proposes what is due, which the ledger checks. It fails no call. */
  public void runChore(Runnable chore) {
    Throwable fault = distrusted ? null : attempt(null, chore);
    if (fault != null) {
      report("A range puts off work that is due", fault);
    }
  }

  /**
   * For one workspace's part of a chore, so that the other workspaces still get theirs. Returns
   * whether it has run and ended well.
   */
  public boolean runChoreOf(Position workspace, Runnable part) {
    if (hasFaulted && workspacesPutOff.contains(workspace.workspace())) {
      return false;
    }
    Throwable fault = distrusted ? null : attempt(null, part);
    if (fault != null) {
      workspacesPutOff.add(workspace.workspace());
      report("A workspace's work that is due is put off", fault);
    }
    return fault == null && !distrusted;
  }

  /** As {@link #run(Runnable)}; false if the work did not end well. */
  public boolean ask(BooleanSupplier work) {
    boolean[] result = {false};
    run(() -> result[0] = work.getAsBoolean());
    return result[0];
  }

  /** As {@link #runChore}; false if the chore did not end well. */
  public boolean askChore(BooleanSupplier chore) {
    boolean[] result = {false};
    runChore(() -> result[0] = chore.getAsBoolean());
    return result[0];
  }

  /** For a part of ending the term, which runs whatever has gone before. */
  public void runEnding(Runnable work) {
    Throwable fault = attempt(null, work);
    if (fault != null) {
      distrust(fault);
    }
  }

  /** Catches nothing, but guards what the work puts off. */
  public <T> T within(Supplier<T> work) {
    TermGuard outerGuard = node.guard;
    RangeAttempt outerCall = node.call;
    node.guard = this;
    node.call = null;
    try {
      return work.get();
    } finally {
      node.guard = outerGuard;
      node.call = outerCall;
    }
  }

  public void afterSplit(Bounds kept) {
    node.timers.after(LOST_CALL_MILLIS, () -> bounds = kept);
  }

  /** The ledger is half applied, so nothing that the leader would work out from it may get out. */
  public void spoil() {
    distrusted = true;
    ending = true;
    failAll(node.calls().within(bounds));
  }

  /** After the term's end, which has answered or sent on each call that it knew of. */
  public void end() {
    ended = true;
    if (hasFaulted) {
      List<RangeAttempt> open = node.calls().within(bounds);
      // These wait for a key that nobody will release.
      failAll(open.stream().filter(call -> failedAt.contains(call.position())).toList());
      node.timers.after(LOST_CALL_MILLIS, () -> failAll(open));
    }
  }

  private @Nullable Throwable attempt(@Nullable RangeAttempt call, Runnable work) {
    TermGuard outerGuard = node.guard;
    RangeAttempt outerCall = node.call;
    node.guard = this;
    node.call = call;
    try {
      work.run();
      return null;
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      lastThrower = node.call;
      return e;
    } finally {
      node.guard = outerGuard;
      node.call = outerCall;
    }
  }

  private void fail(RangeAttempt call, Throwable fault) {
    report("A call fails", fault);
    failedAt.add(call.position());
    failedAt.add(call.anew().position());
    runEnding(() -> call.reply(OpenCalls.FAILED));
  }

  private void distrust(Throwable fault) {
    report("The calls under way in a range fail", fault);
    if (!distrusted) {
      spoil();
      replaceAtAge(LEAST_DISTRUSTED_TERM_MILLIS);
    }
  }

  private void report(String effect, Throwable fault) {
    node.faults.contain(effect + " (range " + replica.group() + ")", fault);
    node.contained++;
    if (!hasFaulted) {
      hasFaulted = true;
      replaceAtAge(LEAST_TERM_MILLIS);
    }
  }

  private void replaceAtAge(long millis) {
    node.timers.after(
        Math.max(0, begunMillis + millis - node.timers.nowMillis()),
        () -> {
          if (!ended) {
            ending = true;
            replica.leadAnew();
          }
        });
  }

  private static void failAll(List<RangeAttempt> calls) {
    calls.forEach(call -> call.reply(OpenCalls.FAILED));
  }
}
