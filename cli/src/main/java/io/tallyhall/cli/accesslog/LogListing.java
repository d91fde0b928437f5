package io.tallyhall.cli.accesslog;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds a log and the files that it has been rotated to. */
public final class LogListing {
  private static final Pattern NUMBER_OR_DATE = Pattern.compile("[._-][0-9].*");

  enum Role {
    ROTATED,
    /** Its name only begins like the log's, so it may be something else. */
    NAMESAKE,
    CURRENT
  }

  /**
   * @param identity changes if another file takes its name
   * @param stamp also changes if it is written to
   */
  record Found(Path path, Role role, long changedAtMs, String identity, String stamp) {
    /** What stays the same until the next rotation. */
    String place() {
      return path + " " + (role == Role.CURRENT ? identity : stamp);
    }

    /** Null if its name is now another file's, or nobody's. */
    @Nullable Found again() throws IOException {
      Found now = find(path, role);
      return now != null && now.identity.equals(identity) ? now : null;
    }
  }

  private final Path log;
  private final List<Path> rotated;

  /**
   * @param rotated further places, each with a glob as its last part
   */
  public LogListing(Path log, List<Path> rotated) {
    this.log = log.toAbsolutePath().normalize();
    this.rotated = rotated.stream().map(each -> each.toAbsolutePath().normalize()).toList();
    for (Path glob : rotated) {
      if (Files.isDirectory(glob)) {
        throw new IllegalArgumentException(
            glob + " is a folder; name the files in it, as in " + glob.resolve("tallyhall*"));
      }
    }
  }

  Path log() {
    return log;
  }

  /** Hidden, so that no rotation takes it for a log. */
  Path noteOfLastSend() {
    return log.resolveSibling("." + log.getFileName() + ".bill-log");
  }

  /** The oldest first. */
  List<Found> list() throws IOException {
    Map<Path, Role> roles = new HashMap<>();
    String name = log.getFileName().toString();
    for (Path file : filesBeside(log, "*")) {
      String other = file.getFileName().toString();
      if (other.startsWith(name)) {
        boolean isNumbered = NUMBER_OR_DATE.matcher(other.substring(name.length())).matches();
        roles.put(file, isNumbered ? Role.ROTATED : Role.NAMESAKE);
      }
    }
    for (Path glob : rotated) {
      filesBeside(glob, glob.getFileName().toString())
          .forEach(file -> roles.put(file, Role.ROTATED));
    }
    roles.keySet().removeIf(file -> file.toString().startsWith(noteOfLastSend().toString()));
    roles.put(log, Role.CURRENT);
    List<Found> found = new ArrayList<>();
    for (Map.Entry<Path, Role> each : roles.entrySet()) {
      Optional.ofNullable(find(each.getKey(), each.getValue())).ifPresent(found::add);
    }
    found.sort(
        Comparator.comparing((Found file) -> file.role == Role.CURRENT)
            .thenComparingLong(Found::changedAtMs)
            .thenComparing(Found::path));
    return found;
  }

  private static List<Path> filesBeside(Path file, String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> all =
        Files.newDirectoryStream(requireNonNull(file.getParent()), glob)) {
      all.forEach(files::add);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException("there is no folder " + file.getParent(), e);
    }
    return files;
  }

  private static @Nullable Found find(Path path, Role role) throws IOException {
    BasicFileAttributes file;
    try {
      file = Files.readAttributes(path, BasicFileAttributes.class);
    } catch (NoSuchFileException rotatedMeanwhile) {
      return null;
    }
    String identity = String.valueOf(file.fileKey());
    String stamp = identity + " " + file.size() + " " + file.lastModifiedTime();
    return file.isRegularFile()
        ? new Found(path, role, file.lastModifiedTime().toMillis(), identity, stamp)
        : null;
  }
}
