package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProcessesTest {
  @Test
  void aDeadNodesIdIsNeitherSignalledNorWaitedFor() throws Exception {
    Process stubborn = new ProcessBuilder("sh", "-c", "trap '' TERM; echo; read line").start();
    assertThat(stubborn.getInputStream().read()).isEqualTo('\n');
    Process willing = new ProcessBuilder("sleep", "600").start();

    Processes.stop(List.of(new Dead(), stubborn, willing), Duration.ofMillis(100));

    assertThat(List.of(stubborn, willing)).noneMatch(Process::isAlive);
  }

  /** A child that ended long ago, and whose id is now another process's. */
  private static final class Dead extends Process {
    @Override
    public CompletableFuture<Process> onExit() {
      throw new AssertionError("waited for the other process");
    }

    @Override
    public void destroy() {
      throw new AssertionError("signalled the other process");
    }

    @Override
    public int exitValue() {
      return 137;
    }

    @Override
    public int waitFor() {
      return exitValue();
    }

    @Override
    public OutputStream getOutputStream() {
      return OutputStream.nullOutputStream();
    }

    @Override
    public InputStream getInputStream() {
      return InputStream.nullInputStream();
    }

    @Override
    public InputStream getErrorStream() {
      return InputStream.nullInputStream();
    }
  }
}
