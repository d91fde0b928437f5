package io.tallyhall.range.leader;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.storage.KeyRecords;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls that a node's ranges have yet to answer. Code that throws may lose a call, or leave it
 * where it is answered later, and each must still get exactly one answer.
 */
public final class OpenCalls {
  /** It claims nothing, so it is true wherever the call had got to. */
  public static final Answer FAILED =
      AttemptStep.inDoubt("this node met a fault, which is in its log");

  private final List<Call> held = new ArrayList<>();
  private @Nullable Call newest;
  private boolean holding;

  /** Returns the attempt to make in its place. */
  public RangeAttempt open(RangeAttempt attempt) {
    Call call = new Call(attempt);
    call.older = newest;
    if (newest != null) {
      newest.newer = call;
    }
    newest = call;
    return call;
  }

  /** Answers wait from now on, since the entry that they come from may yet throw. */
  public void holdAnswers() {
    holding = true;
  }

  public void releaseAnswers() {
    holding = false;
    for (int i = 0; i < held.size(); i++) {
      held.get(i).deliver();
    }
    held.clear();
  }

  /** The entry has thrown. */
  public void failHeldAnswers() {
    held.forEach(call -> call.answer = FAILED);
    releaseAnswers();
  }

  List<RangeAttempt> within(Bounds bounds) {
    List<RangeAttempt> calls = new ArrayList<>();
    for (Call call = newest; call != null; call = call.older) {
      if (bounds.contains(call.position())) {
        calls.add(call);
      }
    }
    return calls.reversed();
  }

  private final class Call extends RangeAttempt {
    private final RangeAttempt caller;
    private @Nullable Call older;
    private @Nullable Call newer;
    private @Nullable Answer answer;
    private boolean hasFailed;

    Call(RangeAttempt caller) {
      super(caller);
      this.caller = caller;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void reply(Answer given) {
      hasFailed |= given == FAILED;
      if (answer == null) {
        answer = given;
        unlink();
        if (holding) {
          held.add(this);
        } else {
          deliver();
        }
      } else if (!hasFailed) {
        throw new AssertionError("an attempt got a second answer: " + given);
      }
    }

    private void deliver() {
      caller.reply(requireNonNull(answer));
    }

    private void unlink() {
      if (older != null) {
        older.newer = newer;
      }
      if (newer != null) {
        newer.older = older;
      } else {
        newest = older;
      }
      older = null;
      newer = null;
    }

    @Override
    public void stepAside() {
      if (answer == null) {
        caller.stepAside();
      }
    }

    @Override
    public KeyRecords.@Nullable Stored knownRecord() {
      return caller.knownRecord();
    }

    @Override
    public int caller() {
      return caller.caller();
    }
  }
}
