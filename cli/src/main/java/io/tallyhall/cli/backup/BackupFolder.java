package io.tallyhall.cli.backup;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.cli.backup.Generations.Generation;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.PieceFile;
import io.tallyhall.storage.records.ChunkMerge;
import io.tallyhall.storage.records.RecordSpan;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of a folder's backups. Each is written once, and the newest backup's manifest is
 * replaced last, in one step. Several threads may read and write files.
 */
final class BackupFolder {
  /** Work that only reads the folder, and may be repeated. */
  interface Reading<T> {
    T read() throws IOException;
  }

  private static final int READINGS = 5;
  private static final int SYNC_EVERY_BYTES = 2 << 20;
  static final String MANIFEST = "backup";
  private static final String EARLIER_MANIFEST = "-0.manifest";
  private static final Pattern OWN_FILE =
      Pattern.compile("(backup|[0-9a-f]{16}-[0-9]+\\.(image|records|begun|manifest))(\\.draft)?");
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private final Disk disk;
  private final Set<String> found;
  private final AtomicInteger written = new AtomicInteger();
  private String run = "";

  /** The generations but the newest, as a run found them. */
  private List<Generation> earlier = List.of();

  /** By the names of their manifests, which take long to read and never change. */
  private final Map<String, Generation> known;

  private final Predicate<String> spared;
  private @Nullable BackupManifest current;

  BackupFolder(Disk disk) throws IOException {
    this(disk, new HashMap<>(), _ -> false);
  }

  /**
   * For one of many runs in a row.
   *
   * @param known they share it
   * @param spared the files that must stay, though no manifest may name them
   */
  BackupFolder(Disk disk, Map<String, Generation> known, Predicate<String> spared)
      throws IOException {
    this.disk = disk;
    this.known = known;
    this.spared = spared;
    found = new TreeSet<>(disk.list());
    known.keySet().retainAll(found);
  }

  /** Empty if no backup into this folder has finished. May throw {@link DamagedException}. */
  Optional<BackupManifest> manifest() throws IOException {
    if (current == null && found.contains(MANIFEST)) {
      current = manifest(MANIFEST);
    }
    return Optional.ofNullable(current);
  }

  /** Those whose manifests are sound, oldest first. */
  List<Generation> generations() throws IOException {
    Map<Long, Generation> byId = new LinkedHashMap<>();
    for (String name : found) {
      try {
        if (name.equals(MANIFEST) || isEarlierManifest(name)) {
          Generation generation = generation(name);
          // A run that was killed as it ended has left the newest under both names.
          byId.merge(
              generation.id(), generation, (one, other) -> name.equals(MANIFEST) ? other : one);
        }
      } catch (DamagedException | NoSuchFileException _) {
        // Nothing can be restored from it, or a run that is ending has just dropped it.
      }
    }
    return byId.values().stream().sorted(Generations.OLDEST_FIRST).toList();
  }

  private Generation generation(String name) throws IOException {
    if (name.equals(MANIFEST)) {
      return Generation.of(name, manifest().orElseThrow());
    } else if (!known.containsKey(name)) {
      known.put(name, Generation.of(name, manifest(name)));
    }
    return known.get(name);
  }

  BackupManifest manifest(String name) throws IOException {
    List<byte[]> pieces = read(name);
    try {
      JsonNode json = JSON.readTree(pieces.isEmpty() ? new byte[0] : pieces.getFirst());
      int format = json.path("format").asInt();
      if (format < 1) {
        throw new DamagedException(name + " is not a manifest");
      } else if (format > BackupManifest.FORMAT) {
        throw new Backup.WrongFolder(
            "the backup has format %d, and this release reads up to %d"
                .formatted(format, BackupManifest.FORMAT));
      }
      BackupManifest manifest = JSON.treeToValue(json, BackupManifest.class);
      return format == 1 ? manifest.fromFormat1() : manifest;
    } catch (JacksonException | CharConversionException _) {
      throw new DamagedException(name + " is not a manifest");
    }
  }

  /**
   * Reads a folder into which a backup may be running. A run that ends deletes the files that it
   * has replaced, so a reading that failed meanwhile starts over.
   */
  static <T> T readBesideBackups(List<? extends Disk> disks, Reading<T> reading)
      throws IOException {
    for (int tries = 1; ; tries++) {
      List<Long> ids = idsIn(disks);
      try {
        return reading.read();
      } catch (IOException e) {
        if (ids.equals(idsIn(disks))) {
          throw e;
        } else if (tries == READINGS) {
          throw new IOException(
              "%s. A backup is running, and has replaced the one that was being read %d times; stop it, or pick an earlier one with --before"
                  .formatted(e.getMessage(), READINGS),
              e);
        }
      }
    }
  }

  private static List<Long> idsIn(List<? extends Disk> disks) throws IOException {
    List<Long> ids = new ArrayList<>();
    for (Disk disk : disks) {
      new BackupFolder(disk).generations().forEach(each -> ids.add(each.id()));
    }
    return ids;
  }

  Set<String> namesNow() throws IOException {
    return Set.copyOf(disk.list());
  }

  boolean has(String name) {
    return found.contains(name);
  }

