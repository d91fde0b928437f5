package io.tallyhall.ledger.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.PurgedSpan;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** When the periods of purged workspaces ended. It keeps neither their names nor their usage. */
public final class PurgedPeriods implements LedgerPart<PurgedPeriods> {
  /** Beyond this, the two nearest become one. */
  static final int MOST_SPANS = 128;

  private static final long YEAR_MS = 366 * 86_400_000L;

  /** In order and apart. The list is replaced, and never changed. */
  private List<PurgedSpan> spans = List.of();

  public List<PurgedSpan> spans() {
    return spans;
  }

  /** At home, just before the workspace is forgotten. */
  public void note(Account home, long nowMs) {
    for (Limit limit : home.limitSet().remembered()) {
      if (limit.lifetime() != null || limit.spec().windowMs() > 0) {
        continue;
      }
      List<Period> known = home.periods(limit.id()).periods();
      known.forEach(period -> add(new PurgedSpan(period.endMs(), period.endMs())));
      if (home.isShared()) {
        // Its other ranges may have counted in periods that home never opened.
        long fromMs = limit.createdAtMs();
        add(new PurgedSpan(fromMs, Math.max(fromMs, latestEndMs(limit, known, nowMs))));
      }
    }
  }

  private static long latestEndMs(Limit limit, List<Period> known, long nowMs) {
    long deletedMs = limit.pauses().isEmpty() ? nowMs : limit.pauses().spans().getLast().startMs();
    if (known.isEmpty()) {
      return deletedMs + YEAR_MS;
    }
    Period last = known.getLast();
    // A limit's periods differ in length.
    return last.endMs() > deletedMs
        ? last.endMs()
        : deletedMs + 2 * (last.endMs() - last.startMs());
  }

  void add(PurgedSpan span) {
    List<PurgedSpan> all = new ArrayList<>(spans);
    // A period of many years may have ended before 1970, and release 0.7.0 reads no such span.
    all.add(new PurgedSpan(Math.max(0, span.fromMs()), Math.max(0, span.throughMs())));
    all.sort(Comparator.comparingLong(PurgedSpan::fromMs));
    while (all.size() > 1) {
      int nearest =
          IntStream.range(1, all.size())
              .boxed()
              .min(Comparator.comparingLong(i -> gapBefore(all, i)))
              .orElseThrow();
      if (gapBefore(all, nearest) > 0 && all.size() <= MOST_SPANS) {
        break;
      }
      PurgedSpan first = all.get(nearest - 1);
      long throughMs = Math.max(first.throughMs(), all.remove(nearest).throughMs());
      all.set(nearest - 1, new PurgedSpan(first.fromMs(), throughMs));
    }
    spans = List.copyOf(all);
  }

  private static long gapBefore(List<PurgedSpan> all, int index) {
    return all.get(index).fromMs() - all.get(index - 1).throughMs();
  }

  /** Both halves keep all, since either may have a purged workspace's home. */
  @Override
  public PurgedPeriods cut(LedgerState ledger, Bounds upper, long generation) {
    var copy = new PurgedPeriods();
    copy.spans = spans;
    return copy;
  }

  @Override
  public Consumer<ImageWriter> freeze() {
    List<PurgedSpan> frozen = spans;
    return image -> frozen.forEach(it -> it.write(image.begin(ImageItem.PURGED_PERIODS)));
  }

  @Override
  public void join(ImageItem item, ImageReader image) {
    add(PurgedSpan.read(image.get()));
  }

  @Override
  public void restore(RestoreItem item, LedgerState ledger) {
    if (item instanceof RestoreItem.OfPurgedPeriods purged) {
      add(purged.span());
    }
  }

  @Override
  public long heapBytes() {
    return 0;
  }
}
