package io.tallyhall.server.runtime;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Has one I/O thread's connections send their answers when its round ends. A round costs one task
 * and at most one timer for each kind of hold, however many connections it answers.
 */
public final class AnswerRounds {
  /** How long answers may wait for others to share their packet, the shortest first. */
  public enum Hold {
    /** The longest beat. A call that needs the disk is as a rule answered a turn after the rest. */
    FOR_A_TURN(2),
    /** The longest usual pace. A replay is answered a whole commit before the rest of its frame. */
    FOR_A_COMMIT(16),
    /** For news that no call waits for. */
    FOR_ANY_ANSWER(100);

    final long nanos;

    Hold(long millis) {
      nanos = TimeUnit.MILLISECONDS.toNanos(millis);
    }
  }

  private static final Hold[] HOLDS = Hold.values();

  private final EventLoop thread;
  private final Queue<Outbox> due = new ArrayDeque<>();
  private final Runnable endRound = this::endRound;
  private final List<Outbox> newlyHeld = new ArrayList<>();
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
    for (Hold hold : HOLDS) {
      setTimer(hold);
    }
    newlyHeld.clear();
    for (Outbox outbox; (outbox = due.poll()) != null; ) {
      outbox.isDue = false;
      outbox.flush.run();
    }
  }

  private void setTimer(Hold hold) {
    Timer timer = null;
    for (int i = 0; i < newlyHeld.size(); i++) {
      Outbox outbox = newlyHeld.get(i);
      if (outbox.hold == hold) {
        timer = timer == null ? new Timer() : timer;
        timer.outboxes.add(outbox);
        outbox.timer = timer;
      }
    }
    if (timer != null) {
      var _ = thread.schedule(timer, hold.nanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Ends the holds of one kind that began in one round, unless they have ended since. */
  private static final class Timer implements Runnable {
    final List<Outbox> outboxes = new ArrayList<>();

    @Override
    public void run() {
      for (Outbox outbox : outboxes) {
        if (equals(outbox.timer)) {
          outbox.send();
        }
      }
    }
  }

  /** One connection's place in the rounds. */
  public final class Outbox {
    private final Runnable flush;
    private boolean isDue;
    private @Nullable Hold hold;
    private @Nullable Timer timer;

    private Outbox(Runnable flush) {
      this.flush = flush;
    }

    /** When this round ends. */
    public void send() {
      if (!isDue) {
        isDue = true;
        hold = null;
        timer = null;
        due.add(this);
        endRoundSoon();
      }
    }

    /** What has gathered waits for {@link #send}, but no longer than that, or a shorter hold. */
    public void hold(Hold most) {
      if (!isDue && (hold == null || most.nanos < hold.nanos)) {
        hold = most;
        newlyHeld.add(this);
        endRoundSoon();
      }
    }
  }
}
