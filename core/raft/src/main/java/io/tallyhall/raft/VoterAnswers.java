package io.tallyhall.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Each voter's last answer to a candidate, kept for {@link Timeouts#LONGEST}. */
final class VoterAnswers {
  private record Answer(long tick, boolean granted) {}

  private final Map<Long, Answer> byVoter = new TreeMap<>();
  private long ticks;

  void tick() {
    ticks++;
    if (!byVoter.isEmpty()) {
      byVoter.values().removeIf(answer -> ticks - answer.tick() > Timeouts.LONGEST);
    }
  }

  void put(long voter, boolean granted) {
    byVoter.put(voter, new Answer(ticks, granted));
  }

  boolean granted(long voter) {
    Answer answer = byVoter.get(voter);
    return answer != null && answer.granted();
  }

  void clear() {
    byVoter.clear();
  }

  ElectionStatus status(List<Long> voters) {
    var status = new ElectionStatus(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (long voter : voters) {
      if (!byVoter.containsKey(voter)) {
        status.silent().add(voter);
      } else {
        (granted(voter) ? status.granting() : status.refusing()).add(voter);
      }
    }
    return status;
  }
}
