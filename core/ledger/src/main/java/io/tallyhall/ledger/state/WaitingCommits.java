package io.tallyhall.ledger.state;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Cost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The commits that came in time and found their range short, at most one for each hold.
 *
 * <p>A commit waits for the holds that were overdue when it began to wait. That is never after its
 * own hold's expiry, so it waits only for commits that began earlier, and the oldest for none.
 */
public final class WaitingCommits {
  /** It has waited since {@code sinceMs}, whichever leader goes on with it. */
  public record Kept(Position position, Cost asked, long sinceMs) {
    void write(ByteWriter out) {
      position.write(out);
      asked.write(out);
      out.varint(sinceMs);
    }

    static Kept read(ByteReader in) {
      return new Kept(Position.read(in), Cost.read(in), in.varint());
    }
  }

  private static final int BYTES_EACH = 220;

  private static final Comparator<Kept> OLDEST_FIRST =
      Comparator.comparingLong(Kept::sinceMs).thenComparing(Kept::position);

  /** Most are judged before anybody asks for the oldest, so they are sorted only then. */
  private Map<Position, Kept> unsorted = new HashMap<>();

  private final Map<Position, Kept> sorted = new HashMap<>();
  private final Map<Long, TreeSet<Kept>> byWorkspace = new TreeMap<>();

  public boolean isEmpty() {
    return size() == 0;
  }

  public int size() {
    return unsorted.size() + sorted.size();
  }

  public @Nullable Kept get(Position key) {
    Kept commit = unsorted.isEmpty() ? null : unsorted.get(key);
    return commit != null || sorted.isEmpty() ? commit : sorted.get(key);
  }

  /** At most that many of each workspace, oldest first. */
  public List<Kept> oldestOfEachWorkspace(int most) {
    sort();
    List<Kept> oldest = new ArrayList<>();
    byWorkspace.values().forEach(commits -> commits.stream().limit(most).forEach(oldest::add));
    return oldest;
  }

  /** When that workspace's oldest began to wait, or the greatest long. */
  long oldestSinceMs(Position workspace, Set<Position> ignored) {
    sort();
    TreeSet<Kept> commits = byWorkspace.get(workspace.workspace());
    if (commits != null) {
      for (Kept commit : commits) {
        if (!ignored.contains(commit.position)) {
          return commit.sinceMs;
        }
      }
    }
    return Long.MAX_VALUE;
  }

  public List<Kept> all() {
    return oldestOfEachWorkspace(Integer.MAX_VALUE);
  }

  long heapBytes() {
    return (long) size() * BYTES_EACH;
  }

  /** A commit that comes out short again keeps its place in the queue. */
  public void keep(Kept commit) {
    if (sorted.isEmpty() || !sorted.containsKey(commit.position)) {
      unsorted.putIfAbsent(commit.position, commit);
    }
  }

  private void sort() {
    if (!unsorted.isEmpty()) {
      for (Kept commit : unsorted.values()) {
        sorted.put(commit.position, commit);
        byWorkspace
            .computeIfAbsent(commit.position.workspace(), _ -> new TreeSet<>(OLDEST_FIRST))
            .add(commit);
      }
      // A cleared map would keep its largest table, and each sort would walk that.
      unsorted = new HashMap<>();
    }
  }

  void remove(Position key) {
    if (!unsorted.isEmpty() && unsorted.remove(key) != null) {
      return;
    }
    Kept commit = sorted.isEmpty() ? null : sorted.remove(key);
    if (commit != null) {
      byWorkspace.computeIfPresent(
          key.workspace(),
          (_, commits) -> commits.remove(commit) && commits.isEmpty() ? null : commits);
    }
  }

  /** Hands over the commits from {@code first} on. */
  void moveTo(WaitingCommits upper, Position first) {
    for (Kept commit : all()) {
      if (commit.position.compareTo(first) >= 0) {
        remove(commit.position);
        upper.keep(commit);
      }
    }
  }
}
