package io.tallyhall.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's process on this machine, which can be killed, frozen, and started again. */
public final class TargetProcess {
  private final List<String> command;
  private final Path data;
  private final Path log;
  private @Nullable ProcessHandle process;
  private boolean startedHere;
  private long earlierCpuNanos;

  TargetProcess(JsonNode entry, Instant listedAt, List<String> launcher) {
    command =
        Stream.concat(
                launcher.stream(), entry.required("command").valueStream().map(JsonNode::asText))
            .toList();
    data = Path.of(entry.required("data").asText());
    log = Path.of(entry.required("log").asText());
    // The file may be stale, and its pid now another process's.
    process =
        ProcessHandle.of(entry.required("pid").asLong())
            .filter(
                it ->
                    it.info().startInstant().orElse(Instant.MAX).isBefore(listedAt.plusSeconds(2)))
            .orElse(null);
  }

  public synchronized boolean isRunning() {
    return process != null && process.isAlive();
  }

  /** Stops it as a crash would. */
  public synchronized void kill() {
    if (process != null) {
      earlierCpuNanos = cpuNanos();
      process.destroyForcibly();
      awaitEnd(process);
      process = null;
    }
  }

  /** Unlike {@code onExit}, {@code isAlive} is not misled by a process id that was used again. */
  static void awaitEnd(ProcessHandle process) {
    while (process.isAlive()) {
      LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
    }
  }

  public synchronized void restart() throws IOException {
    kill();
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start()
            .toHandle();
    startedHere = true;
  }

  /** Restarts it with an empty disk. */
  public synchronized void wipe() throws IOException {
    kill();
    Folders.delete(data);
    restart();
  }

  /** Copies its disk as of one instant, freezing it meanwhile. */
  public synchronized void backUp(Path copy) throws IOException, InterruptedException {
    pause();
    try {
      Folders.delete(copy);
      Folders.copy(data, copy);
    } finally {
      resume();
    }
  }

  /** Restarts it with a disk from {@link #backUp}. */
  public synchronized void restore(Path copy) throws IOException {
    kill();
    Folders.delete(data);
    Folders.copy(copy, data);
    restart();
  }

  public void pause() throws IOException, InterruptedException {
    signal("-STOP");
  }

  public void resume() throws IOException, InterruptedException {
    signal("-CONT");
  }

  /** Summed over all its restarts. */
  synchronized long cpuNanos() {
    return earlierCpuNanos
        + (process == null ? 0 : process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos());
  }

  synchronized OptionalLong pidIfStartedHere() {
    return startedHere && process != null ? OptionalLong.of(process.pid()) : OptionalLong.empty();
  }

  private synchronized void signal(String signal) throws IOException, InterruptedException {
    if (process != null
        && process.isAlive()
        && new ProcessBuilder("sh", "-c", "kill " + signal + " " + process.pid()).start().waitFor()
            != 0) {
      throw new IOException("kill " + signal + " failed for process " + process.pid());
    }
  }
}
