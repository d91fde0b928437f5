package io.tallyhall.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.server.metrics.ThreadTimes.Nanos;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadTimesTest {
  @TempDir Path threads;

  @Test
  void sumsThreadsByKindAndKeepsThoseThatEnded() throws IOException {
    ThreadTimes times = new ThreadTimes(threads);
    thread(1, "io-2-1", "100 10 3");
    thread(2, "io-2-2", "200 20 3");
    thread(3, "ZWorkerOld#0", "5 1 1");
    assertThat(times.read())
        .isEqualTo(Map.of("io", new Nanos(300, 30), "ZWorkerOld", new Nanos(5, 1)));

    Files.delete(threads.resolve("1/schedstat"));
    thread(2, "io-2-2", "250 21 4");
    thread(3, "read-0", "2 0 1");
    assertThat(times.read())
        .isEqualTo(
            Map.of(
                "io", new Nanos(350, 31), "ZWorkerOld", new Nanos(5, 1), "read", new Nanos(2, 0)));
  }

  @Test
  void reportsNothingWhereTheSystemListsNoThreads() {
    assertThat(new ThreadTimes(threads.resolve("absent")).read()).isEmpty();
  }

  private void thread(int id, String name, String schedstat) throws IOException {
    Path folder = Files.createDirectories(threads.resolve(Integer.toString(id)));
    Files.writeString(folder.resolve("comm"), name + "\n");
    Files.writeString(folder.resolve("schedstat"), schedstat + "\n");
  }
}
