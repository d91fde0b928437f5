package io.tallyhall.bench.run;

import io.tallyhall.bench.cluster.TargetNode;
import io.tallyhall.bench.cluster.Thief;
import io.tallyhall.bench.workload.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Robs one node, or a changing share of all, as the hosts of rented servers do on a bad day. */
final class Robberies {
  private final Random random;

  Robberies(long seed) {
    random = new Random(seed);
  }

  void rob(TargetNode server, Event.Theft theft, double forS)
      throws IOException, InterruptedException {
    server.activeFaults.incrementAndGet();
    try {
      Thief.rob(server.process(), theft.share(), theft.meanPieceMs(), forS, random);
    } finally {
      server.activeFaults.decrementAndGet();
    }
  }

  /** Each thief stays with a node for a random spell, and then takes the one left longest. */
  void robInTurn(List<TargetNode> servers, Event.RobMany event)
      throws IOException, InterruptedException {
    List<TargetNode> spared = Collections.synchronizedList(new ArrayList<>(servers));
    Collections.shuffle(spared, random);
    long endNanos = System.nanoTime() + (long) (event.forS() * 1e9);
    List<Callable<Void>> thieves = new ArrayList<>();
    for (long i = Math.round(servers.size() * event.nodesPercent() / 100.0); i > 0; i--) {
      Random spells = new Random(random.nextLong());
      thieves.add(
          () -> {
            for (double leftS; (leftS = (endNanos - System.nanoTime()) / 1e9) > 0; ) {
              TargetNode victim = spared.removeFirst();
              double forS = Math.min(leftS, event.spellS() * spells.nextExponential());
              if (victim.isRunning()) {
                rob(victim, event, forS);
              } else {
                Thread.sleep(Math.round(forS * 1_000));
              }
              spared.add(victim);
            }
            return null;
          });
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Void> thief : threads.invokeAll(thieves)) {
        thief.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }
}
