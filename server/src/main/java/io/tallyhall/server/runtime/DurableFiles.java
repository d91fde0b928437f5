package io.tallyhall.server.runtime;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;

/** Makes folders and small files so that a power cut takes neither them nor a part of them. */
public final class DurableFiles {
  private DurableFiles() {}

  /** With its parents. A folder that exists is left as it is. */
  public static Path createFolder(Path path) throws IOException {
    Path folder = path.toAbsolutePath();
    if (Files.notExists(folder)) {
      Path parent = createFolder(requireNonNull(folder.getParent()));
      Files.createDirectories(folder);
      sync(parent);
    } else if (!Files.readAttributes(folder, BasicFileAttributes.class).isDirectory()) {
      throw new IOException(folder + " is not a folder");
    }
    return path;
  }

  /** At every moment the file has all of its old text, or all of the new. */
  public static void replace(Path file, String text, FileAttribute<?>... attributes)
      throws IOException {
    replace(file, draft -> Files.writeString(draft, text), attributes);
  }

  /** Fills an empty file. */
  public interface Content {
    void writeTo(Path draft) throws IOException;
  }

  public static void replace(Path file, Content content, FileAttribute<?>... attributes)
      throws IOException {
    Path draft = draftOf(file);
    Files.deleteIfExists(draft);
    content.writeTo(Files.createFile(draft, attributes));
    sync(draft);
    Files.move(draft, file, ATOMIC_MOVE);
    sync(requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** What a failed {@link #replace} may leave behind. */
  public static Path draftOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".draft");
  }

  public static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }
}
