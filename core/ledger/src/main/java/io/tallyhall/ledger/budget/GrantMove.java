package io.tallyhall.ledger.budget;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The pools of two limits with one period, once the later has what is unspent of the earlier's
 * plain grants. A grant's amount is then the sum of its parts.
 */
public record GrantMove(Pool from, Pool to) {
  /** By key, for the plain grants that have something left. */
  public static Map<String, Long> unspent(Spending old) {
    return old.left().stream()
        .limit(old.pool().grants().size())
        .filter(left -> left.share() > 0)
        .collect(Collectors.toMap(Credit::key, Credit::share, Long::sum, TreeMap::new));
  }

  /** Each comes with all that it has used or holds. */
  public static GrantMove of(Spending old, Spending successor) {
    Map<String, Long> kept = new TreeMap<>(old.pool().grants());
    Map<String, Long> moved = new TreeMap<>(successor.pool().grants());
    unspent(old)
        .forEach(
            (key, left) -> {
              moved.merge(key, left, Long::sum);
              kept.merge(key, -left, Long::sum);
              kept.remove(key, 0L);
            });
    return moved.equals(successor.pool().grants())
        ? new GrantMove(old.pool(), successor.pool())
        : new GrantMove(old.pool().withGrants(kept), successor.booked().withGrants(moved));
  }
}
