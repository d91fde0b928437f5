package io.tallyhall.cli.remote;

import io.tallyhall.cli.backup.Share;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A backup's folder holds either a whole backup, or a subfolder for each part of one. */
final class PartFolders {
  private static final Pattern NAME = Pattern.compile("part-(\\d+)-of-(\\d+)");

  private PartFolders() {}

  static Path toWrite(Path folder, Share share) throws IOException {
    if (Files.isDirectory(folder)
        && sharesIn(folder).stream().anyMatch(other -> other.count() != share.count())) {
      throw new IOException(
          "the folder holds a backup in another number of parts; name an empty folder");
    }
    return pathOf(folder, share);
  }

  /** In order of position. */
  static List<Path> toRead(Path folder) throws IOException {
    Set<Share> found = Files.isDirectory(folder) ? sharesIn(folder) : Set.of();
    if (found.isEmpty()) {
      return List.of(folder);
    }
    List<Share> all = found.iterator().next().all();
    if (!all.containsAll(found)) {
      throw new IOException(
          "the folder holds backups in different numbers of parts; move one away");
    }
    return all.stream().map(share -> pathOf(folder, share)).toList();
  }

  private static Path pathOf(Path folder, Share share) {
    return share.count() == 1
        ? folder
        : folder.resolve("part-%d-of-%d".formatted(share.number(), share.count()));
  }

  private static Set<Share> sharesIn(Path folder) throws IOException {
    Set<Share> shares = new HashSet<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
      for (Path entry : entries) {
        Matcher part = NAME.matcher(entry.getFileName().toString());
        if (part.matches()) {
          shares.add(Share.parse(part.group(1) + "/" + part.group(2)));
        } else if (entry.endsWith("backup") && Files.isRegularFile(entry)) {
          shares.add(Share.WHOLE);
        }
      }
    }
    return shares;
  }
}
