package io.tallyhall.range.leader;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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

  // A call's slot, unless it is open.
  private static final int ANSWERED = -1;
  private static final int HAS_FAILED = -2;

  private static final int LEAST_SLOTS = 64;

  private final List<RangeAttempt> held = new ArrayList<>();
  private final List<Answer> heldAnswers = new ArrayList<>();

  /**
   * Each call knows its slot here, so answering it loads no other call. Calls that come together
   * are mostly answered together, so they get neighbouring slots. At most half are taken.
   */
  private @Nullable RangeAttempt[] slots = new RangeAttempt[LEAST_SLOTS];

  private int lastTaken;
  private int open;
  private boolean holding;

  public void open(RangeAttempt call) {
    if (2 * ++open > slots.length) {
      lastTaken = slots.length - 1;
      slots = Arrays.copyOf(slots, 2 * slots.length);
    }
    do {
      lastTaken = (lastTaken + 1) & (slots.length - 1);
    } while (slots[lastTaken] != null);
    slots[lastTaken] = call;
    call.slot = lastTaken;
    call.openIn = this;
  }

  /** Answers wait from now on, since the entry that they come from may yet throw. */
  public void holdAnswers() {
    holding = true;
  }

  public void releaseAnswers() {
    holding = false;
    for (int i = 0; i < held.size(); i++) {
      held.get(i).deliver(heldAnswers.get(i));
    }
    held.clear();
    heldAnswers.clear();
  }

  /** The entry has thrown. */
  public void failHeldAnswers() {
    Collections.fill(heldAnswers, FAILED);
    releaseAnswers();
  }

  List<RangeAttempt> within(Bounds bounds) {
    return Arrays.stream(slots)
        .filter(call -> call != null && bounds.contains(call.position()))
        .toList();
  }

  @SuppressWarnings("ReferenceEquality")
  void reply(RangeAttempt call, Answer answer) {
    int slot = call.slot;
    call.slot = answer == FAILED || slot == HAS_FAILED ? HAS_FAILED : ANSWERED;
    if (slot >= 0) {
      slots[slot] = null;
      open--;
      if (holding) {
        held.add(call);
        heldAnswers.add(answer);
      } else {
        call.deliver(answer);
      }
    } else if (call.slot != HAS_FAILED) {
      throw new AssertionError("an attempt got a second answer: " + answer);
    }
  }
}
