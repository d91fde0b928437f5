package io.tallyhall.ledger.budget;

import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Cluster format 6 took what a replaced limit held off its successor's size for good. A wallet lets
 * the two share that size instead, so that the end of each such hold reaches the successor.
 */
public record Takeovers(Account home) {
  /** At that instant one period gave way to another, and did not come back. */
  private record Takeover(long atMs, CounterKey from, CounterKey to) {}

  /** The limits that need a wallet for that, and have never had one. */
  public List<Limit> awaitingAWallet() {
    List<Limit> waiting = new ArrayList<>(0);
    for (Limit old : home.limitSet().remembered()) {
      if (mayHaveGivenWay(old) && home.wallets().scheduleOf(old) == null && !from(old).isEmpty()) {
        waiting.add(old);
      }
    }
    return waiting;
  }

  /**
   * Gives each period that was taken over the last one of its chain, whose size it spends. The one
   * that gave way last comes first.
   */
  Map<CounterKey, CounterKey> heirs(String name) {
    List<Takeover> all = new ArrayList<>();
    home.limitSet().namesakes(name).stream()
        .filter(Takeovers::mayHaveGivenWay)
        .forEach(old -> all.addAll(from(old)));
    all.sort(Comparator.comparingLong(Takeover::atMs).reversed());
    Map<CounterKey, CounterKey> heirs = new LinkedHashMap<>();
    all.forEach(it -> heirs.put(it.from, heirs.getOrDefault(it.to, it.to)));
    return heirs;
  }

  private static boolean mayHaveGivenWay(Limit limit) {
    return !limit.pauses().isEmpty() && !limit.isOfFormat7() && limit.spec().takesGrants();
  }

  private List<Takeover> from(Limit old) {
    List<Takeover> takeovers = new ArrayList<>(0);
    for (Period pause : old.pauses().spans()) {
      long atMs = pause.startMs();
      if (!home.hasPeriod(old.id(), atMs)
          || pause.endMs() < home.peek(old.id(), atMs).period().endMs()) {
        continue;
      }
      for (Limit next : home.limitSet().namesakes(old.name())) {
        if (next.inheritsCreditOf(old)
            && next.wasLiveAt(atMs)
            && home.hasPeriod(next.id(), atMs)
            && home.peek(next.id(), atMs).pool().adjustments().takenOver() > 0) {
          takeovers.add(new Takeover(atMs, keyAt(old, atMs), keyAt(next, atMs)));
        }
      }
    }
    return takeovers;
  }

  private CounterKey keyAt(Limit limit, long atMs) {
    return Wallets.keyOf(limit.id(), home.peek(limit.id(), atMs));
  }
}
