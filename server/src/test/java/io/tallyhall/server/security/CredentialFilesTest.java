package io.tallyhall.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialFilesTest {
  @TempDir Path dir;

  @Test
  void everyFileIsSyncedBeforeItGetsItsNameAndSoIsEveryFolder() throws IOException {
    Path folder = dir.resolve("credentials");
    Path events = dir.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      CertificateAuthority.issue(folder, List.of(), List.of());
      recording.dump(events);
    }

    try (Stream<Path> made = Files.walk(folder)) {
      assertThat(RecordingFile.readAllEvents(events))
          .map(event -> event.getString("path"))
          .contains(dir.toString())
          .containsAll(made.map(path -> path + (Files.isDirectory(path) ? "" : ".draft")).toList());
    }
  }
}
