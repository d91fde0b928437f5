package io.tallyhall.ledger.limits;

import io.tallyhall.api.bytes.MalformedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every {@link Successor} of a limit set, to be followed in both directions. */
public final class Successors {
  private static final Successors NONE = new Successors(Map.of(), Map.of());

  private final Map<CounterKey, CounterKey> next;
  private final Map<CounterKey, List<CounterKey>> earlier;

  private Successors(Map<CounterKey, CounterKey> next, Map<CounterKey, List<CounterKey>> earlier) {
    this.next = next;
    this.earlier = earlier;
  }

  static Successors of(List<Limit> limits) {
    if (limits.stream().allMatch(limit -> limit.successors().isEmpty())) {
      return NONE;
    }
    var all = new Successors(new HashMap<>(), new HashMap<>());
    for (Limit limit : limits) {
      for (Successor link : limit.successors()) {
        var key = new CounterKey(limit.id(), link.periodEndMs());
        if (link.next().limit() >= limits.size()
            || all.after(key) != null
            || all.last(link.next()).equals(key)) {
          throw new MalformedException("a limit has an impossible successor");
        }
        all.next.put(key, link.next());
        all.earlier.computeIfAbsent(link.next(), _ -> new ArrayList<>()).add(key);
      }
    }
    return all;
  }

  public boolean isEmpty() {
    return next.isEmpty();
  }

  public @Nullable CounterKey after(CounterKey key) {
    return next.get(key);
  }

  /** The counter that has that one's work now, which may be itself. */
  public CounterKey last(CounterKey key) {
    CounterKey last = key;
    for (CounterKey later = after(key); later != null; later = after(later)) {
      last = later;
    }
    return last;
  }

  /**
   * Whether some of its counters went on in a period with another end. Such a limit is never
   * resumed, since that period may be final, and no row could tell its work from new work.
   */
  boolean haveLeftItsCalendar(Limit limit) {
    for (Successor link : limit.successors()) {
      for (CounterKey key = link.next(); key != null; key = after(key)) {
        if (key.periodEndMs() != link.periodEndMs()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether the one counter is the other, or goes on in it. */
  public boolean leadsTo(CounterKey key, CounterKey other) {
    CounterKey at = key;
    while (at != null && !at.equals(other)) {
      at = after(at);
    }
    return at != null;
  }

  /** That counter, and all that go on in it. */
  public List<CounterKey> endingIn(CounterKey key) {
    List<CounterKey> all = new ArrayList<>(List.of(key));
    for (int i = 0; i < all.size(); i++) {
      all.addAll(earlier.getOrDefault(all.get(i), List.of()));
    }
    return all;
  }
}
