package io.tallyhall.range.leader;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.replication.LedRange;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** A range's request rate, and a sample of where its requests fall. */
public final class RangeLoadMeter {
  private static final int SAMPLES = 256;
  private static final int SAMPLE_EVERY = 13;

  private record Sample(String workspace, Position home) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private final Rate rate;
  private long requests;

  public RangeLoadMeter(long nowNanos) {
    rate = new Rate(nowNanos);
  }

  public void count(RangeAttempt attempt) {
    rate.count();
    if (requests++ % SAMPLE_EVERY == 0
        && attempt.request() instanceof Request.OnWorkspace request) {
      add(new Sample(request.workspace(), attempt.position().firstOfWorkspace()));
    }
  }

  /** Counts requests that were refused before they reached this range. */
  public void countRefused(String workspace, Position home, int refused) {
    rate.count(refused);
    for (int i = 0; i < refused / SAMPLE_EVERY; i++) {
      add(new Sample(workspace, home));
    }
  }

  private void add(Sample sample) {
    if (samples.size() == SAMPLES) {
      samples.remove();
    }
    samples.add(sample);
  }

  public void tick(long nowNanos) {
    rate.tick(nowNanos);
  }

  public double requestsPerSecond() {
    return rate.perSecond();
  }

  public List<LedRange.HotWorkspace> hotWorkspaces() {
    Map<Sample, Integer> counts = new LinkedHashMap<>();
    samples.forEach(sample -> counts.merge(sample, 1, Integer::sum));
    return counts.entrySet().stream()
        .sorted(Map.Entry.<Sample, Integer>comparingByValue().reversed())
        .limit(8)
        .map(
            hot ->
                new LedRange.HotWorkspace(
                    hot.getKey().workspace(),
                    hot.getKey().home(),
                    rate.perSecond() * hot.getValue() / samples.size()))
        .toList();
  }

  /** The workspace boundary nearest to the middle of the sample. */
  public Optional<Position> midpoint() {
    List<Position> homes = samples.stream().map(Sample::home).sorted().toList();
    return IntStream.range(1, homes.size())
        .filter(i -> !homes.get(i).equals(homes.get(i - 1)))
        .boxed()
        .min(Comparator.comparingInt(i -> Math.abs(i - homes.size() / 2)))
        .map(homes::get);
  }
}
