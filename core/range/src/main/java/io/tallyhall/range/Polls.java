package io.tallyhall.range;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.replication.VotersLog;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers polls of holds, each from this node's own replica. They wait for half a turn at most, so
 * that a range's polls share one look at its log. The limiters at the node's edge bound how many.
 */
public final class Polls {
  private static final Answer UNCONFIRMED = new Answer.Refused(Status.NOT_FOUND, "ask the leader");

  /** More than a node's time is off by while its peers agree with it. */
  private static final long CLOCK_ERROR_MS = 1_000;

  private final LeaderContext node;
  private final Long2ObjectLinkedOpenHashMap<List<RangeAttempt>> byRange =
      new Long2ObjectLinkedOpenHashMap<>();

  Polls(LeaderContext node) {
    this.node = node;
  }

  public void add(RangeAttempt call, Request.ConfirmHold asked) {
    byRange.computeIfAbsent(asked.range(), _ -> new ArrayList<>()).add(call);
  }

  public boolean isEmpty() {
    return byRange.isEmpty();
  }

  public void answerAll(long self, LongFunction<@Nullable VotersLog> logOfRange) {
    node.forgetClocks();
    while (!byRange.isEmpty()) {
      VotersLog log = logOfRange.apply(byRange.firstLongKey());
      List<RangeAttempt> calls = byRange.removeFirst();
      if (log != null && log.machine() instanceof RangeMachine machine && node.millis() != 0) {
        for (int from = 0; from < calls.size(); from += HoldWitness.MOST_HOLDS) {
          int to = Math.min(calls.size(), from + HoldWitness.MOST_HOLDS);
          answer(calls.subList(from, to), machine.witness(), log, self);
        }
      } else {
        calls.forEach(call -> call.reply(UNCONFIRMED));
      }
    }
  }

  private void answer(List<RangeAttempt> calls, HoldWitness witness, VotersLog log, long self) {
    Position[] keys = new Position[calls.size()];
    long[] expiresAtMs = new long[keys.length];
    for (int i = 0; i < keys.length; i++) {
      var asked = (Request.ConfirmHold) calls.get(i).request();
      keys[i] = asked.position();
      expiresAtMs[i] = asked.expiresAtMs();
    }
    long confirmed = witness.confirm(keys, expiresAtMs, log.unapplied());
    Answer confirmation = new Answer.Confirmation(self, log.roster(), log.majority());
    for (int i = 0; i < keys.length; i++) {
      boolean isOpen =
          (confirmed >>> i & 1) != 0 && node.millis() + CLOCK_ERROR_MS < expiresAtMs[i];
      calls.get(i).reply(isOpen ? confirmation : UNCONFIRMED);
    }
  }
}