  static boolean isOwnFile(String name) {
    return OWN_FILE.matcher(name).matches();
  }

  /** A mistyped path must not fill a folder that has another use. */
  void requireNoOtherFiles() throws IOException {
    Optional<String> other =
        found.stream().filter(name -> !isOwnFile(name) || name.equals(MANIFEST)).findFirst();
    if (other.isPresent() && !holdsBackup()) {
      throw new Backup.WrongFolder(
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
    return PieceFile.readExisting(disk, requireFile(name));
  }

  /** The same, keeping nothing. */
  void check(String name) throws IOException {
    PieceFile.forEach(disk, requireFile(name), (_, _) -> {});
  }

  /** Gives the merge that file's records. */
  void addTo(ChunkMerge merge, BackupManifest.RecordsFile file) throws IOException {
    String name = requireFile(file.file());
    List<RecordSpan> spans = file.spans().stream().map(BackupManifest.Span::records).toList();
    try {
      PieceFile.forEach(
          disk,
          name,
          (chunk, offset) -> {
            int length = chunk.length;
            merge.add(chunk, spans, () -> PieceFile.readAgain(disk, name, offset, length));
          });
    } catch (MalformedException e) {
      throw new DamagedException(name + ": " + e.getMessage());
    }
  }

  /** Returns the name, or throws if the folder had no such file when the run began. */
  String requireFile(String name) throws DamagedException {
    if (!found.contains(name)) {
      throw new DamagedException(name + " is missing");
    }
    return name;
  }

  /**
   * Begins a run, and deletes what interrupted runs left. Without a manifest to say which files
   * those are, only the runs that are marked as unfinished lose theirs.
   */
  void begin(long id, Optional<BackupManifest> before) throws IOException {
    beginBesideRuns(id);
    earlier = generations().stream().filter(each -> !each.manifest().equals(MANIFEST)).toList();
    if (before.isPresent()) {
      keepOnly(before.get(), earlier);
    } else {
      deleteUnless(name -> !found.contains(markOf(name.split("-", 2)[0])));
      PieceFile.write(disk, markOf(run), _ -> {});
    }
  }

  /** Begins a run that only adds files. */
  void beginBesideRuns(long id) {
    run = HexFormat.of().toHexDigits(id);
  }

  /** Whether this run wrote that file, or is writing it. */
  boolean isOfThisRun(String name) {
    return name.startsWith(run + "-");
  }

  /**
   * Drops the generations that {@code keepMs} would not have kept beside the newest. A full disk
   * never lets a run reach {@link #commit}.
   */
  void makeRoom(BackupManifest newest, long keepMs) throws IOException {
    earlier = Generations.kept(earlier, newest.newestMs(), keepMs);
    keepOnly(newest, earlier);
  }

  /** Whether {@link #makeRoom} would drop any. */
  boolean keepsTooMany(BackupManifest newest, long keepMs) {
    return !Generations.kept(earlier, newest.newestMs(), keepMs).equals(earlier);
  }

  /** Returns the new file's name. {@code kind} is {@code image} or {@code records}. */
  String write(String kind, List<byte[]> pieces) throws IOException {
    String name = run + "-" + written.incrementAndGet() + "." + kind;
    PieceFile.write(disk, name, SYNC_EVERY_BYTES, pieces::forEach);
    return name;
  }

  /** {@code before} stays as an earlier generation, if {@link Generations#kept} says so. */
  void commit(BackupManifest manifest, Optional<BackupManifest> before, long keepMs)
      throws IOException {
    List<Generation> earlier = new ArrayList<>(this.earlier);
    if (before.isPresent() && keepMs > 0) {
      String name = HexFormat.of().toHexDigits(before.get().id()) + EARLIER_MANIFEST;
      PieceFile.write(disk, name, read(MANIFEST).getFirst());
      earlier.add(Generation.of(name, before.get()));
    }
    PieceFile.write(disk, MANIFEST, JSON.writeValueAsBytes(manifest));
    current = manifest;
    keepOnly(manifest, Generations.kept(earlier, manifest.newestMs(), keepMs));
  }

  private static boolean isEarlierManifest(String name) {
    return isOwnFile(name) && name.endsWith(EARLIER_MANIFEST);
  }

  private static String markOf(String run) {
    return run + "-0.begun";
  }

  private void keepOnly(BackupManifest newest, List<Generation> generations) throws IOException {
    Set<String> kept = new HashSet<>(newest.files());
    for (Generation generation : generations) {
      kept.add(generation.manifest());
      kept.addAll(generation.files());
    }
    // Manifests go first, so that none outlasts its files.
    deleteUnless(name -> kept.contains(name) || !isEarlierManifest(name));
    deleteUnless(kept::contains);
  }

  private void deleteUnless(Predicate<String> kept) throws IOException {
    // A killed backup may have left a manifest that a power cut would still undo.
    disk.syncNames();
    // In reverse, so that a run's mark outlasts its files.
    for (String name : disk.list().reversed()) {
      if (isOwnFile(name) && !name.equals(MANIFEST) && !kept.test(name) && !spared.test(name)) {
        disk.delete(name);
      }
    }
  }
}
