package io.tallyhall.keybench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Keeps a folder out of the page cache, as a machine with little memory would. */
final class CacheEvictor implements AutoCloseable {
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final Path folder;

  CacheEvictor(Path folder) {
    this.folder = folder;
  }

  void start() throws IOException {
    evict();
    var _ =
        thread.scheduleWithFixedDelay(
            () -> {
              try {
                evict();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            1,
            1,
            TimeUnit.SECONDS);
  }

  void evict() throws IOException {
    new ProcessBuilder("sh", "-c", "for file in *; do dd if=$file iflag=nocache count=0; done")
        .directory(folder.toFile())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .onExit()
        .join();
  }

  @Override
  public void close() {
    thread.close();
  }
}
