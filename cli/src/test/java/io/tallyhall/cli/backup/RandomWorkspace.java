package io.tallyhall.cli.backup;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One workspace of a test of random restores, and the story that a failure shows. */
abstract class RandomWorkspace {
  final String workspace;
  final SplittableRandom random;
  final List<String> story = new ArrayList<>();
  MemoryAccess cluster;
  private int keys;

  RandomWorkspace(String workspace, MemoryAccess cluster, SplittableRandom random) {
    this.workspace = workspace;
    this.cluster = cluster;
    this.random = random;
  }

  final void note(String event) {
    story.add(Instant.ofEpochMilli(nowMs()).toString().substring(14) + " " + event);
  }

  final String newKey() {
    return "k" + ++keys;
  }

  final long nowMs() {
    return cluster.cluster.clock().wallMillis();
  }

  @SafeVarargs
  final <T> T pick(T... options) {
    return options[random.nextInt(options.length)];
  }

  final <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
