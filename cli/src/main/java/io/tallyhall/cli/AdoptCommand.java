package io.tallyhall.cli;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.membership.Adoption;
import io.tallyhall.server.runtime.FolderDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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
  private static final int LANE_DEPTH = 2;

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
    UserPrincipal nodesUser = FolderDisk.userOf(data);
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
    } finally {
      giveFilesTo(nodesUser);
    }
    return 0;
  }

  /** A service's folder may be one that only root can reach. */
  private void giveFilesTo(UserPrincipal owner) throws IOException {
    try (Stream<Path> files = Files.walk(data.toRealPath(), LANE_DEPTH)) {
      for (Path file : files.filter(it -> Files.isRegularFile(it, NOFOLLOW_LINKS)).toList()) {
        var view = Files.getFileAttributeView(file, FileOwnerAttributeView.class, NOFOLLOW_LINKS);
        if (!view.getOwner().equals(owner)) {
          view.setOwner(owner);
        }
      }
    }
  }
}
