package io.tallyhall.routing;

import io.tallyhall.api.Answer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Asks a range's replicas about a hold that was open before a resend began. Whatever has ended or
 * extended it since is in a majority of their logs. So if a majority confirms the hold, the former
 * answer is still true, however slow the leader is. See journal/polls-of-replicas.md.
 */
final class HoldPoll {
  enum Result {
    CONFIRMED,
    /** Most of those that could be asked have refused, so the hold has probably changed. */
    REFUSED,
    UNANSWERED
  }

  private final BiConsumer<Destination, AttemptListener> ask;
  private final Consumer<Result> done;
  private final int replicas;

  /** No more are asked than it takes, since a poll must add little to an overload. */
  private final Iterator<Destination> unasked;

  private final List<Answer.Confirmation> confirmations = new ArrayList<>(2);
  private int awaited;
  private int missing;
  private int refusals;
  private boolean isOverdue;
  private boolean ended;

  /** {@code done} hears the result once. */
  HoldPoll(
      List<Destination> replicas,
      BiConsumer<Destination, AttemptListener> ask,
      Consumer<Result> done) {
    this.replicas = replicas.size();
    this.ask = ask;
    this.done = done;
    unasked = replicas.iterator();
    // The voters will say how many it takes. One of four replicas is as a rule a learner.
    missing = replicas.size() == 4 ? 2 : replicas.size() / 2 + 1;
  }

  /** Asks as many as are needed, or ends the poll. */
  void goOn() {
    while (!ended && !isOverdue && missing > awaited && unasked.hasNext()) {
      awaited++;
      ask.accept(unasked.next(), new Question());
    }
    if (!ended && (missing <= 0 || missing > awaited)) {
      ended = true;
      Result failure = 2 * refusals > replicas ? Result.REFUSED : Result.UNANSWERED;
      done.accept(missing <= 0 ? Result.CONFIRMED : failure);
    }
  }

  private void count(Answer.Confirmation latest) {
    // Two addresses may lead to one node.
    if (!confirmations.contains(latest)) {
      confirmations.add(latest);
    }
    missing = latest.majority();
    for (Answer.Confirmation each : confirmations) {
      missing -= each.roster() == latest.roster() ? 1 : 0;
    }
  }

  /** One replica's answer. An overdue one counts as none. */
  private final class Question implements AttemptListener {
    private boolean counted;

    @Override
    public void answered(Answer answer) {
      if (counted) {
        return;
      } else if (answer instanceof Answer.Confirmation confirmation) {
        count(confirmation);
      } else if (answer instanceof Answer.Refused) {
        refusals++;
      }
      end();
    }

    @Override
    public void overdue() {
      if (!counted) {
        isOverdue = true;
        end();
      }
    }

    private void end() {
      counted = true;
      awaited--;
      goOn();
    }
  }
}
