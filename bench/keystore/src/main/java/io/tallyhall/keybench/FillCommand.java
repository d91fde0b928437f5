package io.tallyhall.keybench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fill",
    description =
        "Write made-up keys of the last 24 hours into a new folder, for `copy` to give to test nodes.")
final class FillCommand implements Callable<Integer> {
  private static final int WORKSPACES = 40_000;

  @Parameters(paramLabel = "FOLDER", description = "Must not exist yet.")
  Path folder = Path.of("");

  @Option(names = "--keys", description = "How many (default: 200000000).")
  long count = 200_000_000;

  @Override
  public Integer call() throws IOException {
    Keys keys = new Keys(System.currentTimeMillis() - Keys.DAY_MS, count, WORKSPACES);
    if (Files.exists(folder)) {
      throw new IOException(folder + " exists already");
    }
    DrivenStore store = new DrivenStore(folder, keys, false);
    store.repeat(store::putNext, count);
    store.closeAndKeepFiles();
    return 0;
  }
}
