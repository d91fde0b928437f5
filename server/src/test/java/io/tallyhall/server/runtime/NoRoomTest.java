package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallyhall.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NoRoomTest {
  private static final Path ALWAYS_FULL = Path.of("/dev/full");
  private static final Path LOCALEDEF = Path.of("/usr/bin/localedef");

  @TempDir Path dir;

  /** Prints how a write to the file named "full" fails. */
  public static final class Writer {
    public static void main(String[] arguments) {
      System.out.print(failureOf(Path.of(arguments[0]), "full"));
    }
  }

  @Test
  void aFullDiskIsToldFromOtherFailures() throws IOException {
    linkToFullDevice();
    assertThat(failureOf(dir, "full")).isInstanceOf(Disk.FullException.class);
    assertThat(failureOf(dir, "full/No space left on device"))
        .isNotInstanceOf(Disk.FullException.class);
  }

  @ParameterizedTest
  @CsvSource({"de_DE, UTF-8", "ru_RU, KOI8-R"})
  void aFullDiskIsRecognizedInAnyLanguage(String language, String charset) throws Exception {
    linkToFullDevice();
    String locale = language + "." + charset;
    assumeTrue(Files.isExecutable(LOCALEDEF));
    var make =
        new ProcessBuilder(LOCALEDEF + "", "-i", language, "-f", charset, dir.resolve(locale) + "");
    assumeTrue(make.start().waitFor() == 0, "the system has that locale");

    var write =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Writer.class.getName(),
            dir.toString());
    write.environment().remove("LANGUAGE");
    write.environment().putAll(Map.of("LC_ALL", locale, "LOCPATH", dir.toString()));
    String failure = write.redirectErrorStream(true).start().inputReader().readAllAsString();
    assertThat(failure).contains(Disk.FullException.class.getName());
    assumeTrue(!failure.contains("No space"), "the system has messages in that language");
  }

  private void linkToFullDevice() throws IOException {
    assumeTrue(Files.exists(ALWAYS_FULL));
    Files.createSymbolicLink(dir.resolve("full"), ALWAYS_FULL);
  }

  private static IOException failureOf(Path folder, String name) {
    try (FolderDisk disk = new FolderDisk(folder);
        Disk.File file = disk.open(name)) {
      file.write(0, ByteBuffer.allocate(1));
    } catch (IOException e) {
      return e;
    }
    throw new AssertionError("the write succeeded");
  }
}
