import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;

/**
 * Compiles the sources in each folder that is named, apart from the other folders, against this
 * JVM's class path. They share one JVM because starting javac costs far more than one file does.
 */
final class CompileEach {
  private static final JavaCompiler JAVAC = ToolProvider.getSystemJavaCompiler();

  /** A file manager keeps the jars open, and serves one thread. */
  private static final ThreadLocal<StandardJavaFileManager> FILES =
      ThreadLocal.withInitial(() -> JAVAC.getStandardFileManager(null, null, null));

  public static void main(String[] folders) {
    long failed = Arrays.stream(folders).parallel().map(Path::of).filter(f -> !compiles(f)).count();
    System.out.printf("%d of %d compile%n", folders.length - failed, folders.length);
    System.exit(failed == 0 ? 0 : 1);
  }

  private static boolean compiles(Path folder) {
    try (Stream<Path> all = Files.walk(folder)) {
      List<Path> sources = all.filter(file -> file.toString().endsWith(".java")).toList();
      var units = FILES.get().getJavaFileObjectsFromPaths(sources);
      var options = List.of("-proc:none", "-implicit:none", "-d", folder.toString());
      var messages = new StringWriter();
      boolean compiled = JAVAC.getTask(messages, FILES.get(), null, options, null, units).call();
      if (!compiled) {
        System.out.printf("%s does not compile:%n%s", folder.getFileName(), messages);
      }
      return compiled;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
