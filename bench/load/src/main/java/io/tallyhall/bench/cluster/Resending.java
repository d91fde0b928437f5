package io.tallyhall.bench.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Repeats a call to a node until it is answered or refused. */
final class Resending {
  interface Call<T> {
    T make() throws IOException, InterruptedException;
  }

  private Resending() {}

  /** Pauses at random, since every generator of a run makes the same call at the same moment. */
  static <T> T forUpTo(Duration patience, Call<T> call) throws IOException, InterruptedException {
    long giveUpAt = System.nanoTime() + patience.toNanos();
    while (true) {
      try {
        return call.make();
      } catch (IOException e) {
        if (e instanceof Admin.RefusedException || System.nanoTime() - giveUpAt > 0) {
          throw e;
        }
        Thread.sleep(ThreadLocalRandom.current().nextLong(50, 150));
      }
    }
  }
}
