package io.tallyhall.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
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
  final List<String> command;
  final Path data;
  final Path log;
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

  /** One that has not been started yet. */
  TargetProcess(List<String> command, Path data, Path log) {
    this.command = command;
    this.data = data;
    this.log = log;
  }

  public synchronized boolean isRunning() {
    return process != null && process.isAlive();
  }

  synchronized boolean runsAs(long pid) {
    return process != null && process.pid() == pid;
  }

  /** False only once it has been killed or stopped from here. */
  public synchronized boolean shouldRun() {
    return process != null;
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

  /** Asks it to stop, as a service manager would, and waits for that. */
  public synchronized void stop() {
    if (process != null) {
      long used = cpuNanos();
      process.destroy();
      awaitEnd(process);
      process = null;
      earlierCpuNanos = used;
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
    Folders.empty(data);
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
    Folders.empty(data);
    Folders.copy(copy, data);
    restart();
  }

  public void pause() throws IOException, InterruptedException {
    signal("-STOP");
  }

  public void resume() throws IOException, InterruptedException {
    signal("-CONT");
  }

  /** Its proportional share of memory, which counts shared pages once. Linux only. */
  synchronized OptionalLong memoryBytes() throws IOException {
    Path rollup =
        Path.of("/proc", process == null ? "none" : Long.toString(process.pid()), "smaps_rollup");
    return !Files.exists(rollup)
        ? OptionalLong.empty()
        : Files.readAllLines(rollup).stream()
            .filter(line -> line.startsWith("Pss:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
            .findFirst();
  }

  synchronized long pid() throws IOException {
    if (process == null) {
      throw new IOException("the node of " + data + " is not running");
    }
    return process.pid();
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
    if (process != null && process.isAlive()) {
      Commands.run(List.of("sh", "-c", "kill " + signal + " " + process.pid()));
    }
  }
}
