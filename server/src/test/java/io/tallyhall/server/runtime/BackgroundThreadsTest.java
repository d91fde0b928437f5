package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BackgroundThreadsTest {
  @Test
  void aMergeThatStartsLaterGivesWayAndTheLogDoesNot() throws Exception {
    BackgroundThreads threads = new BackgroundThreads();
    threads.lowerNewThreads();
    threads.lowerNewThreads();
    try (ExecutorService merge = named("merge-0");
        ExecutorService log = named("log-0")) {
      int usual = niceness(log);
      assertThat(niceness(merge)).isEqualTo(usual);

      threads.lowerNewThreads();

      assertThat(niceness(merge)).isEqualTo(Math.min(usual + 10, 19));
      assertThat(niceness(log)).isEqualTo(usual);
    }
  }

  @Test
  void theCompilerGivesWayOnlyOnItsCue() throws Exception {
    BackgroundThreads threads = new BackgroundThreads();
    try (ExecutorService compiler = named("C2 Compiler")) {
      int usual = niceness(compiler);
      threads.lowerNewThreads();
      threads.lowerNewThreads();
      assertThat(niceness(compiler)).isEqualTo(usual);

      threads.includeCompiler();

      assertThat(niceness(compiler)).isEqualTo(Math.min(usual + 10, 19));
    }
  }

  private static ExecutorService named(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static int niceness(ExecutorService thread) throws Exception {
    Path own = thread.submit(() -> Files.readSymbolicLink(Path.of("/proc/thread-self"))).get();
    return OwnThread.at(own).niceness();
  }
}
