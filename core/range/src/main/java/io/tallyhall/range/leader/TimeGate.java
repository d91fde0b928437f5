package io.tallyhall.range.leader;

import io.tallyhall.replication.Replica;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Says when the followers have confirmed this node's time for a call or a message. That is needed
 * only for a term's first round trip, for one after a pause, and while the followers are slow to
 * reach. Calls wait in the {@link Backlog} meanwhile, and messages here.
 */
public final class TimeGate {
  private static final int MAX_MESSAGE_BYTES = 4 << 20;

  /** Its answer confirms the time for whatever came before it was asked. */
  public static final class Question {
    /** For what needs no time. */
    static final Question NEEDLESS = new Question();

    private boolean answered;
    private long answeredNanos;

    long heldUntil(long nowNanos) {
      return answered ? answeredNanos : nowNanos;
    }
  }

  private record Message(Question question, int bytes, Runnable start) {}

  private final LeaderTerm term;
  private final LeaderContext node;
  private final Replica replica;
  private final Waits waits;
  private final Queue<Message> messages = new ArrayDeque<>();
  private Question next = new Question();
  private Runnable listener = () -> {};
  private int messageBytes;
  private boolean nextIsNeeded;
  private boolean awaitsNodesTime;
  private int unanswered;

  public TimeGate(LeaderTerm term, Replica replica) {
    this.term = term;
    node = term.node();
    waits = term.waits();
    this.replica = replica;
  }

  public boolean isClosed() {
    boolean closed = replica.mustConfirmTime();
    if (!closed) {
      waits.noteRoundTrip(0);
    }
    return closed || node.awaitsTime();
  }

  /** A call that has passed must then wait again, or it would meet the last entry's time. */
  public boolean hasClosedBehind(RangeAttempt attempt) {
    return replica.latestStampMillis() == 0
        && replica.mustConfirmTime()
        && attempt.knownRecord() == null;
  }

  /** The listener runs when more may pass. */
  void listen(Runnable newListener) {
    listener = newListener;
  }

  /** For something that comes now, and waits. The gate may close before it starts. */
  Question nextQuestion() {
    nextIsNeeded = true;
    return next;
  }

  boolean passes(Question question) {
    return !node.awaitsTime()
        && (question.answered || question.equals(Question.NEEDLESS) || !replica.mustConfirmTime());
  }

  /** Something waits. If the gate is closed, this begins what will let it pass. */
  void knock() {
    if (node.awaitsTime()) {
      if (!awaitsNodesTime) {
        awaitsNodesTime = true;
        node.afterAwaitingTime(
            () -> {
              awaitsNodesTime = false;
              letPass();
            });
      }
    } else if (nextIsNeeded && replica.mustConfirmTime()) {
      ask();
    }
  }

  /** It may be lost instead, which its sender repairs. */
  public void holdMessage(int bytes, Runnable start) {
    if (messageBytes < MAX_MESSAGE_BYTES) {
      messageBytes += bytes;
      messages.add(new Message(nextQuestion(), bytes, start));
      knock();
    }
  }

  /** Behind a closed gate the time moves only as it is confirmed, and no call may come to ask. */
  public void advanceTime() {
    if (unanswered == 0 && replica.mustConfirmTime()) {
      ask();
    }
  }

  private void ask() {
    Question question = next;
    long askedNanos = node.nanos();
    next = new Question();
    nextIsNeeded = false;
    unanswered++;
    Runnable confirmed =
        () -> {
          unanswered--;
          question.answered = true;
          question.answeredNanos = node.nanos();
          waits.noteRoundTrip(replica.mustConfirmTime() ? node.nanos() - askedNanos : 0);
          letPass();
        };
    replica.afterTimeIsConfirmed(() -> term.guard().run(confirmed));
  }

  private void letPass() {
    while (!messages.isEmpty() && passes(messages.element().question())) {
      Message message = messages.remove();
      messageBytes -= message.bytes();
      message.start().run();
    }
    if (term.pipeline().owns(term.ledger().bounds().first())) {
      listener.run();
      knock();
    }
  }
}
