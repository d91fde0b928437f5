package io.tallyhall.keybench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** A node refuses another folder's record files, so the records go through its own store. */
@Command(name = "copy", description = "Add the keys that `fill` wrote to a stopped test node.")
final class CopyCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "HISTORY", description = "A folder made by `fill`.")
  Path history = Path.of("");

  @Parameters(index = "1", paramLabel = "DATA", description = "The node's data folder.")
  Path data = Path.of("");

  @Override
  public Integer call() throws IOException {
    for (Path folder : new Path[] {history, data}) {
      if (!Files.isRegularFile(folder.resolve("records"))) {
        throw new IOException(folder + " has no record store");
      }
    }
    Keys now = new Keys(System.currentTimeMillis(), 1, 1);
    DrivenStore source = new DrivenStore(history, now, false);
    DrivenStore target = new DrivenStore(data, now, false);
    target.importAllOf(source);
    source.closeAndKeepFiles();
    target.closeAndKeepFiles();
    return 0;
  }
}
