package io.tallyhall.cluster;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FullFleetTest {
  @Test
  void measure() {
    int nodes = Integer.getInteger("nodes", 24);
    LongStream.rangeClosed(1, Integer.getInteger("seeds", 8))
        .parallel()
        .forEach(
            seed -> {
              BusyFleet fleet = new BusyFleet(nodes, seed).withUnequalMachines().rampUp().run(20);
              int before = fleet.copies;
              fleet.split(32);
              int spread = -1;
              for (int s = 1; s <= 20; s++) {
                fleet.run(1);
                if (spread < 0 && fleet.hotRanges().size() == 32 && fleet.hotLeaders() >= 16)
                  spread = s;
              }
              StringBuilder b = new StringBuilder();
              if (Boolean.getBoolean("v"))
                fleet.seconds.stream()
                    .skip(20)
                    .forEach(s -> b.append(" %.0f/%.0f".formatted(s.hot(), s.others())));
              System.out.printf(
                  "seed %d ratio %.2f worst %.0f spread %d leaders %d copies %d+%d ranges %d%s%n",
                  seed,
                  fleet.worstOverUsual(30),
                  fleet.worstMillis(30),
                  spread,
                  fleet.hotLeaders(),
                  before,
                  fleet.copies - before,
                  fleet.cluster.groups().size(),
                  b);
            });
  }
}
