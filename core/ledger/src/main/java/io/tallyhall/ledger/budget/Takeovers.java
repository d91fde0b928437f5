package io.tallyhall.ledger.budget;

import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Cluster format 6 took what a replaced limit held off its successor's size for good. A wallet lets
 * the two share that size instead, so that the end of each such hold reaches the successor.
 */
public record Takeovers(Account home) {
  /** The live limits that need a wallet for that, and have never had one. */
  public List<Limit> awaitingAWallet() {
    List<Limit> waiting = new ArrayList<>(0);
    for (Limit old : home.limitSet().remembered()) {
      Limit live = old.live() || old.isOfFormat7() ? null : home.limitSet().live(old.name());
      if (live != null && home.wallets().purseOf(live) == null && !predecessorsOf(live).isEmpty()) {
        waiting.add(live);
      }
    }
    return waiting;
  }

  /** The periods whose usage the limit took over when it was put. */
  List<CounterKey> predecessorsOf(Limit live) {
    List<CounterKey> periods = new ArrayList<>();
    List<Limit> formers = new ArrayList<>(home.limitSet().namesakes(live.name()));
    formers.removeIf(Limit::live);
    formers.sort(Comparator.comparingLong(Limit::version).reversed());
    Limit successor = live;
    for (Limit old : formers) {
      long atMs = old.liveUntilMs();
      if (!successor.inheritsCreditOf(old)
          || !successor.wasLiveAt(atMs)
          || !home.hasPeriod(old.id(), atMs)
          || !home.hasPeriod(successor.id(), atMs)
          || home.peek(successor.id(), atMs).pool().adjustments().takenOver() == 0) {
        break;
      }
      periods.add(Wallets.keyOf(old.id(), home.peek(old.id(), atMs)));
      successor = old;
    }
    return periods;
  }
}
