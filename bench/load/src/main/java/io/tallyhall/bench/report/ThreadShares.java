package io.tallyhall.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** One kind of a node's threads, by second from 0, in percent of a core. */
public record ThreadShares(List<Integer> running, List<Integer> waiting) {
  public ThreadShares() {
    this(new ArrayList<>(), new ArrayList<>());
  }

  /** Seconds that were skipped get 0. */
  public void set(int second, double runningShare, double waitingShare) {
    while (running.size() <= second) {
      boolean reached = running.size() == second;
      running.add(reached ? (int) Math.round(100 * runningShare) : 0);
      waiting.add(reached ? (int) Math.round(100 * waitingShare) : 0);
    }
  }

  /** Names the threads that had the least time to spare in any second from {@code first} on. */
  static String describeFullest(Map<String, Map<String, ThreadShares>> nodes, int first) {
    String fullest = "";
    int most = 0;
    for (var node : nodes.entrySet()) {
      for (var kind : node.getValue().entrySet()) {
        ThreadShares shares = kind.getValue();
        for (int second = first; second < shares.running.size(); second++) {
          int running = shares.running.get(second);
          int waiting = shares.waiting.get(second);
          if (running + waiting > most) {
            most = running + waiting;
            fullest =
                String.format(
                    Locale.ROOT,
                    "the fullest threads were %s's '%s' in second %d: %d%% running and %d%% waiting for a core",
                    node.getKey(),
                    kind.getKey(),
                    second,
                    running,
                    waiting);
          }
        }
      }
    }
    return fullest;
  }
}
