package io.tallyhall.keybench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** What both measurements ask for. */
final class StoreOptions {
  private static final long START_MS = 20_000 * Keys.DAY_MS;

  @Option(
      names = "--in",
      description = "Where to make, and then delete, a folder for the files (default: here).")
  Path parent = Path.of(".");

  @Option(
      names = "--workspaces",
      description = "Workspaces that share the keys evenly (default: 40000).")
  int workspaces = 40_000;

  @Option(
      names = "--cold",
      description = "Drop the files from the page cache every second (needs GNU dd).")
  boolean cold;

  DrivenStore open(long keysPerDay) throws IOException {
    Keys keys = new Keys(START_MS, keysPerDay, workspaces);
    return new DrivenStore(Files.createTempDirectory(parent, "keybench-"), keys, cold);
  }
}
