package io.tallyhall.cli;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.membership.Adoption;
import io.tallyhall.server.runtime.FolderDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "adopt",
    description = {
      "Lets a stopped cluster go on at new addresses, as a new cluster with the same data.",
      "Run it on each node's data folder, with the same NAME. Never start the old folders again."
    })
final class AdoptCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "NAME",
      description = "A new name for this move, such as 2027-frankfurt.")
  String name = "";

  @Option(names = "--data", required = true, paramLabel = "DIR", description = "The data folder.")
  Path data = Path.of("");

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (!Files.isDirectory(data)) {
      throw new IOException(data + " is not a folder");
    }
    try (FolderDisk disk = new FolderDisk(data)) {
      Adoption done = Adoption.of(disk.lanes(), name);
      requireNonNull(spec)
          .commandLine()
          .getOut()
          .printf(
              done.isRepeat()
                  ? "%s was adopted as %s before, and stays in cluster %d. Another move needs another name.%n"
                  : "%s is adopted as %s, and is now in cluster %d.%n",
              done.node(),
              name,
              done.cluster());
    }
    return 0;
  }
}
