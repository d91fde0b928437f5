package io.tallyhall.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.tallyhall.bench.cluster.Folders;
import io.tallyhall.server.runtime.DurableFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's archive of the classes that a node starts with. It fits only the Java and the jars that
 * made it, so it is made where it is used. The JVM passes over one that is stale or damaged. See
 * journal/start-up.md.
 */
record ClassArchive(Path file) {
  /** The launcher sets it. */
  static final String VARIABLE = "TALLYHALL_CLASS_ARCHIVE";

  static Optional<ClassArchive> ofLauncher() {
    return Optional.ofNullable(System.getenv(VARIABLE))
        .filter(path -> !path.isEmpty())
        .map(path -> new ClassArchive(Path.of(path).toAbsolutePath()));
  }

  String jvmOption() {
    return "-XX:SharedArchiveFile=" + file;
  }

  void prepareInBackground() {
    Thread.ofPlatform().name("class-archive").daemon().start(this::prepareOrWarn);
  }

  /** Makes it unless it fits. Processes take turns, and it appears whole or not at all. */
  void prepare() throws IOException, InterruptedException {
    if (fits()) {
      return;
    }
    Files.createDirectories(requireNonNull(file.getParent()));
    try (FileChannel turn = FileChannel.open(beside(".lock"), CREATE, WRITE);
        var _ = turn.lock()) {
      if (!fits()) {
        make();
      }
    }
  }

  private void prepareOrWarn() {
    Logger log = LoggerFactory.getLogger(ClassArchive.class);
    try {
      prepare();
    } catch (IOException e) {
      log.warn("Nodes will start more slowly without {}: {}", file, e.toString());
    } catch (InterruptedException _) {
      // The process is ending, and the next one will try again.
    }
  }

  private boolean fits() throws IOException, InterruptedException {
    return Files.exists(file) && runJava(Redirect.DISCARD, jvmOption(), "-Xshare:on", "-version");
  }

  private void make() throws IOException, InterruptedException {
    Path drafts = beside(".drafts");
    Folders.delete(drafts);
    // A new name, since the JVM of a process that was killed may still be writing.
    Path work = Files.createTempDirectory(Files.createDirectory(drafts), "");
    Path classes = work.resolve("classes");
    ClassArchive draft = new ClassArchive(work.resolve("archive"));
    Redirect log = Redirect.appendTo(work.resolve("log").toFile());
    if (!runJava(
            log, "-XX:DumpLoadedClassList=" + classes, TrialStart.class.getName(), work.toString())
        || !runJava(
            log,
            "-XX:SharedClassListFile=" + classes,
            draft.jvmOption(),
            "-Xlog:cds*=error,aot*=error",
            "-Xshare:dump")) {
      throw new IOException("the class archive could not be made; see " + log.file());
    }
    DurableFiles.sync(draft.file);
    Files.move(draft.file, file, ATOMIC_MOVE);
    Folders.delete(drafts);
  }

  private Path beside(String suffix) {
    return Path.of(file + suffix);
  }

  /** Whether it succeeded. It gets only spare CPU, and ends with this process. */
  private static boolean runJava(Redirect log, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("nice", "-n", "19", NodeJvm.java()));
    command.addAll(NodeJvm.options());
    Collections.addAll(command, "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", NodeJvm.classPath());
    Collections.addAll(command, arguments);
    var builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log);
    // A node's settings would make the trial join its cluster. The locale spells the paths.
    builder.environment().keySet().retainAll(List.of("LANG", "LC_ALL", "LC_CTYPE"));
    Process java = builder.start();
    Thread stop = new Thread(java::destroyForcibly);
    try {
      Runtime.getRuntime().addShutdownHook(stop);
      boolean succeeded = java.waitFor() == 0;
      Runtime.getRuntime().removeShutdownHook(stop);
      return succeeded;
    } catch (IllegalStateException _) {
      throw new InterruptedException("this process is ending");
    } finally {
      java.destroyForcibly();
    }
  }
}
