package io.tallyhall.cli.backup;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.PieceFile;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** A backup's files. Each is written once, and the manifest is replaced last, in one step. */
final class BackupFolder {
  /** Work that only reads the folder, and may be repeated. */
  interface Reading<T> {
    T read() throws IOException;
  }

  private static final int READINGS = 5;
  private static final String MANIFEST = "backup";
  private static final Pattern OWN_FILE =
      Pattern.compile("(backup|[0-9a-f]{16}-[0-9]+\\.(image|records|begun))(\\.draft)?");
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private final Disk disk;
  private final Set<String> found;
  private String run = "";
  private int written;

  BackupFolder(Disk disk) throws IOException {
    this.disk = disk;
    found = new TreeSet<>(disk.list());
  }

  /** Empty if no backup into this folder has finished. May throw {@link DamagedException}. */
  Optional<BackupManifest> manifest() throws IOException {
    if (!found.contains(MANIFEST)) {
      return Optional.empty();
    }
    List<byte[]> pieces = read(MANIFEST);
    try {
      JsonNode json = JSON.readTree(pieces.isEmpty() ? new byte[0] : pieces.getFirst());
      int format = json.path("format").asInt();
      if (format < 1) {
        throw new DamagedException(MANIFEST + " is not a manifest");
      } else if (format > BackupManifest.FORMAT) {
        throw new IOException(
            "the backup has format %d, and this release reads up to %d"
                .formatted(format, BackupManifest.FORMAT));
      }
      BackupManifest manifest = JSON.treeToValue(json, BackupManifest.class);
      return Optional.of(format == 1 ? manifest.fromFormat1() : manifest);
    } catch (JacksonException | CharConversionException _) {
      throw new DamagedException(MANIFEST + " is not a manifest");
    }
  }

  /**
   * Reads a folder into which a backup may be running. A run that ends deletes the files that it
   * has replaced, so a reading that failed meanwhile starts over.
   */
  static <T> T readBesideBackups(Disk disk, Reading<T> reading) throws IOException {
    for (int tries = 0; tries < READINGS; tries++) {
      Optional<Long> id = idIn(disk);
      try {
        return reading.read();
      } catch (IOException e) {
        if (id.equals(idIn(disk))) {
          throw e;
        }
      }
    }
    throw new IOException(
        "a backup is running, and replaced the one that was being read %d times; try between two runs, or on a copy of the folder"
            .formatted(READINGS));
  }

  private static Optional<Long> idIn(Disk disk) throws IOException {
    try {
      return new BackupFolder(disk).manifest().map(BackupManifest::id);
    } catch (DamagedException _) {
      return Optional.empty();
    }
  }

  static boolean isOwnFile(String name) {
    return OWN_FILE.matcher(name).matches();
  }

  /** A mistyped path must not fill a folder that has another use. */
  void requireNoOtherFiles() throws IOException {
    Optional<String> other =
        found.stream().filter(name -> !isOwnFile(name) || name.equals(MANIFEST)).findFirst();
    if (other.isPresent() && !holdsBackup()) {
      throw new IOException(
          "the folder holds " + other.get() + ", and no backup; name an empty folder");
    }
  }

  private boolean holdsBackup() throws IOException {
    try {
      return manifest().isPresent();
    } catch (DamagedException _) {
      // Alone, it may be somebody's own file of that name.
      return found.stream().anyMatch(name -> isOwnFile(name) && !name.startsWith(MANIFEST));
    }
  }

  /** Throws {@link DamagedException} if the file is missing or fails its checksum. */
  List<byte[]> read(String name) throws IOException {
    if (!found.contains(name)) {
      throw new DamagedException(name + " is missing");
    }
    return PieceFile.readExisting(disk, name);
  }

  /**
   * Begins a run, and deletes what interrupted runs left. Without a manifest to say which files
   * those are, only the runs that are marked as unfinished lose theirs.
   */
  void begin(long id, Optional<BackupManifest> before) throws IOException {
    run = HexFormat.of().toHexDigits(id);
    if (before.isPresent()) {
      keepOnly(before.get().files());
    } else {
      deleteUnless(name -> !found.contains(markOf(name.split("-", 2)[0])));
      PieceFile.write(disk, markOf(run), _ -> {});
    }
  }

  /** Returns the new file's name. {@code kind} is {@code image} or {@code records}. */
  String write(String kind, List<byte[]> pieces) throws IOException {
    String name = run + "-" + ++written + "." + kind;
    PieceFile.write(disk, name, pieces::forEach);
    return name;
  }

  void commit(BackupManifest manifest) throws IOException {
    PieceFile.write(disk, MANIFEST, JSON.writeValueAsBytes(manifest));
    keepOnly(manifest.files());
  }

  private static String markOf(String run) {
    return run + "-0.begun";
  }

  private void keepOnly(List<String> files) throws IOException {
    deleteUnless(new HashSet<>(files)::contains);
  }

  private void deleteUnless(Predicate<String> kept) throws IOException {
    // A killed backup may have left a manifest that a power cut would still undo.
    disk.syncNames();
    // In reverse, so that a run's mark outlasts its files.
    for (String name : disk.list().reversed()) {
      if (isOwnFile(name) && !name.equals(MANIFEST) && !kept.test(name)) {
        disk.delete(name);
      }
    }
  }
}
