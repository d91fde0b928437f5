package io.tallyhall.cli.accesslog;

import io.tallyhall.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/** A file that holds its own time of creation can be told from its copies, which have another. */
final class BirthMarks {
  interface Text {
    String with(String madeAt) throws IOException;
  }

  private BirthMarks() {}

  static void replace(Path file, Text text) throws IOException {
    DurableFiles.replace(
        file,
        draft -> {
          FileTime madeAt = creationOf(draft);
          Files.writeString(draft, text.with(madeAt.toString()));
          // A file system that keeps no time of creation gives this one for it.
          Files.setLastModifiedTime(draft, madeAt);
        });
  }

  static boolean isOriginal(Path file, String madeAt) throws IOException {
    return madeAt.equals(creationOf(file).toString());
  }

  private static FileTime creationOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
  }
}
