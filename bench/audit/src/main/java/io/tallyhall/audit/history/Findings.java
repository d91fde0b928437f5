package io.tallyhall.audit.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What an audit found. Not thread-safe; findings of threads and processes are added together. */
public final class Findings {
  private static final int EXAMPLES_PER_PROMISE = 5;

  /** The figures of the workspaces that share a label. */
  public static final class Tally {
    public long denialsJudged;
    public long wrongDenials;

    /** Denials whose amount certainly fitted at every single instant of the request. */
    public long denialsThatAlwaysFitted;

    public long readsJudged;

    /** What the last read left of the limits that denied something. */
    public long unspent;

    /** What those limits had left at the end of each second from time zero, as clients knew it. */
    public final LongArrayList unspentBySecond = new LongArrayList();

    public void addUnspent(int second, long amount) {
      unspentBySecond.size(Math.max(unspentBySecond.size(), second + 1));
      unspentBySecond.set(second, unspentBySecond.getLong(second) + amount);
    }

    private void add(Tally other) {
      denialsJudged += other.denialsJudged;
      wrongDenials += other.wrongDenials;
      denialsThatAlwaysFitted += other.denialsThatAlwaysFitted;
      readsJudged += other.readsJudged;
      unspent += other.unspent;
      for (int second = 0; second < other.unspentBySecond.size(); second++) {
        addUnspent(second, other.unspentBySecond.getLong(second));
      }
    }
  }

  public final Map<Promise, Long> counts = new TreeMap<>();
  public final List<Finding> examples = new ArrayList<>();
  public final Map<String, Tally> tallies = new TreeMap<>();

  /** Of the keys that had labels. */
  public final BillDigest itemised = new BillDigest();

  public long keys;

  /** Keys whose outcome was never learned. They loosen the bounds and are no finding. */
  public long keysInDoubt;

  public long violations() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  public Tally tally(String label) {
    return tallies.computeIfAbsent(label, _ -> new Tally());
  }

  public void add(Findings other) {
    other.examples.forEach(this::keep);
    other.counts.forEach((promise, count) -> counts.merge(promise, count, Long::sum));
    other.tallies.forEach((label, tally) -> tally(label).add(tally));
    keys += other.keys;
    itemised.add(other.itemised);
    keysInDoubt += other.keysInDoubt;
  }

  public void report(Promise promise, String workspace, String detail) {
    counts.merge(promise, 1L, Long::sum);
    keep(new Finding(promise, workspace, detail));
  }

  private void keep(Finding finding) {
    long kept = examples.stream().filter(it -> it.promise() == finding.promise()).count();
    if (kept < EXAMPLES_PER_PROMISE) {
      examples.add(finding);
    }
  }
}
