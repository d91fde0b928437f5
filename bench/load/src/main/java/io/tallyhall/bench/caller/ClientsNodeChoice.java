package io.tallyhall.bench.caller;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The rules of the Python and TypeScript clients, except that it never probes its first node. */
public final class ClientsNodeChoice implements NodeChoice {
  private static final long AVOIDED_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A node that has decided a call this lately is working, whatever else it refuses. */
  private static final long WORKING_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long LEAST_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How many refusals in a row a node's earlier decisions can make up for. */
  private static final int MOST_CREDIT = 100;

  /** In the order in which they are tried. The first is the current one. */
  private final List<String> nodes;

  private final Map<String, Long> silentAt = new HashMap<>();
  private final Map<String, Long> askedAt = new HashMap<>();
  private final Map<String, Long> decidedAt = new HashMap<>();
  private final Map<String, Integer> credit = new HashMap<>();

  public ClientsNodeChoice(List<String> all, RandomGenerator random) {
    nodes = new ArrayList<>(all);
    Collections.shuffle(nodes, random);
  }

  @Override
  public String current() {
    return nodes.getFirst();
  }

  @Override
  public void fellSilent(String node, long askedNanos) {
    long now = System.nanoTime();
    if (hasDecidedNothing(node, askedNanos, now)) {
      silentAt.put(node, now);
      leave(node, true, now);
    }
  }

  @Override
  public boolean isSilent(String node, long askedNanos) {
    long now = System.nanoTime();
    return now - askedNanos >= LEAST_SILENCE_NANOS && hasDecidedNothing(node, askedNanos, now);
  }

  private boolean hasDecidedNothing(String node, long askedNanos, long now) {
    return age(decidedAt, node, now) >= Math.max((now - askedNanos) / 2, LEAST_SILENCE_NANOS);
  }

  @Override
  public void answered(String node, Answer answer, boolean isFull) {
    long now = System.nanoTime();
    silentAt.remove(node);
    if (isFull || !(answer instanceof Answer.Retry)) {
      decidedAt.put(node, now);
      addCredit(node, 1);
    } else if (age(decidedAt, node, now) > WORKING_NANOS) {
      leave(node, true, now);
    } else if (answer.status() != Status.MOVING && addCredit(node, -1) == 0) {
      leave(node, false, now);
    }
  }

  @Override
  public void askedToLeave(String node) {
    long now = System.nanoTime();
    askedAt.put(node, now);
    leave(node, false, now);
  }

  private int addCredit(String node, int change) {
    int sum = Math.clamp((long) credit.getOrDefault(node, 0) + change, 0, MOST_CREDIT);
    credit.put(node, sum);
    return sum;
  }

  private void leave(String node, boolean evenForAvoided, long now) {
    if (!node.equals(current()) || nodes.size() == 1) {
      return;
    }
    String best =
        Collections.max(
            nodes.subList(1, nodes.size()),
            Comparator.<String>comparingLong(other -> age(silentAt, other, now))
                .thenComparingLong(other -> age(askedAt, other, now)));
    boolean isAvoided = Math.min(age(silentAt, best, now), age(askedAt, best, now)) < AVOIDED_NANOS;
    if (evenForAvoided || !isAvoided) {
      Collections.rotate(nodes, -nodes.indexOf(best));
    }
  }

  private static long age(Map<String, Long> times, String node, long now) {
    Long then = times.get(node);
    return then == null ? AVOIDED_NANOS : Math.min(now - then, AVOIDED_NANOS);
  }
}
