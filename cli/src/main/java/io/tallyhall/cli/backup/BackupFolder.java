package io.tallyhall.cli.backup;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** A backup's files. Each is written once, and the manifest is replaced last, in one step. */
final class BackupFolder {
  private static final String MANIFEST = "backup";
  private static final Pattern OWN_FILE =
      Pattern.compile("(backup|[0-9a-f]{16}-[0-9]+\\.(image|records))(\\.draft)?");
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private final Disk disk;
  private final Set<String> found;
  private int written;

  BackupFolder(Disk disk) throws IOException {
    this.disk = disk;
    found = new TreeSet<>(disk.list());
  }

  /** Empty if no backup into this folder has finished. */
  Optional<BackupManifest> manifest() throws IOException {
    if (!found.contains(MANIFEST)) {
      return Optional.empty();
    }
    JsonNode json = JSON.readTree(read(MANIFEST).getFirst());
    int format = json.path("format").asInt();
    if (format < 1 || format > BackupManifest.FORMAT) {
      throw new IOException(
          "the backup has format %d, and this release reads up to %d"
              .formatted(format, BackupManifest.FORMAT));
    }
    BackupManifest manifest = JSON.treeToValue(json, BackupManifest.class);
    return Optional.of(format == 1 ? manifest.fromFormat1() : manifest);
  }

  /** A mistyped path must not fill a folder that has another use. */
  void requireNoOtherFiles() throws IOException {
    Optional<String> other =
        found.stream().filter(OWN_FILE.asMatchPredicate().negate()).findFirst();
    if (other.isPresent() && !found.contains(MANIFEST)) {
      throw new IOException(
          "the folder holds " + other.get() + ", and no backup; name an empty folder");
    }
  }

  /** Throws {@link DamagedException} if the file is missing or fails its checksum. */
  List<byte[]> read(String name) throws IOException {
    if (!found.contains(name)) {
      throw new DamagedException(name + " is missing");
    }
    return PieceFile.readExisting(disk, name);
  }

  void verify(BackupManifest manifest, ProgressLines progress) throws IOException {
    List<String> files = manifest.files();
    for (int i = 0; i < files.size(); i++) {
      read(files.get(i));
      int done = i + 1;
      progress.update(() -> "checked " + done + " of " + files.size() + " files");
    }
  }

  /** Returns the new file's name. {@code kind} is {@code image} or {@code records}. */
  String write(long backup, String kind, List<byte[]> pieces) throws IOException {
    String name = HexFormat.of().toHexDigits(backup) + "-" + ++written + "." + kind;
    PieceFile.write(disk, name, pieces::forEach);
    return name;
  }

  void commit(BackupManifest manifest) throws IOException {
    PieceFile.write(disk, MANIFEST, JSON.writeValueAsBytes(manifest));
    keepOnly(manifest.files());
  }

  /** Deletes what earlier and interrupted backups left. */
  void keepOnly(List<String> files) throws IOException {
    // A killed backup may have left a manifest that a power cut would still undo.
    disk.syncNames();
    Set<String> kept = new HashSet<>(files);
    for (String name : disk.list()) {
      if (OWN_FILE.matcher(name).matches() && !name.equals(MANIFEST) && !kept.contains(name)) {
        disk.delete(name);
      }
    }
  }
}
