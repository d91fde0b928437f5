package io.tallyhall.server.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Says what is left of a charge's limits, for one I/O thread. A read costs more than a charge, so
 * figures are shared for a second, and reads are rationed.
 */
public final class RateLimitHeaders {
  static final long FRESH_MS = 1_000;
  static final long PATIENCE_MS = 200;
  static final int READS_PER_SECOND = 20;

  /** So many calls earn one read more. */
  static final int CALLS_PER_READ = 32;

  /** The largest integer that a structured field may have. */
  private static final long MOST_SHOWN = 999_999_999_999_999L;

  private static final long REFRESH_MS = 750;
  private static final Per[] LEVELS = Per.values();

  private record Counter(String workspace, Party party) {}

  /** A reading of one counter's limits, less what this thread has admitted since. */
  private static final class Figures {
    final long askedAtMs;
    final CompletableFuture<Void> awaited = new CompletableFuture<>();
    @Nullable List<LimitUsage> limits;
    long[] left = {};
    boolean isBeingRefreshed;

    Figures(long askedAtMs) {
      this.askedAtMs = askedAtMs;
    }

    boolean areCurrent(long nowMs, long decidedAtMs) {
      for (int i = 0; limits != null && i < limits.size(); i++) {
        if (limits.get(i).periodEndMs() <= decidedAtMs) {
          return false;
        }
      }
      return nowMs - askedAtMs < FRESH_MS;
    }

    void spend(Amounts amounts) {
      for (int i = 0; limits != null && i < limits.size(); i++) {
        left[i] = Math.max(0, left[i] - amounts.get(limits.get(i).meter()));
      }
    }
  }

  private final ClusterLink cluster;
  private final Map<Counter, Figures> known = new HashMap<>();
  private long secondBeganAtMs;
  private double readsLeft = READS_PER_SECOND;

  public RateLimitHeaders(ClusterLink cluster) {
    this.cluster = cluster;
    secondBeganAtMs = cluster.monotonicMs();
  }

  /** The header's value for a decision; empty if the figures are not at hand. */
  public CompletableFuture<String> after(Request.Decide charge, Answer decision) {
    return switch (decision) {
      case Answer.Allowed allowed -> find(charge, decision, allowed.decidedAtMs());
      case Answer.Denied denied when !denied.suspended() ->
          find(charge, decision, denied.decidedAtMs());
      default -> completedFuture("");
    };
  }

  private CompletableFuture<String> find(Request.Decide charge, Answer decision, long decidedAtMs) {
    long nowMs = cluster.monotonicMs();
    readsLeft += 1.0 / CALLS_PER_READ;
    if (nowMs - secondBeganAtMs >= 1_000) {
      secondBeganAtMs = nowMs;
      readsLeft = READS_PER_SECOND;
      known.values().removeIf(figures -> nowMs - figures.askedAtMs >= FRESH_MS);
    }
    List<Figures> levels = new ArrayList<>(LEVELS.length);
    for (int i = 0; i <= charge.party().level().ordinal(); i++) {
      Figures figures =
          figuresOf(
              new Counter(charge.workspace(), charge.party().upTo(LEVELS[i])), nowMs, decidedAtMs);
      if (figures == null) {
        return completedFuture("");
      } else if (decision instanceof Answer.Allowed allowed && !allowed.replayed()) {
        figures.spend(charge.amounts());
      }
      levels.add(figures);
    }
    CompletableFuture<Void> read = levels.getFirst().awaited;
    for (int i = 1; i < levels.size(); i++) {
      read = CompletableFuture.allOf(read, levels.get(i).awaited);
    }
    return read.thenApply(_ -> describe(levels, charge.amounts(), decision, decidedAtMs));
  }

  private @Nullable Figures figuresOf(Counter counter, long nowMs, long decidedAtMs) {
    Figures figures = known.get(counter);
    if (figures == null || !figures.areCurrent(nowMs, decidedAtMs)) {
      if (readsLeft < 1) {
        return null;
      }
      figures = read(counter, nowMs);
      known.put(counter, figures);
    } else if (nowMs - figures.askedAtMs >= REFRESH_MS
        && !figures.isBeingRefreshed
        && readsLeft > -READS_PER_SECOND) {
      // It may overdraw, so that many rare callers do not crowd out a busy one.
      figures.isBeingRefreshed = true;
      read(counter, nowMs);
    }
    return figures;
  }

  private Figures read(Counter counter, long nowMs) {
    readsLeft--;
    Figures figures = new Figures(nowMs);
    cluster.after(PATIENCE_MS, () -> figures.awaited.complete(null));
    cluster.send(
        counter.party.isNone()
            ? new Request.ReadUsage(counter.workspace, null)
            : new ReadSubject(counter.workspace, counter.party, null),
        answer -> {
          if (answer instanceof Answer.Usage usage) {
            figures.limits = usage.limits().stream().filter(limit -> !limit.soft()).toList();
            figures.left = figures.limits.stream().mapToLong(LimitUsage::remaining).toArray();
            known.merge(counter, figures, (old, _) -> old.askedAtMs > nowMs ? old : figures);
          }
          figures.awaited.complete(null);
        });
    return figures;
  }

  /**
   * Names each meter's tightest limit. Of those that are equally tight, or too tight for another
   * such call, it is the one that binds longest.
   */
  private static String describe(
      List<Figures> levels, Amounts amounts, Answer decision, long decidedAtMs) {
    StringBuilder header = new StringBuilder();
    for (int meter = 0; meter < amounts.size(); meter++) {
      LimitUsage tightest = null;
      long least = Long.MAX_VALUE;
      for (Figures figures : levels) {
        if (figures.limits == null) {
          return "";
        }
        for (int i = 0; i < figures.left.length; i++) {
          LimitUsage limit = figures.limits.get(i);
          boolean denies =
              decision instanceof Answer.Denied denied && denied.limit().equals(limit.name());
          long left =
              denies ? Math.min(figures.left[i], amounts.value(meter) - 1) : figures.left[i];
          boolean isTie = left == least || Math.max(left, least) < amounts.value(meter);
          int order = tightest == null ? 0 : Long.compare(wholeAtMs(limit), wholeAtMs(tightest));
          boolean isTighter = (isTie && order != 0) ? order > 0 : left < least;
          if (isTighter && limit.meter().equals(amounts.meter(meter))) {
            tightest = limit;
            least = left;
          }
        }
      }
      if (tightest != null) {
        header
            .append(header.isEmpty() ? "\"" : ", \"")
            .append(tightest.name())
            .append("\";r=")
            .append(Math.clamp(least, 0, MOST_SHOWN));
        long wholeAtMs = wholeAtMs(tightest);
        if (wholeAtMs != Answer.NEVER) {
          header.append(";t=").append(Math.max(1, Math.ceilDiv(wholeAtMs - decidedAtMs, 1_000)));
        }
      }
    }
    return header.toString();
  }

  private static long wholeAtMs(LimitUsage limit) {
    return limit.window() == null ? limit.periodEndMs() : limit.window().leavesAtMs();
  }
}
