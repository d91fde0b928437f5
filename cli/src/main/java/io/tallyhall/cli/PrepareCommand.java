package io.tallyhall.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
    name = "prepare",
    description =
        "Makes the class archive with which nodes start faster. They make it themselves, except in a read-only image.")
final class PrepareCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, InterruptedException {
    ClassArchive archive =
        ClassArchive.ofLauncher()
            .orElseThrow(() -> new IllegalArgumentException(ClassArchive.VARIABLE + " is empty"));
    archive.prepare();
    System.out.println(archive.file());
    return 0;
  }
}
