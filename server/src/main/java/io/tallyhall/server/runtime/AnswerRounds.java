package io.tallyhall.server.runtime;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Has one I/O thread's connections send their answers when its round ends. A round costs one task
 * and at most one timer, however many connections it answers.
 */
public final class AnswerRounds {
  /** The longest beat. A call that needs the disk is as a rule answered one turn after the rest. */
  static final long HOLD_NANOS = 2_000_000;

  private final EventLoop thread;
  private final Queue<Outbox> due = new ArrayDeque<>();
  private final Runnable endRound = this::endRound;
  private List<Outbox> held = new ArrayList<>();
  private boolean endsRound;

  AnswerRounds(EventLoop thread) {
    this.thread = thread;
  }

  /** {@code flush} sends whatever answers one connection has gathered. */
  public Outbox open(Runnable flush) {
    return new Outbox(flush);
  }

  private void endRoundSoon() {
    if (!endsRound) {
      endsRound = true;
      thread.execute(endRound);
    }
  }

  private void endRound() {
    endsRound = false;
    held.removeIf(outbox -> outbox.state != State.HELD);
    if (!held.isEmpty()) {
      List<Outbox> batch = held;
      held = new ArrayList<>();
      var _ = thread.schedule(() -> endHold(batch), HOLD_NANOS, TimeUnit.NANOSECONDS);
    }
    for (Outbox outbox; (outbox = due.poll()) != null; ) {
      outbox.state = State.EMPTY;
      outbox.flush.run();
    }
  }

  private static void endHold(List<Outbox> batch) {
    for (Outbox outbox : batch) {
      if (outbox.state == State.HELD) {
        outbox.send();
      }
    }
  }

  private enum State {
    EMPTY,
    HELD,
    DUE
  }

  /** One connection's place in the rounds. */
  public final class Outbox {
    private final Runnable flush;
    private State state = State.EMPTY;

    private Outbox(Runnable flush) {
      this.flush = flush;
    }

    /** When this round ends. */
    public void send() {
      if (state != State.DUE) {
        state = State.DUE;
        due.add(this);
        endRoundSoon();
      }
    }

    /** More answers are about to come, so these wait for {@link #send}, but only a moment. */
    public void hold() {
      if (state == State.EMPTY) {
        state = State.HELD;
        held.add(this);
        endRoundSoon();
      }
    }
  }
}
