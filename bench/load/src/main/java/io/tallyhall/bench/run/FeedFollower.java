package io.tallyhall.bench.run;

import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.audit.history.BillDigest;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.report.FeedFigures;
import io.tallyhall.transport.LinkSettings;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Follows the feed through a run, and holds its rows against what this process's keys were billed.
 */
final class FeedFollower {
  private static final long POLL_MS = 500;
  private static final long TIMEOUT_MS = 5_000;

  /** Allows for the error of the cluster's clock. */
  private static final long END_MARGIN_MS = 1_000;

  private static final long CATCH_UP_MS = 120_000;

  /** One reading of the feed, from its start. */
  private static final class Reading {
    final BillDigest digest = new BillDigest();
    @Nullable String cursor;
    long completeThroughMs;
    long rows;
    long allRows;
  }

  private final RunPlan plan;
  private final LinkSettings settings;
  private final Generator generator;
  private final Reading live = new Reading();
  private final Reading again = new Reading();
  private volatile long endMs = Long.MAX_VALUE;
  private long sampledAtMs;
  private double lagTimesMs;
  private long sampledForMs;
  private long lagMaxMs;
  private final FutureTask<FeedFigures> following = new FutureTask<>(this::follow);
  FeedFigures figures = FeedFigures.NONE;

  /** It begins at once, on a thread of its own. */
  FeedFollower(RunPlan plan, LinkSettings settings, Generator generator) {
    this.plan = plan;
    this.settings = settings;
    this.generator = generator;
    Thread.ofPlatform().name("feed").daemon().start(following);
  }

  private FeedFigures follow() throws IOException, InterruptedException {
    if (plan.groups.stream().allMatch(it -> it.group.labels() == 0)) {
      return FeedFigures.NONE;
    }
    try (BlockingClient client = new BlockingClient(settings, TIMEOUT_MS)) {
      readToTheEnd(client, live, this::sampleLag);
      long began = System.nanoTime();
      readToTheEnd(client, again, () -> {});
      long rowsPerS = Math.round(again.allRows * 1e9 / (System.nanoTime() - began));
      return new FeedFigures(
          live.rows, Math.round(lagTimesMs / Math.max(1, sampledForMs)), lagMaxMs, rowsPerS);
    }
  }

  /**
   * Once nothing more will be billed. Waits until it has every row, and has read them all again.
   */
  void finish() throws IOException, InterruptedException {
    endMs = nowMs() + END_MARGIN_MS;
    try {
      figures = following.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  void judge(Findings findings) {
    if (following.state() != Future.State.SUCCESS) {
      return;
    }
    if (findings.keysInDoubt == 0 && !findings.itemised.matches(live.digest)) {
      findings.report(
          Promise.FEED,
          "",
          "the rows, with %d units, are not the keys' bills, with %d"
              .formatted(live.digest.units, findings.itemised.units));
    }
    if (!again.digest.matches(live.digest) || again.rows != live.rows) {
      findings.report(
          Promise.FEED,
          "",
          "a reader got %d rows, and then %d or others".formatted(live.rows, again.rows));
    }
  }

  private void readToTheEnd(BlockingClient client, Reading reading, Runnable beforeEachPage)
      throws IOException, InterruptedException {

    long progressAtMs = nowMs();
    while (reading.completeThroughMs < endMs) {
      Answer answer = client.ask(ReadFeed.of(FeedSelection.ALL, reading.cursor, ReadFeed.MAX_ROWS));
      beforeEachPage.run();
      if (answer instanceof FeedPage page && !page.nextCursor().equals(reading.cursor)) {
        take(page, reading);
        progressAtMs = nowMs();
      } else if (nowMs() - CATCH_UP_MS > Math.max(endMs, progressAtMs)
          || !(answer instanceof FeedPage || answer instanceof Answer.Retry)) {
        throw new IOException("the feed could not be read to its end: " + answer);
      }
      if (!(answer instanceof FeedPage page && page.hasMore())
          && reading.completeThroughMs < endMs) {
        Thread.sleep(POLL_MS);
      }
    }
  }

  private void take(FeedPage page, Reading reading) {
    for (FeedRow row : page.rows()) {
      if (plan.hasSent(row.labels())) {
        reading.digest.add(row.workspace(), row.key(), row.labels(), row.amounts());
        reading.rows++;
      }
    }
    reading.allRows += page.rows().size();
    reading.cursor = page.nextCursor();
    reading.completeThroughMs = page.completeThroughMs();
  }

  /** The lag has grown steadily since the last page. */
  private void sampleLag() {
    long nowMs = nowMs();
    if (sampledAtMs >= plan.epochMs(plan.workload.warmupS())
        && sampledAtMs < plan.epochMs(plan.workload.durationS())) {
      long lagMs = nowMs - Math.max(live.completeThroughMs, plan.epochMs(0));
      long forMs = nowMs - sampledAtMs;
      lagMaxMs = Math.max(lagMaxMs, lagMs);
      lagTimesMs += (lagMs - forMs / 2.0) * forMs;
      sampledForMs += forMs;
    }
    sampledAtMs = nowMs;
  }

  private long nowMs() {
    return plan.epochMs(generator.now() / 1e9);
  }
}
